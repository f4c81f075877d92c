package owner

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/holdout"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// A section draws its part of a holdout as it makes its first offer, since only then is it known how much room the ask leaves.

// drawing is a holdout that is ready to be drawn at any size. It shares nothing with the state. A nil one draws nobody.
type drawing struct {
	seed uint64
	size holdout.Size
	// units are put in the urn by the first draw, which is off the shard's lock.
	units []holdout.Unit
	urn   *holdout.Urn
	// positions has those of the section's transformers, if whole ones are drawn.
	positions map[string]int
}

// neighbour is an event whose homes are of no use as a holdout for another, unless it has left them out too.
type neighbour struct {
	order *shard.Order
	draw  *shard.Draw
}

// drawing prepares a section's part of an order's holdout, beside some calls that are only supposed. It returns nil if there is none.
func (s *section) drawing(order *shard.Order, supposed []Supposed) *drawing {
	o := s.owner
	if order.Seed == 0 || s.limitedWhole(order.Cut()) {
		return nil
	}
	d, neighbours, beside := &drawing{seed: order.Seed}, s.neighbours(order, supposed), 0
	whole := slices.ContainsFunc(s.members, func(t int32) bool { return o.state.InScope(order, t) && o.protectsIn(t, order.Cut()) })
	// A dozen whole transformers may be too many to leave out, where a hundred homes are not. Those still speak wherever no turns are needed.
	planned, own := s.order(order)
	each := float64(own) / float64(cmp.Or(len(planned.Only), len(s.members), 1))
	whole = whole && (holdout.SizeFor(order.Homes, 0, each).Base > 0 || holdout.SizeFor(order.Homes, 0, 1).Base == 0)
	for _, n := range neighbours {
		if n.draw != nil {
			d.seed, beside, whole = n.draw.Seed, max(beside, n.order.Homes), len(n.draw.Transformers) > 0
		}
	}
	if whole {
		d.positions = map[string]int{}
	}
	var units []holdout.Unit
	times, homes := o.timesLeftOut(), 0
	for position, t := range s.members {
		if !o.state.InScope(order, t) {
			continue
		}
		street := s.candidates(t, times)
		for _, n := range neighbours {
			switch {
			case !o.state.InScope(n.order, t), n.draw == nil && n.order.Start-commitment.Preheat >= order.End:
			case n.draw == nil:
				street = nil
			default:
				for i := range street {
					_, kept := slices.BinarySearch(n.draw.Homes, street[i].ID)
					street[i].Barred = street[i].Barred || !kept
				}
			}
		}
		if homes += len(street); whole && len(street) > 0 {
			id := o.state.Transformers[t].ID
			street, d.positions[id] = []holdout.Unit{asOne(id, street, o.protectsIn(t, order.Cut()))}, position
		}
		units = append(units, street...)
	}
	if len(units) == 0 {
		return nil
	}
	d.size, d.units = holdout.SizeFor(order.Homes, beside, float64(homes)/float64(len(units))), units
	return d
}

// neighbours returns the events on the section that spend the same heat as an order, or are of its series.
func (s *section) neighbours(order *shard.Order, supposed []Supposed) (all []neighbour) {
	o := s.owner
	for _, e := range slices.Concat(o.recent, o.active) {
		if e.Event == order.Event || !o.state.Covers(&e.Order, s.index) {
			continue
		}
		draw, stirs := e.Draw(s.index), commitment.Touch(o.disturbance(e), order.Cut())
		if e.Event == order.Replaces {
			stirs = stirs && o.hasActed(e)
		}
		if stirs || draw != nil && (e.Seed == order.Seed || e.Event == order.Replaces || e.Event == order.Continues) {
			all = append(all, neighbour{&e.Order, draw})
		}
	}
	for i := range supposed {
		for _, part := range supposed[i].Parts {
			if other := &supposed[i].Order; part.Transformer == s.firstTransformer() && (part.Draw != nil || commitment.Touch(other.Cut(), order.Cut())) {
				all = append(all, neighbour{other, part.Draw})
			}
		}
	}
	return all
}

