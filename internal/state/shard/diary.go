package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Diary is what settlement must know of a device's recent past, whichever owner comes to ask. It is kept until the device's events are settled.
type Diary struct {
	Episodes []grid.Episode `wire:"1"` // in the order of their recording
	// Ended has the plans that the ledger has let go, and that the device held or may have held, oldest first.
	Ended []*protocol.Plan `wire:"2"`
	// Unbooked is where the shard that it came from stopped measuring it, as package settle coded that.
	Unbooked []byte `wire:"3"`
}

const (
	maxEpisodes, maxEnded = 48, 8
	// diaryMargin is how long before an event's start an episode may have ended and still bear on it.
	diaryMargin protocol.Minute = 2 * 60
	// oldestPowerCut is the age beyond which a note's date shows only that a clock had been reset.
	oldestPowerCut = 30 * protocol.Horizon
)

// enter adds an episode. If there are too many, the oldest of the least telling kind makes room.
func (p *Papers) enter(episode grid.Episode) {
	episodes := slices.DeleteFunc(slices.Clone(p.Episodes()), func(e grid.Episode) bool { return e.Presumed && e.Kind == episode.Kind && e.Until > episode.From })
	if len(episodes) >= maxEpisodes {
		least := slices.MinFunc(episodes, func(a, b grid.Episode) int { return int(a.Kind) - int(b.Kind) })
		i := slices.Index(episodes, least)
		episodes = slices.Delete(episodes, i, i+1)
	}
	p.setEpisodes(slices.Concat(episodes, []grid.Episode{episode}))
}

// episodeOf returns what a note tells of, with its times bounded by what the shard knows. It reports false if it tells of none.
func (a *applier) episodeOf(s *Statement, note protocol.Note) (grid.Episode, bool) {
	at := note.At.Minute()
	dated := at <= a.now+clockLead && at > a.now-oldestPowerCut
	episode := grid.Episode{From: min(at, a.now), By: min(at, a.now)}
	switch note.Kind {
	case protocol.NoteOverride:
		if episode.Kind, episode.Until = grid.Overridden, min(note.Until, a.now+ledger.Reach); !dated {
			episode.From, episode.By = a.earliestOverride(s.Slot, note.Plan, s.Obeying), a.now
		}
		return episode, true
	case protocol.NoteFloorRun:
		episode.Kind, episode.Until = grid.AtFloor, episode.From+1
	case protocol.NotePowerCut:
		// It came back within the note's last minute. Half of the devices round that up.
		episode.Kind, episode.From, episode.Until = grid.PowerCut, note.At.Add(30*protocol.Second).Minute(), min(note.Until-protocol.Minute(s.Slot%2), a.now)
		if note.Until == 0 {
			episode.Until = min(s.Booted, a.now)
		}
	}
	return episode, dated && episode.From < episode.Until
}

// earliestOverride bounds an override with no date: the device was last heard obeying before it, and the events of its plan were near.
func (a *applier) earliestOverride(slot grid.Slot, plan protocol.Version, obeying protocol.Minute) protocol.Minute {
	first := a.now
	for _, id := range a.EventsOf(slot, plan) {
		if e := a.Event(id); e != nil {
			first = min(first, e.Start-1)
		}
	}
	return min(max(first, obeying), a.now)
}

// keepEnding moves into a device's diary the plans that its account has just forgotten.
func (a *applier) keepEnding(account *ledger.Account, before []*protocol.Plan) {
	if gone := before[:len(before)-len(account.Plans)]; len(gone) > 0 {
		d := &a.Devices[account.Slot]
		ended := slices.Concat(d.Ended(), gone)
		d.setEnded(ended[max(0, len(ended)-maxEnded):])
	}
}

// sweepDiaries drops what no unsettled event can need.
func (a *applier) sweepDiaries(now protocol.Minute) {
	needed := now
	for _, e := range a.Events {
		if e.Stage == Admitted && e.End+RollKept > now && !e.AllSettled() {
			needed = min(needed, e.Start)
		}
	}
	needed -= diaryMargin
	for i := range a.Devices {
		d := &a.Devices[i]
		if d.Diary == (wire.Rare[Diary]{}) {
			continue
		}
		d.Diary.Change(func(diary *Diary) {
			diary.Episodes = without(diary.Episodes, func(e grid.Episode) bool { return max(e.Until, e.By) < needed })
			diary.Ended = without(diary.Ended, func(p *protocol.Plan) bool { return max(p.End(), p.AdoptBy) < needed })
			if d.Arrived.Minute() < needed {
				diary.Unbooked = nil
			}
		})
	}
}

// without is slices.DeleteFunc for a list that others may share.
func without[T any](list []T, drop func(T) bool) []T {
	if !slices.ContainsFunc(list, drop) {
		return list
	}
	return append([]T(nil), slices.DeleteFunc(slices.Clone(list), drop)...)
}

// LastPlan returns the last plan that a device acknowledged, even if the ledger has let it go, or nil.
func (s *State) LastPlan(account *ledger.Account) *protocol.Plan {
	if plan := account.Acknowledged(); plan != nil {
		return plan
	}
	ended := s.Devices[account.Slot].Ended()
	if i := slices.IndexFunc(ended, func(p *protocol.Plan) bool { return p.Version == account.Held }); i >= 0 {
		return ended[i]
	}
	return nil
}

// NeverAnswered returns the plans that a device may have taken unheard, even those that the ledger has let go, oldest first.
func (s *State) NeverAnswered(account *ledger.Account) []*protocol.Plan {
	ended := s.Devices[account.Slot].Ended()
	if i := slices.IndexFunc(ended, func(p *protocol.Plan) bool { return p.Version > account.Held }); i >= 0 {
		return slices.Concat(ended[i:], account.Unanswered())
	}
	return account.Unanswered()
}

// FreedUntil returns when the latest override by a device's resident ends. Unlike an operator's release, that frees it without a new plan.
func (p *Papers) FreedUntil() (until protocol.Minute) {
	if p.OverriddenUntil > p.ReleasedUntil && p.Astray.Cause == OnCourse {
		return p.OverriddenUntil
	}
	for _, e := range p.Episodes() {
		if e.Kind == grid.Overridden {
			until = max(until, e.Until)
		}
	}
	return until
}

// startAfresh follows a factory reset that an operator has announced.
func (a *applier) startAfresh(slot grid.Slot) {
	d, account := &a.Devices[slot], a.Account(slot)
	d.NoteMarks.Change(func(m *NoteMarks) { *m = NoteMarks{Latest: m.Latest, Recent: m.Recent, Announced: true} })
	if d.comeBack(); account == nil {
		return
	}
	account.Held = 0
	a.keepFree(slot, d.OverriddenUntil)
}

// keepFree is for a device that has forgotten any override, which its resident is owed all the same.
// It is sent a plan with no caps in place of the one that it held.
func (a *applier) keepFree(slot grid.Slot, until protocol.Minute) {
	if until <= a.now {
		return
	}
	account := a.Account(slot)
	account.Abort()
	if newest := account.Newest(); newest != nil && newest.End() > a.now {
		a.lift(slot, newest.Events, until)
		a.changed(a.Devices[slot].Transformer)
	}
}
