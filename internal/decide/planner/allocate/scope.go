package allocate

import (
	"math"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
)

// Orders that touch make one cut, but each is given only by the units that may serve it. Where those differ, each scope
// is sized by itself, and the auction holds each to its own aim. See journal/each-event-its-own-homes.md.

// Orders is a set of a round's orders.
type Orders uint64

// Scope is the orders that the same units may serve. A section lists its scopes with the narrowest first.
type Scope struct {
	// Own has those orders, and All also those of the scopes within it. One with none of its own joins scopes that overlap.
	Own, All Orders
	// Shed means that it takes all there is, and so needs no sizing.
	Shed bool
	// Asked and Promised are its own orders' shares of each step's figures.
	Asked, Promised []float32
	// Bears has, for each scope that is not within it, the share of that one's homes that it has. Reports credit that one with so much of their cut.
	Bears []float32
	// Swing is one standard deviation of its thermostats' load.
	Swing float32
	// Given is its reduction by step in the last simulation.
	Given []float32

	// wanted is as much of its ask as it can give, and aim its part of what the section aims at, by step.
	wanted, aim []float32
	capacity    capacity
	// left is what its units may still draw in the present step, and bar the strongest grade that it has refused.
	left float32
	bar  int
}

func (o *Scope) contains(inner *Scope) bool { return inner.All&^o.All == 0 }

// scopeReach is the rank below which a scope asks its units to take part.
type scopeReach struct {
	orders Orders
	reach  float32
}

// reachOf returns the rank below which a unit is asked.
func (g *Guide) reachOf(u *Unit, c *constraint.Cut) float32 {
	reach, scoped := float32(0), false
	for _, r := range g.reaches[c.End] {
		if scoped = true; r.orders&u.Orders != 0 {
			reach = max(reach, r.reach)
		}
	}
	if !scoped {
		return g.reach
	}
	return reach
}

// Within returns the first and the last of a cut's steps that are in the set. If none is, last is below first.
func (s *Steps) Within(c *constraint.Cut) (first, last int) {
	for first = c.First; first <= c.Last && !s.Has(first); {
		first++
	}
	for last = c.Last; last >= first && !s.Has(last); {
		last--
	}
	return first, last
}

// Meets reports whether any of a cut's steps is in the set.
func (s *Steps) Meets(c *constraint.Cut) bool {
	first, last := s.Within(c)
	return first <= last
}

// partOf returns a cut from the first to the last of some steps, or all of it if it has none of them.
func (x *Section) partOf(c *constraint.Cut, steps *Steps) constraint.Cut {
	part := *c
	if first, last := steps.Within(c); first <= last {
		if part.First, part.Last = first, last; first > c.First {
			part.Start = x.Steps[first].From
		}
		if last < c.Last {
			part.End = x.Steps[last].Until
		}
	}
	return part
}

// stepsOf returns the steps in which any of some orders is in force.
func (x *Section) stepsOf(orders Orders) *Steps {
	steps := new(Steps)
	for k, inForce := range x.InForce {
		if inForce&orders != 0 {
			steps.Add(k)
		}
	}
	return steps
}

// mixed reports whether a cut has orders of several scopes.
func (x *Section) mixed(c *constraint.Cut) bool {
	n := 0
	for i := range x.Scopes {
		if o := &x.Scopes[i]; !o.Shed && x.stepsOf(o.Own).Meets(c) {
			n++
		}
	}
	return n > 1
}

// Owed returns the kW that are promised of a scope's units in step k.
func (x *Section) Owed(o *Scope, k int) float32 {
	return x.Steps[k].Promised * x.sumWithin(o, func(inner *Scope) float32 { return inner.Promised[k] })
}

// Aimed returns the kW that the last simulation with new plans wanted of them.
func (x *Section) Aimed(o *Scope, k int) float32 {
	return x.sumWithin(o, func(inner *Scope) float32 { return inner.aim[k] })
}