func (o *Owner) hasActed(e *shard.Event) bool { return e.ActsFrom != 0 && e.ActsFrom < o.now.Minute() }

// disturbance returns the cut that stands for what an event does to its homes. One that was cancelled before its start may have preheated them.
func (o *Owner) disturbance(e *shard.Event) commitment.Span {
	if !e.Cut().Empty() {
		return e.Cut()
	}
	if e.WarmedFrom != 0 && e.WarmedFrom < o.now.Minute() {
		return commitment.Span{From: e.WarmedFrom, Until: e.WarmedFrom + 1}
	}
	return commitment.Span{}
}

// limitedWhole reports whether protection holds the section's homes for a limit on them all. A cut then gives every other home room, so none shows the baseline.
func (s *section) limitedWhole(cut commitment.Span) bool {
	return slices.ContainsFunc(s.protectingLimits(), func(l planner.Limit) bool {
		return l.Holds && l.Only == nil && len(l.Watts) > 0 && cut.Overlaps(commitment.Span{From: l.Watts[0].From, Until: l.Watts.End()})
	})
}

// protectsIn reports whether an order covers a transformer in some of a cut.
func (o *Owner) protectsIn(transformer int32, cut commitment.Span) bool {
	for i := range o.state.Protections {
		if order := &o.state.Protections[i]; order.Span().Overlaps(cut) && order.Scope.Covers(&o.state.Transformers[transformer].Transformer) {
			return true
		}
	}
	return false
}

// timesLeftOut counts the holdouts that each home has been in, among the events that are kept. One that a series has shared counts once.
func (o *Owner) timesLeftOut() map[string]int {
	times, last := map[string]int{}, map[string]uint64{}
	for _, e := range o.state.Events {
		for i := 0; e.Stage == shard.Admitted && !e.Cut().Empty() && i < len(e.Draws); i++ {
			for _, home := range e.Draws[i].Homes {
				if seed := e.Draws[i].Seed; last[home] != seed {
					times[home], last[home] = times[home]+1, seed
				}
			}
		}
	}
	return times
}

// candidates returns a unit for each home of a transformer that an event could cut.
func (s *section) candidates(transformer int32, times map[string]int) (units []holdout.Unit) {
	o := s.owner
	for _, i := range o.transformers[transformer].homes {
		home := &o.state.Homes[i]
		if stratum := o.stratum(home); stratum != "" {
			units = append(units, holdout.Unit{ID: home.ID, Stratum: stratum, Homes: []string{home.ID}, Times: times[home.ID]})
		}
	}
	return units
}

// stratum returns a home's, or nothing if it cannot be in a holdout.
func (o *Owner) stratum(home *shard.Home) string {
	if home.Standing != shard.Enrolled || home.Medical {
		return ""
	}
	devices := make([]*grid.Device, 0, 4)
	for _, slot := range home.Devices {
		if d := &o.state.Devices[slot]; d.Standing == shard.Enrolled {
			devices = append(devices, &d.Device)
		}
	}
	return holdout.Stratum(devices)
}

// asOne makes one unit of a transformer's homes. Its stratum goes by their number.
func asOne(id string, homes []holdout.Unit, protected bool) holdout.Unit {
	sizes := [...]string{"under 4", "under 8", "under 16", "16 or more"}
	unit := holdout.Unit{ID: id, Stratum: sizes[min(max(math.Ilogb(float64(len(homes)))-1, 0), len(sizes)-1)], Times: math.MaxInt}
	if protected {
		unit.Stratum += ", protected"
	}
	for _, home := range homes {
		unit.Homes, unit.Times, unit.Barred = append(unit.Homes, home.ID), min(unit.Times, home.Times), unit.Barred || home.Barred
	}
	return unit
}

