// Package settle measures what an event delivered, with no twin to compare against.
//
// The reduction is the enrolled devices' modelled normal draw, less the energy
// that they report. Every device in scope counts, planned or not: a planner
// that picks the heaters which happen to be on leaves behind those that are
// off, and only the whole is unbiased. (A very small ask goes by each heater's own
// cycle instead.) Devices report lifetime totals, so a gap
// of any length is filled when it ends, in the shape of the plan that the device
// held. Until then the plan gives an estimate, which is shown as unconfirmed.
//
// The package is pure, and a Book is not safe for concurrent use.
package settle

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// Recovery is how long after a cut its rebound is measured.
	Recovery = commitment.Rebound
	// Patience is how much longer silent devices have to confirm, before their estimates become final.
	// Time in which no owner listened does not count, unless it was no longer than briefAbsence.
	Patience     protocol.Minute = 12 * 60
	briefAbsence protocol.Minute = 20
)

// Event is one event as it applies to one feeder's section.
type Event struct {
	ID     protocol.EventID `wire:"1"`
	Feeder string           `wire:"2"`
	// An End at or before Start means that it was cancelled before it began.
	Start protocol.Minute `wire:"3"`
	End   protocol.Minute `wire:"4"`
	// Admitted decides its share of the minutes in which events overlap.
	Admitted protocol.Watts `wire:"5"`
	// Only names the transformers in scope. Nil means all, unless Outside.
	Only []string `wire:"6"`
	// Outside means that none is. The section measures only the homes that have moved in from the event's scope.
	Outside bool `wire:"7"`
	// Shed means that it promises no figure, and takes all that it can.
	Shed bool `wire:"8"`
	// Promised, if not empty, is what it was admitted with in each minute. Admitted is the peak of that.
	Promised commitment.Profile `wire:"120"`
	// Undated means that End may yet move later. Booked energy cannot be divided again, so its section's devices wait as if they were silent.
	Undated bool `wire:"-"`
	// Void means that its cut was never made, whatever stood in for the plans that a restore lost. It is still booked, since a plan may yet come back.
	Void bool `wire:"1762,since6"`
	// Holds means that what is in doubt is held for an operator's ruling. Below level 7 none can be given, and it is paid as estimated.
	Holds bool `wire:"720,since7"`
	// Stores means that the cluster is at level 8. Below that an older server may read the same figures, so they are concluded by its rules.
	Stores bool `wire:"-"`
	// StandsIn means that the section's saved models could not be read, so that it runs on cautious ones and takes no house meters.
	// No row becomes final then, and the time counts towards no wait.
	StandsIn bool `wire:"-"`
	// WantsMeters means that its total goes by house meters, so that it waits for those of all its homes.
	WantsMeters bool `wire:"-"`
	// Compares means that some section may have a holdout for it. ActsFrom, unless zero, is when its plans began to act.
	Compares bool            `wire:"3300,since7"`
	ActsFrom protocol.Minute `wire:"-"`
	// AskPerHome is the operator's.
	AskPerHome protocol.Watts `wire:"-"`
}

// promisedIn returns the share of its peak that the event was promised in minute m. It is above zero, so that one which is alone gets all.
func (e *Event) promisedIn(m protocol.Minute) float32 {
	if len(e.Promised) == 0 || e.Shed {
		return 1
	}
	return float32(max(e.Promised.At(m), 1)) / float32(max(e.Admitted, 1))
}

// length returns the minutes of its cut, each counted by promisedIn.
func (e *Event) length() (minutes float32) {
	from := e.Start
	for _, step := range e.Promised {
		until := min(max(step.From, from), e.End)
		minutes, from = minutes+float32(until-from)*e.promisedIn(from), until
	}
	return minutes + float32(e.End-from)*e.promisedIn(from)
}

func (e *Event) until() protocol.Minute {
	if e.End <= e.Start {
		return e.Start
	}
	return e.End + Recovery
}

// Book holds the measurements of one shard's events.
type Book struct {
	source Source
	roll   Roll
	sheets []*sheet
	bySlot []*entry
	now    protocol.Instant // of the last Tick
	// unproven is how much of now may not have passed.
	unproven   protocol.Millis
	leftBehind []leftBehind
	clocks     clocks // in the last minute
}

// Source is where a Book gets readings and baselines. A *forecast.Models is one.
type Source interface {
	Samples(feeder string, visit func(*forecast.Sample))
	Sample(grid.Slot, func(*forecast.Sample)) bool
	OverrideRate(feeder string) float64
}

// Roll is what the shard's replicated state says of each device.
type Roll interface {
	Facts(grid.Slot) Facts
	Role(grid.Slot, protocol.EventID) Role
	// Unanswered returns the plans that it was sent and has not answered, oldest first. The book keeps the slice.
	Unanswered(grid.Slot) []*protocol.Plan
	// Excused reports whether it has been unenrolled, released or otherwise let out of an event, as of a minute.
	Excused(grid.Slot, protocol.EventID, protocol.Minute) bool
	// Feeder returns a transformer's present feeder.
	Feeder(transformer string) string
}

