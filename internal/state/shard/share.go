package shard

import (
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// share is a moving home's part of a promise. Left behind, it could not be kept, and
// the home's new section would promise the same kW to the next call.
type share struct {
	event    protocol.EventID   `wire:"1"`
	promised commitment.Profile `wire:"2"`
	rated    commitment.Watts   `wire:"3"`
	// copied means that the old section has kept it too.
	copied bool `wire:"580"`
}

// takeShares takes a home's part, by nameplate, out of each promise that it is known to go on serving where it is going. Of
// any other it takes a copy, since another shard's transformers may be in an event's scope under a name that it does not list.
func (a *applier) takeShares(home *Home, serves func(*Event) bool) (shares []share) {
	for _, e := range a.Events {
		c := e.Commitment(a.Transformers[home.Behind()].Section)
		if e.Stage != Admitted || e.End <= a.now || c == nil || !a.InScope(&e.Order, home.Behind()) {
			continue
		}
		var rated commitment.Watts
		for _, slot := range home.Devices {
			rated += a.ratedFor(commitment.Held(e.Cut()), slot)
		}
		if rated == 0 || rated > c.Resources.Rated {
			continue
		}
		part, copied := c.Promised.Share(rated, c.Resources.Rated), !serves(e)
		if !copied {
			c.Promised, c.Resources.Rated = c.Promised.Over(part), c.Resources.Rated-rated
		}
		shares = append(shares, share{e.Event, part, rated, copied})
	}
	return shares
}

// addShares adds an arriving home's shares to its section's promises. One that the section has no promise
// for is lost, and its event shows the shortfall.
func (a *applier) addShares(shares []share, transformer int32) {
	for _, s := range shares {
		if e := a.Event(s.event); e != nil && a.InScope(&e.Order, transformer) {
			if s.copied { // a section that has yet to answer will promise the home too
				e.Copied = e.Copied.Plus(s.promised.Within(e.Cut()))
			}
			if c := e.Commitment(a.Transformers[transformer].Section); c != nil {
				c.Promised, c.Resources.Rated = c.Promised.Plus(s.promised.Within(c.Cut)), c.Resources.Rated+s.rated
			}
		}
	}
}