// draw returns an order with a share of the homes left out, and that draw, which is nil if it has nobody.
func (d *drawing) draw(asked planner.Order, share float64) (planner.Order, *shard.Draw) {
	if d.urn == nil {
		d.urn = holdout.NewUrn(d.seed, d.units)
	}
	units, homes := d.urn.Draw(share)
	if len(homes) == 0 {
		return asked, nil
	}
	draw := &shard.Draw{Seed: d.seed, Homes: homes}
	if asked.Holdout = (planner.Holdout{Homes: homes}); d.positions != nil {
		for _, id := range units {
			asked.Holdout.Transformers = append(asked.Holdout.Transformers, d.positions[id])
		}
		draw.Transformers = units
	}
	return asked, draw
}

// least is draw, for the share that is left out whatever is asked. The order's peers will keep those homes out too.
func (d *drawing) least(asked planner.Order) (planner.Order, *shard.Draw) {
	if d == nil {
		return asked, nil
	}
	asked, draw := d.draw(asked, d.size.Base)
	asked.Peers = slices.Clone(asked.Peers)
	for i := range asked.Peers {
		asked.Peers[i].Holdout = asked.Holdout
	}
	return asked, draw
}

// propose makes an offer with as many homes left out as its ask has room for. Its capacity is always that with the fewest.
func (d *drawing) propose(problem planner.Problem, asked planner.Order) (planner.Offer, *shard.Draw) {
	asked, draw := d.least(asked)
	var offer planner.Offer
	known := problem.Sized != nil && len(asked.Peers) == 0
	if !known || d == nil || problem.Sounding {
		if offer = planner.Propose(problem, asked); d == nil || offer.Unplanned {
			return offer, draw
		}
		problem.Sized, known = offer.Sizing, false
	}
	capacity := offer.Capacity
	if known {
		capacity = problem.Sized.Capacity()
	}
	if wider, wide := d.draw(asked, d.size.Share(float64(asked.Ask), float64(capacity))); len(wider.Holdout.Homes) > len(asked.Holdout.Homes) {
		tried := problem
		tried.Sounding = false
		if roomy := planner.Propose(tried, wider); givesAll(&roomy, &asked) {
			roomy.Capacity, roomy.Expected, roomy.Sizing = max(capacity, roomy.Firm), max(roomy.Expected, roomy.Firm), problem.Sized
			if wide.Core = new(shard.Core); draw != nil {
				wide.Core.Homes, wide.Core.Transformers = draw.Homes, draw.Transformers
			}
			return roomy, wide
		}
	}
	if known {
		offer = planner.Propose(problem, asked)
	}
	return offer, draw
}

// givesAll reports whether an offer has all that an order asks, in each of its steps.
func givesAll(offer *planner.Offer, asked *planner.Order) bool {
	return offer.Firm >= asked.Ask && !slices.ContainsFunc(asked.Shape, func(step protocol.Step) bool {
		last := asked.Shape[min(asked.Shape.Index(step.From)+1, len(asked.Shape)-1)].From - 1
		return step.Watts != protocol.Free && !roomy(step.Watts, narrow(offer.Steps.At(last)))
	})
}

// atFullDepth returns an admitted order with only the core of its holdout, for working out the most that it could be given.
func (s *section) atFullDepth(planned planner.Order) planner.Order {
	if e := s.owner.state.Event(planned.Event); e != nil && e.Draw(s.index) != nil {
		planned.Holdout = s.holdoutOf(e.Narrowed(s.index))
	}
	return planned
}

// needsSpares reports whether so much, of a capacity at full depth, leaves no room for the rest of an event's holdout.
func (s *section) needsSpares(e *shard.Event, wanted, capacity protocol.Watts) bool {
	return s.leftOut(e).NeedsSpares(wanted, capacity)
}

// LeftOut counts a section's part of an event's holdout.
type LeftOut struct {
	// Spare are those of the Drawn homes that the call had room to leave out. Homes are all of the event's, if any is spare.
	Drawn, Spare, Homes int
}

// NeedsSpares reports whether so much, of a capacity at full depth, leaves no room for the spare homes.
func (l LeftOut) NeedsSpares(wanted, capacity protocol.Watts) bool {
	return l.Homes > 0 && holdout.Room(float64(wanted), float64(capacity))*float64(l.Homes) < float64(l.Spare)
}