// Facts is what is known of a device beside its readings. The book keeps the slices.
type Facts struct {
	Episodes []grid.Episode
	// Untold means that it has said more, or has more to say, than is in the state so far.
	Untold bool
	// LostUntil is when the device last showed that it had plans which a restore lost. Unsure means that it has yet to say.
	LostUntil protocol.Minute
	Unsure    bool
	SentBack  SentBack
	// Arrived is when it last came from another shard, or zero, and Unbooked what that shard's Hand gave.
	Arrived  protocol.Instant
	Unbooked []byte
	// Retired is when it or its home was taken out of the programme, or zero, and Rejoined when that was last undone.
	Retired, Rejoined protocol.Instant
	// Undated means that it has been unenrolled or released, and nobody can yet say when. It waits as if it were silent, with no Retired.
	Undated bool
}

// SentBack is the events that the last of a device's lost plans was made for, and when its last cut ended.
type SentBack struct {
	Events []protocol.EventID
	CutEnd protocol.Minute
}

// Role says whether a device is on an event's roll, has acknowledged a plan for it, and has overridden one. Restored says that a restored backup had it there.
// LeftOut says that its home is in the holdout instead.
type Role struct{ Planned, Armed, Overrode, Restored, LeftOut bool }

// hasPart reports whether the event owes its home a row, wherever that goes.
func (r Role) hasPart() bool { return r.Planned || r.LeftOut }

// New returns an empty book.
func New(source Source, roll Roll) *Book { return &Book{source: source, roll: roll} }

// sheet is one section's part of a book. It exists only while the section has events.
type sheet struct {
	_        wire.Stamp      `wire:"1"`
	feeder   string          `wire:"2"`
	accounts []*account      `wire:"3"`
	entries  []*entry        `wire:"4"`
	through  protocol.Minute `wire:"5"` // when it was last booked
	// opened says that Anchor has returned it, or that it was read from a save with its devices.
	opened bool `wire:"-"`
	// unsaved says that some device has been found to give, or to have retired, since the last Save. The state will not always show that.
	unsaved bool `wire:"-"`
	// byHome is made when it is needed, and lasts until the entries may change.
	byHome map[string][]*entry `wire:"-"`

	protectedSince protocol.Minute `wire:"-"`
}

func (b *Book) sheet(feeder string) *sheet {
	for _, s := range b.sheets {
		if s.feeder == feeder {
			return s
		}
	}
	return nil
}

func (s *sheet) account(id protocol.EventID) *account {
	for _, a := range s.accounts {
		if a.ID == id {
			return a
		}
	}
	return nil
}

// cutBegins reports whether any cut starts between two moments.
func (s *sheet) cutBegins(after, before protocol.Instant) bool {
	return slices.ContainsFunc(s.accounts, func(a *account) bool { return after < a.Start.Start() && a.Start.Start() < before })
}

// SetEvent starts measuring an event in a section, or takes a change to it.
func (b *Book) SetEvent(e Event) {
	s := b.sheet(e.Feeder)
	if s == nil {
		s = &sheet{feeder: e.Feeder, through: b.now.Minute()}
		b.sheets = append(b.sheets, s)
	}
	for _, a := range s.accounts {
		a.silence = nil
	}
	if a := s.account(e.ID); a != nil {
		if a.final {
			e.Holds = a.Holds
		}
		a.Event = e
		return
	}
	s.accounts = append(s.accounts, &account{Event: e, byName: map[string]*transformerTotals{}})
}

// SetUnproven says how much of the time may not have passed. Nothing becomes final on that part's account.
func (b *Book) SetUnproven(d protocol.Millis) { b.unproven = d }

// Tick moves reports on to now. Call it every second or so, and never in a minute
// before the models' Tick. It books what devices have reported once a minute.
func (b *Book) Tick(now protocol.Instant, held forecast.Held) {
	last := b.now
	if b.now = max(now, last); b.now.Minute() == last.Minute() {
		return
	}
	var booked []*sheet
	b.clocks = clocks{}
	for _, s := range b.sheets {
		since := s.through
		if s.through = b.now.Minute(); slices.ContainsFunc(s.accounts, func(a *account) bool { return !a.final }) {
			s.noteLeap(since)
			b.tickSheet(s, since, held)
			booked = append(booked, s)
		}
	}
	for _, s := range booked {
		s.noteClocks(b.clocks.ahead())
		b.weighLeftBehind(s)
	}
	// A home that has moved is settled with its old section before that can be final.
	for _, s := range booked {
		b.endStays(s, held)
	}
	b.concludeDue(booked, held)
}