func (x *Section) sumWithin(o *Scope, of func(*Scope) float32) (sum float32) {
	for i := range x.Scopes {
		if inner := &x.Scopes[i]; o.contains(inner) {
			sum += of(inner)
		}
	}
	return sum
}

// everyScope contains them all.
var everyScope = &Scope{All: math.MaxUint64}

// Given returns what the sites in any order's scope gave in step k of the last simulation.
func (x *Section) Given(k int) float32 {
	return x.Feeder.Baseline[k] - x.loadInScope(k)
}

// loadInScope returns the section's load in step k of the last simulation, with the sites that are in no order's scope at their baselines.
func (x *Section) loadInScope(k int) (load float32) {
	for i := range x.Sites {
		if s := &x.Sites[i]; x.Scopes == nil || s.Orders&x.InForce[k] != 0 {
			load += s.Load(k)
		} else {
			load += s.Baseline[k]
		}
	}
	return load
}

// beginScopes prepares them for a simulation.
func (x *Section) beginScopes() {
	for i := range x.Scopes {
		o := &x.Scopes[i]
		if o.Given == nil {
			o.Given, o.wanted, o.aim = x.Series(), x.Series(), x.Series()
		}
		clear(o.Given)
	}
}

// asking calls a function while a cut's steps ask for and promise only what is within a scope.
func (x *Section) asking(c *constraint.Cut, o *Scope, do func()) {
	for k := c.First; k <= c.Last; k++ {
		step := &x.Steps[k]
		defer func(was constraint.Step) { *step = was }(*step)
		owed := x.Owed(o, k)
		step.Anyway *= owed / max(step.Promised, 1e-6)
		step.Ask, step.Promised = x.sumWithin(o, func(inner *Scope) float32 { return inner.wanted[k] }), owed
	}
	do()
}

// wantAll has each scope want all that it is asked for in a cut.
func (x *Section) wantAll(c *constraint.Cut) {
	for i := range x.Scopes {
		for o, k := &x.Scopes[i], c.First; k <= c.Last; k++ {
			o.wanted[k] = x.Steps[k].Ask * o.Asked[k]
		}
	}
}

// eachDepth enlists units for a cut, and calls a function with the depth of each scope that has a part in it.
func (x *Section) eachDepth(c *constraint.Cut, do func(o *Scope, part *constraint.Cut, d Depth)) {
	x.enlist(c)
	for i := range x.Scopes {
		if o := &x.Scopes[i]; !o.Shed && x.stepsOf(o.Own).Meets(c) {
			part := x.partOf(c, x.stepsOf(o.All))
			x.asking(c, o, func() { do(o, &part, x.depth(&part, o.capacity)) })
		}
	}
}

// sizeScopes takes the place of recruit and ease in a mixed cut. The whole depth is as far above the aim as in the scope that has least to spare.
func (x *Section) sizeScopes(c *constraint.Cut) (whole, eased Depth) {
	var reaches []scopeReach
	delete(x.Guide.reaches, c.End)
	x.Guide.reach = 1
	x.eachDepth(c, func(o *Scope, part *constraint.Cut, d Depth) {
		ask := x.deepestAim(part, math.MaxFloat32)
		reach := min(1, firstMargin*(ask+min(ask, o.Swing)+x.Feeder.LargestTurn)/max(d.Level, 1e-3))
		if d.Level < overshoot*ask {
			reach = 2
		}
		reaches = append(reaches, scopeReach{o.Own, reach})
	})
	x.Guide.reaches[c.End] = reaches

	spare, doubtful := float32(math.MaxFloat32), float32(0)
	eased.Cover = math.MaxFloat32
	x.eachDepth(c, func(o *Scope, part *constraint.Cut, d Depth) {
		level := d.Level * (1 - x.Guide.Ease)
		if x.First {
			level = min(level, d.Safe)
		}
		doubtful += x.deepestAim(part, level) - x.deepestAim(part, min(level, d.Safe))
		spare = min(spare, d.Level/max(x.deepestAim(part, math.MaxFloat32), 1e-3))
		eased.Cover, eased.Used, eased.Owing = min(eased.Cover, max(d.Cover, covered(d))), max(eased.Used, d.Used), eased.Owing || d.Owing
		for k := part.First; k <= part.Last; k++ {
			inner := x.sumWithin(o, func(inner *Scope) float32 {
				if inner == o {
					return 0
				}
				return inner.wanted[k]
			})
			o.wanted[k] = measure.Clamp(level*level/max(overshoot*x.Needed(k, level), 1e-3)-inner, 0, o.wanted[k])
		}
	})
	x.asking(c, everyScope, func() { eased.Level = x.deepestAim(c, math.MaxFloat32) })
	eased.Safe, eased.Later = eased.Level-doubtful, eased.Level
	if x.steady.Level > 0 && c.End == x.CutEnd() {
		eased.Level = min(eased.Level, x.steady.Level)
	}
	return Depth{Level: spare * x.deepestAim(c, math.MaxFloat32)}, eased
}