func (s *section) leftOut(e *shard.Event) (l LeftOut) {
	draw := e.Draw(s.index)
	if draw == nil {
		return l
	}
	if l.Drawn = len(draw.Homes); draw.Core != nil {
		l.Spare = l.Drawn - len(draw.Core.Homes)
		_, l.Homes = s.order(&e.Order)
	}
	return l
}

// outgrowsHoldout tells whether an event's latest target needs the homes that its call had room to leave out.
// An owner that did not answer the raise must first do some work, which is otherwise nil.
func (s *section) outgrowsHoldout(errand *Errand, e *shard.Event) (work func(), outgrows func() bool) {
	var part commitment.Watts
	if draw := e.Draw(s.index); draw != nil && draw.Core != nil && e.Target != nil {
		part, _ = e.Promised(s.index).Within(e.Target.Span).Peak()
	}
	if part == 0 || part <= s.beforeTarget(e) {
		return nil, func() bool { return false }
	}
	r := s.reachOf(e.Event)
	if r == nil {
		r, work = s.seekReach(errand, e, e.Target.From, nil)
	}
	// With most homes yet to be heard, it cannot tell. narrowHoldouts looks again.
	return work, func() bool { return 2*r.away <= r.homes && s.needsSpares(e, narrow(part), r.most) }
}

// beforeTarget returns what the section gave until an event's latest target. If that has replaced all of the promise, it is the call's ask, which a draw with homes to spare has met.
func (s *section) beforeTarget(e *shard.Event) commitment.Watts {
	if had := e.Promised(s.index).Within(commitment.Span{From: e.Start, Until: e.Target.From}); len(had) > 0 {
		return had.At(e.Target.From - 1)
	}
	_, homes := s.order(&e.Order)
	return commitment.Watts(askOf(0, e.AskPerHome, homes))
}

// narrowHoldouts takes back the homes that a call had room to leave out, once its section must give more or has less to give.
func (s *section) narrowHoldouts() {
	// Later, plans can hardly change in time, so any reach seems small. The whole cut's proof would go for its last minutes.
	const fewestLeft = 20
	o := s.owner
	for _, e := range o.active {
		draw, r := e.Draw(s.index), s.reachOf(e.Event)
		if draw == nil || draw.Core == nil || r == nil || e.End <= o.now.Minute()+fewestLeft {
			continue
		}
		// Homes that are out of touch with the rest would give nothing either, and a new owner has yet to hear them all.
		if !o.measures() || 2*r.away > r.homes || r.most == 0 {
			continue
		}
		_, homes := s.order(&e.Order)
		wanted, _ := e.Promised(s.index).Within(commitment.Span{From: o.now.Minute(), Until: e.End}).Peak()
		if e.MakeUp > 0 && s.roomy(e, homes) {
			// A make-up at most doubles the ask. A lean may call for more.
			leaned := float32(commitment.Likeliest(wanted, homes, e.Target != nil)) * (1 + o.steerOf(e.Event).Lean)
			wanted = max(wanted+commitment.Watts(askOf(0, e.MakeUp, homes)), commitment.Watts(leaned))
		}
		if kept := homes - len(draw.Homes) + len(draw.Core.Homes); wanted*commitment.Watts(homes) > commitment.Watts(r.most)*commitment.Watts(kept) {
			o.propose(&shard.Narrow{Event: e.Event, Section: s.index}, nil)
		}
	}
}

// holdoutOf puts an event's holdout, and the section's draw for it, in the planner's terms.
func (s *section) holdoutOf(homes []string, draw *shard.Draw) planner.Holdout {
	h := planner.Holdout{Homes: homes}
	for i := 0; draw != nil && i < len(draw.Transformers); i++ {
		if t, known := s.owner.state.FindTransformer(draw.Transformers[i]); known {
			if position := slices.Index(s.members, t); position >= 0 {
				h.Transformers = append(h.Transformers, position)
			}
		}
	}
	return h
}