// Unsaved reports whether a section should be saved at once, since a new owner could not work out all that it knows.
func (b *Book) Unsaved(feeder string) bool {
	s := b.sheet(feeder)
	return s != nil && s.unsaved
}

// Anchor books one section that has yet to be, without waiting for the next minute, and returns its feeder. Save it then: until its
// devices' totals are committed, a loss of the servers would leave the whole event an estimate. Call it only in a minute that has had its Tick.
func (b *Book) Anchor(held forecast.Held) (feeder string, found bool) {
	for _, s := range b.sheets {
		if !s.opened {
			if s.opened = true; len(s.entries) == 0 {
				b.tickSheet(s, s.through, held)
			}
			return s.feeder, true
		}
	}
	return "", false
}

func (b *Book) tickSheet(s *sheet, since protocol.Minute, held forecast.Held) {
	s.byHome = nil
	p, opening, loads := poster{sheet: s, guesses: s.standsIn()}, s.opening(), make([]loadSum, len(s.accounts))
	if !p.guesses {
		b.mendGuesses(s)
	}
	for _, a := range s.accounts {
		if a.confirmed = s.through; !a.final && s.through > a.Start {
			_, a.gas = s.undrawn(a)
		}
		a.silence = nil
		if absence := s.through - max(since, a.until()); (absence > briefAbsence || absence > 0 && a.StandsIn) && !a.final {
			a.missed += absence
		}
	}
	var summed bool
	undated := slices.ContainsFunc(s.accounts, func(a *account) bool { return a.Undated })
	b.source.Samples(s.feeder, func(sample *forecast.Sample) {
		b.clocks.add(sample, b.now)
		facts := b.roll.Facts(sample.Slot)
		if facts.Retired != 0 && !b.hasOpenStay(s, sample.Slot, &facts) {
			return
		}
		e := b.entry(s, sample, &facts, since, opening)
		if e.unmodelled && !sample.Unmodelled {
			e.normal, e.unmodelled = sample.Normal, false
		}
		if e.lostUntil = facts.LostUntil; !summed && (facts.Unsure || e.lostPlans()) {
			summed = true
			b.sumOffered(s)
		}
		if facts.Retired == 0 && !facts.Undated {
			e.rejoin(min(facts.Rejoined.Minute(), s.through))
		}
		// One that was silent by then stays connected for some hours, and may yet say what it drew.
		if e.retire(facts.Retired); e.retired != 0 && e.retired.Sub(e.at) <= forecast.SilentAfter {
			b.leave(e, sample, max(e.retired, e.at), held)
			return
		}
		if e.seen = s.through; !facts.Undated {
			e.watch(sample, &facts, b.roll, held)
		}
		if !undated && !facts.Undated && e.ready(sample, b.now) {
			s.unsaved = s.unsaved || e.lostPlans()
			p.begin(e, sample)
			e.advance(sample, held, &p)
		} else {
			e.noteSilence(sample, held, b.roll.Unanswered(e.slot), b.now)
		}
		if sample.Abilities.Has(protocol.Timed) && !p.guesses {
			e.mendDismissed(sample)
		}
		for i, a := range s.accounts {
			if !a.measures(e) {
				continue
			}
			loads[i].add(sample)
			b.addBystander(&loads[i].bystanders, s, a, sample)
			if e.at.Minute() < a.confirmed && (e.counted || b.roll.Role(e.slot, a.ID).Planned) {
				a.confirmed = e.at.Minute()
			}
		}
	})
	for i, a := range s.accounts {
		a.takeLoad(loads[i], s.through)
		a.takeBystanders(loads[i].bystanders, s.through)
	}
}

// Events returns the events in the book, in rising order.
func (b *Book) Events() (ids []protocol.EventID) {
	for _, s := range b.sheets {
		for _, a := range s.accounts {
			ids = append(ids, a.ID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Forget drops an event, once its final figures are stored elsewhere.
func (b *Book) Forget(id protocol.EventID) {
	for _, s := range b.sheets {
		s.byHome = nil
		s.accounts = slices.DeleteFunc(s.accounts, func(a *account) bool { return a.ID == id })
		s.entries = slices.DeleteFunc(s.entries, func(e *entry) bool {
			e.rows = slices.DeleteFunc(e.rows, func(r row) bool { return r.event == id })
			e.traces = slices.DeleteFunc(e.traces, func(t trace) bool { return t.event == id })
			spent := len(s.accounts) == 0 || e.left != 0 && len(e.rows) == 0
			if spent && b.bySlot[e.slot] == e {
				b.bySlot[e.slot] = nil
			}
			return spent
		})
	}
	b.sheets = slices.DeleteFunc(b.sheets, func(s *sheet) bool { return len(s.accounts) == 0 })
}