// covered is 1 unless a depth falls short of a promise. One with no promise has no Cover to go by.
func covered(d Depth) float32 {
	if d.Owing && d.Cover > 0 {
		return 0
	}
	return 1
}

// divideAim gives each scope its part of the section's aim in step k: its promise, and then a share of the rest by how much more it wants.
func (x *Section) divideAim(k int, aim float32) {
	more := func(o *Scope) float32 { return max(0, overshoot*o.wanted[k]-x.Steps[k].Promised*o.Promised[k]) }
	owed, all := x.aim(k, 0), x.sumWithin(everyScope, more)
	for i := range x.Scopes {
		o := &x.Scopes[i]
		o.aim[k] = owed*o.Promised[k] + (aim-owed)*more(o)/max(all, 1e-6)
	}
}

// credit adds a site's reduction in step k to each scope that covers it, but for the part of units that are held for other scopes only.
func (x *Section) credit(s *Site, k int, load float32, to func(*Scope) *float32) {
	for i := range x.Scopes {
		o := &x.Scopes[i]
		if s.Orders&o.All == 0 {
			continue
		}
		given := s.Baseline[k] - load
		for u := range s.units {
			if serves := u.Orders & x.InForce[k]; !s.coasting && serves != 0 && u.Orders&o.All == 0 {
				given -= u.gives(k)
			}
		}
		*to(o) += given
	}
}

// gives returns the kW by which a cap keeps a unit under its part of the baseline in step k, as far as that step has been decided.
func (u *Unit) gives(k int) float32 {
	if !u.held && !u.deciding {
		return 0
	}
	return u.NoEvent(k) - u.load - u.pending
}

// passedBy reports whether a unit has no part in what is left, after step k, of the cut that is under way or next to come.
func (x *Section) passedBy(u *Unit, k int) bool {
	first, last := u.InScope.Within(x.Steps[k].Cut)
	return last < max(first, k)
}

// Called reports whether the last simulation asked a unit to serve any of some orders, or would have if it were in touch.
// One of the plans as they are booked asks nobody.
func (u *Unit) Called(orders Orders) bool {
	return u.called&orders != 0 || u.Orders&orders != 0 && u.Booked.Caps != nil
}

// staysWarm reports whether a unit that has been warmed is kept so in step k, while others' part of the cut comes first. It would otherwise give its heat to theirs.
func (x *Section) staysWarm(u *Unit, k int) bool {
	return x.Steps[k].Cutting && x.awaitsItsPart(u, k)
}

// awaitsItsPart is the rest of that, which most steps can do without.
func (x *Section) awaitsItsPart(u *Unit, k int) bool {
	return k < max(u.Ideal.LiftUntil, u.Following.LiftUntil) && u.enlisted && k < x.partOf(x.Steps[k].Cut, &u.InScope).First
}

// dismissed reports whether no cut gives any reason to hold a unit in step k.
func (u *Unit) dismissed(k int) bool { return u.Dismissed.Has(k) || u.Superseded && !u.enlisted }
