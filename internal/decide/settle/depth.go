package settle

import (
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// A plan that comes back after a restore shows that a cut was made, but not how deep it was before that plan: a lost change may have
// moved its target. Only the rooms can tell, while they have yet to catch up. One room says little, so a section's are asked together.

// unsized is the part of a row's reduction that rests on the depth of a stand-in, in watt-minutes.
type unsized struct {
	minutes commitment.Span `wire:"1"`
	claimed float32         `wire:"2"`
	// Its room came to lack so much, and should lack the share of that claim which is due. That is zero if it is no witness.
	lacked float32 `wire:"3"`
	due    float32 `wire:"4"`
}

// depthIsKnown reports whether a gap's part of a cut needs no stand-in's depth: no plan is missing, or its total is of the cut alone.
func (g *gap) depthIsKnown(a *account) bool {
	if g.earlier != nil && g.own.last != nil && g.own.last.Version == g.earlier.Version+1 {
		return true
	}
	return g.measured && !g.sample.Abilities.Has(protocol.Timed) && g.at.Minute()+behind >= a.Start && g.until.Minute() <= a.End+behind
}

// askRoom notes what a house has come to lack over a gap.
func (g *gap) askRoom(a *account) {
	// As a cut ends, rooms lack nearly all of it. Soon nobody knows how much they have made up, so any lack fits a deeper or a shallower cut.
	const nearlyAll, most, catchingUp = 0.85, 0.75, 15 // minutes
	s, u := g.sample, &g.row(a.ID).unsized
	since := max(float32(g.until.Minute()-a.End)/catchingUp, 0)
	if u.due, u.lacked = 0, 0; since <= 1 && s.House.Known && !s.Waits && !s.Abilities.Has(protocol.Timed) {
		u.due, u.lacked = nearlyAll-since*(nearlyAll-most), s.Scale*(s.House.Debt-g.house.Debt)
	}
}

// holdUnsized holds what rests on the depth of stand-ins, unless the rooms bear it out.
func (w *weighing) holdUnsized() {
	a := w.account
	if !a.Holds || w.roomsBearOut() {
		return
	}
	for _, e := range w.sheet.entries {
		if found := w.row(e, a.ID); found != nil && found.unsized.claimed != 0 {
			r, u := *found, found.unsized
			r.held, w.rows[e] = r.held+u.claimed, &r
			a.amendDuring(e.transformer, totals{held: float64(u.claimed)}, u.minutes.From, min(u.minutes.Until, a.End))
		}
	}
}

// roomsBearOut reports whether the rooms lack enough of what is claimed, and not so much more that the cut was deeper.
func (w *weighing) roomsBearOut() bool {
	const most = 1.15
	var all, witnessed, due, lacked float32
	var witnesses int
	for _, e := range w.sheet.entries {
		r := w.row(e, w.account.ID)
		if r == nil || r.unsized.claimed == 0 {
			continue
		}
		u := &r.unsized
		if all += u.claimed; u.due > 0 {
			witnesses, witnessed, due, lacked = witnesses+1, witnessed+u.claimed, due+u.due*u.claimed, lacked+u.lacked
		}
	}
	return all == 0 || witnesses >= fewestInClass && witnessed >= all/2 && lacked >= due && lacked <= most*witnessed
}
