package settle

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// tether is how a device behind a hub stood when it was last booked. Only a running hub makes it follow a plan.
type tether uint8

const (
	// unheld means that it was as its resident had it, and givenBack that its hub said it would stay so.
	unheld tether = iota + 1
	givenBack
)

func tetherOf(sample *forecast.Sample, plan *protocol.Plan) tether {
	switch {
	case forecast.GivenBack(sample.Abilities, sample.Mode, sample.At.Minute(), plan):
		return givenBack
	case sample.Abilities.Has(protocol.Tethered) && sample.Mode == protocol.ModeNormal:
		return unheld
	}
	return 0
}

// untended reports whether nothing shows that a hub followed the plan in minute m. A total cannot, since a home that was
// held takes its heat back afterwards.
func (g *gap) untended(m protocol.Minute) bool {
	if started := g.sample.Started; started > g.at {
		return g.tether != 0 && m < started.Minute()
	}
	return g.tether == givenBack
}

// uncounted reports whether a hub has started again, and has yet to learn the time. Until then it cannot count what it missed,
// or tell that it was off.
func (e *entry) uncounted(sample *forecast.Sample) bool {
	restarted := e.tether == givenBack || sample.Abilities.Has(protocol.Tethered) && sample.Started > e.at
	return restarted && sample.Clockless && sample.At.Sub(e.at) > shortGap
}
