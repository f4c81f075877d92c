package control

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A restore, a salvage and a forced gate all go back in history, and all end in the same three steps:
//
//	goBack    this state starts a generation, which every number that it gives out from then on carries
//	Overrule  each shard starts it too, doubts its devices, and drops what this state lacks
//	Resend    each shard is given what it may lack, unless the groups are known to be of one moment

// goBack starts a generation. why ends the reason for which each undecided event is refused.
func (s *State) goBack(generation uint32, now protocol.Instant, why string) {
	s.generation, s.overruled = generation, generation
	s.lastEvent += eventsSkipped
	if s.Level.Has(wire.Format6) {
		s.lastProtection += eventsSkipped // operators may know the lost orders by their numbers
	}
	s.desired.version = shard.Version(generation) << 32
	s.skipInvitations()
	// The shards free their reserved plans, so no offer that they have made stands.
	for e := s.pending(); e != nil; e = s.pending() {
		noOffers := Decide{Event: e.order.Event, Round: e.raises, withAll: true}
		_, _ = noOffers.apply(s, &Command{At: now}) // a decision cannot fail
		e.reason = why
	}
	s.desired.seal()
}

// Overruled returns the generation in which the shards must have had an Overrule, before they take any update.
func (s *State) Overruled() uint32 { return s.overruled }

// Overrule returns what makes a shard agree with this state, after it has gone back. torn is described on shard.Overrule.
func (s *State) Overrule(id grid.Shard, held *shard.State, torn bool) *shard.Overrule {
	o := &shard.Overrule{Generation: s.overruled, Torn: torn, Promises: true}
	for _, theirs := range held.Events {
		if e := s.event(theirs.Event); e != nil {
			o.Verdicts = append(o.Verdicts, e.verdict())
		}
	}
	for _, undated := range s.undated {
		o.Undated = append(o.Undated, undated.event)
	}
	for i := range held.Homes {
		switch home, holder := &held.Homes[i], s.Holder(held.Homes[i].ID); {
		case home.Standing == shard.Gone || holder == id:
		case holder == 0:
			o.Unknown = append(o.Unknown, home.ID)
		default:
			o.Moved = append(o.Moved, home.ID)
		}
	}
	return o
}

// Resend gives the shards everything again, since they may lack what they are thought to have.
func (s *State) Resend(now protocol.Instant) {
	s.settingsChanged()
	s.doubtBudgets()
	s.desired.repeatReleases(now)
	for _, e := range s.events {
		if e.lastEnd()+shard.RollKept >= now.Minute() {
			s.orderChanged(e)
		}
	}
	for i := range s.desired.zones.rows {
		for _, to := range s.desired.zones.rows[i].shards {
			s.desired.owe(to, Routine, mark{kind: ZoneKey, id: s.desired.zones.rows[i].Zone})
		}
	}
	for i := range s.Directory.transformers.rows {
		s.transformerChanged(s.Directory.transformers.rows[i].ID, Routine)
	}
	for i := range s.Directory.homes.rows {
		s.homeChanged(s.Directory.homes.rows[i].ID, "", Routine)
	}
	s.desired.seal()
}

// releasesKept is how long a release is worth repeating to a shard that has lost it.
const releasesKept = 6 * protocol.Hour

// doneRelease is one that its shard has carried out.
type doneRelease struct {
	askedAction `wire:"1"`
	at          protocol.Instant `wire:"2"`
}

// keepReleases takes those that are about to be crossed off a home's actions.
func (d *desired) keepReleases(pending *homeActions, through shard.Version, at protocol.Instant) {
	for _, asked := range pending.list {
		if asked.Release != nil && asked.Number <= through && d.refusal(asked.Number) == nil {
			d.releases = append(d.releases, doneRelease{asked, at})
		}
	}
}

func (d *desired) dropOldReleases(now protocol.Instant) {
	d.releases = slices.DeleteFunc(d.releases, func(r doneRelease) bool { return now.Sub(r.at) > releasesKept })
}

// repeatReleases lists the recent ones again, under their old numbers, so that only a shard which lacks one does it.
// Each is forced: it fitted, and has been confirmed, and now every neighbour is in doubt.
func (d *desired) repeatReleases(now protocol.Instant) {
	d.dropOldReleases(now)
	for _, done := range slices.Backward(d.releases) {
		again := *done.Release
		again.Force, done.Release = true, &again
		if d.actions.get(again.Home) == nil {
			d.actions.put(homeActions{home: again.Home})
		}
		pending := d.actions.get(again.Home)
		pending.list = slices.Insert(pending.list, 0, done.askedAction)
	}
	d.releases = nil
}

// Forced says that the start-up gate has been forced, so that any group may have lost changes.
// The control group's leader commits it before all else, whatever has become of the request that forced it.
//
//wire:kind 160
type Forced struct {
	// Since is the ForcedTerm that the leader saw, and makes a repeat void. Term is the highest of any group.
	Since uint64 `wire:"1"`
	Term  uint64 `wire:"2"`
	// Generation is counted by the time of the forcing, and is above any shard's.
	Generation uint32 `wire:"3"`
	// LastEvent is the highest that any shard has.
	LastEvent protocol.EventID `wire:"4"`
}

func (f *Forced) apply(s *State, c *Command) (Outcome, error) {
	if f.Since != s.forcedTerm {
		return Outcome{}, nil
	}
	s.forcedTerm, s.lastEvent = f.Term, max(s.lastEvent, f.LastEvent)
	s.goBack(max(f.Generation, s.generation+1), c.At, "The start-up gate was forced before it was decided.")
	s.Resend(c.At)
	s.note(&Command{At: c.At, By: restorer}, action{verb: schema.VerbAdmin, detail: fmt.Sprintf("began generation %d, since changes may have been given up to start without a server", s.generation)})
	return Outcome{}, nil
}

// ForcedTerm returns the Term of the last Forced, or zero.
func (s *State) ForcedTerm() uint64 { return s.forcedTerm }
