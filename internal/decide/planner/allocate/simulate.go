package allocate

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

const (
	// echoHours is how long the rhythms of freed homes stay near enough together to matter.
	echoHours = 8
	// Turns leave room for the swing of the free thermostats whose phase is unknown, and those that can wait for that of all.
	// marginShare is the most of what a transformer has to spare in recovery that either margin may take.
	marginShare = 0.2
	// reliefSigmas is the fewest swings kept in hand under a site's relief, which is only an estimate of its peak with no event.
	reliefSigmas = 0.4
)

// Mode says what a simulation may decide.
type Mode uint8

// The modes.
const (
	AsPlanned Mode = iota // every device follows the plan it has; the result is each site's Following
	asBooked              // the same, until the last cut ends; the result replaces that much of each site's Ideal
	Afresh                // movable devices get new turns; the result is each site's Ideal
	Sizing                // the same, with the room that later rounds will have, and only until the verdict is known
)

// progress is a site's part of the state of a simulation.
type progress struct {
	result *Outcome
	// heldUntil is the end of the last step so far in which any of its devices was under a cap.
	heldUntil float32 // in hours from the start of the timeline
	// releases is the number of homes that may now be let go.
	releases float32
	// lateRoom is what roomComes found for a cut.
	lateRoom   bool
	lateRoomOf *constraint.Cut
	// warmFrom is the step from which its homes are preheated.
	warmFrom int
	// planned has the steps in which some plan that its units follow names a limit.
	planned Steps
	// allFree means that none of them was under a cap in the last step that was opened, and coasting that the site coasts in the present one.
	allFree, coasting bool
	// coasted has its expected load in the steps that it has last coasted through, from coastedFrom on.
	coasted     []float32
	coastedFrom int

	// The rest is about the present step.
	bids  []bid
	hours float32
	// firm is its expected load if every bid loses.
	firm float32
	// preheating is as preheats has it.
	preheating bool
	// starved means that its homes are being let go, since turns cannot repay them.
	starved bool
	// backlog is as that method gives it.
	backlog float32
	// squeezed means that they are, since cars are about to take its room.
	squeezed bool
	// budget is what its devices may draw together where homes can be held again, and otherwise zero.
	budget float32
	// overdue is the hours for which they should have been on their way out.
	overdue float32
	// room and bookable are what is left for new turns, as they would be drawn and as the ledger counts.
	// Unfelt is the room for the turns of stores that nobody feels.
	room, bookable, unfelt float32
	// wayOut is the leeway of a home that no cut gives any reason to hold.
	wayOut float32
	// leeway is what is left for devices that leave, and underCeiling for both under the ledger's ceiling.
	leeway, underCeiling float32
	// lifeline is the leeway of a home that is nearing its floor.
	lifeline float32
	// refill is that of a battery.
	refill float32
	// lent is the part of room that is for cold homes only.
	lent float32
	// exitRoom is what the ledger has left for the strips of homes that leave as the step ends, or unknown.
	exitRoom float32
	// doubt is the room that bids which can wait must leave, and refused the strongest claim that found none.
	doubt, refused float32
}

// home is what one home's devices draw together in a step, and what its batteries could cover on top of that. Covered is what bids have taken of that,
// and mass that of its felt units.
type home struct{ draw, cover, covered, mass float32 }

// usage is what a site's devices take of its room in one step, before any new turn.
type usage struct {
	booked  float32 // as the ledger counts
	catchUp float32 // what it counts on top, for devices that are catching up
	drawn   float32 // if every turn is used, and free thermostats do as foreseen
	lasting float32 // the same, with each free thermostat that is not catching up at its mean
	// These are the variances of the free thermostats that cannot be foreseen, and of all the free ones.
	unforeseen, free float32
	// beyond is what the free devices draw beyond their allowances, and owing the part of those that are catching up.
	beyond, owing float32
	held          bool
}

// catchingUp returns what those that are catching up draw beyond their allowances.
func (u *usage) catchingUp() float32 { return measure.Clamp(u.beyond, 0, u.owing) }

// Simulate runs the sites through the timeline, with overrides at the given rate an hour.
//
// A step has three parts. Each site advances the devices whose turns are not in
// question, and keeps those bids of the others that fit its transformer. The
// auction picks the winners for the whole section. Then the bidders advance too.
func (x *Section) Simulate(mode Mode, rate float32) { x.simulate(mode, rate, false) }

// SimulateCuts simulates new plans, only until the last cut ends.
func (x *Section) SimulateCuts() { x.simulate(Afresh, x.Overrides.Rate, true) }

// simulate is Simulate, and may stop as the last cut ends.
func (x *Section) simulate(mode Mode, rate float32, cutsOnly bool) {
	units, together := 0, mode >= Afresh && !x.Local
	for i := range x.Sites {
		units += len(x.Sites[i].Units)
	}
	if x.uncached = together && units > cachedUnits; x.Simulating != nil {
		x.Simulating(units)
	}
	x.begin(mode, rate)
	defer x.restoreOverrides()
	cmp.Or(x.whole, x).Simulations++
	if x.cutsOnly = cutsOnly; together {
		x.run()
		return
	}
	// With no auction between them, sites are quicker one by one: each then stays in the cache.
	sites, prepared := x.Sites, x.prepared
	for i := range sites {
		x.Sites, x.prepared = sites[i:i+1], prepared
		x.run()
	}
	x.Sites = sites
}

// judged reports whether the simulation is to have a verdict.
func (x *Section) judged() bool {
	return !x.Local && (x.mode == Sizing || x.mode == Afresh && !x.First)
}

// sizes reports whether a cut is sized as step k begins.
func (x *Section) sizes(k int) bool {
	c := x.Steps[k].Cut
	return x.mode >= Afresh && k > 0 && c != nil && c.Last > 0 && (k == c.First || k == c.Warming)
}

// run takes the sites through the steps together.
func (x *Section) run() {
	mode, judged, counted := x.mode, x.judged(), cmp.Or(x.whole, x)
	for k := range x.Steps {
		step, deciding := &x.Steps[k], mode >= Afresh && k > 0
		if judged && !x.Verdict.done && x.judge(k) && mode == Sizing || x.cutsOnly && !step.Ahead() || x.givesUp(k) {
			return
		}
		if step.Opens {
			x.endOverrides(k)
		}
		if x.sizes(k) {
			x.sizeCut(step.Cut, k)
		}
		if x.chilly, x.pressed = false, false; deciding {
			x.chilly, x.pressed = x.judgePressure(k)
		}
		var firm float32
		for i := range x.Sites {
			if s := &x.Sites[i]; s.isQuiet(step) {
				s.result.Load[k], s.firm, s.bids = s.Baseline[k], s.Baseline[k], s.bids[:0]
			} else {
				counted.UnitSteps += len(s.Units)
				if s.coasting = x.coasts(s, k, deciding); s.coasting {
					s.firm = x.coast(s, k, deciding)
				} else {
					s.firm = x.openStep(s, k, deciding)
				}
			}
			firm += x.Sites[i].firm
		}
		if mode == Sizing && !step.Ahead() {
			firm += x.Feeder.Doubted(k)
		}
		if deciding {
			x.clearAuction(k, firm)
		}
		for i := range x.Sites {
			if s := &x.Sites[i]; !s.isQuiet(step) {
				x.closeStep(s, k, deciding)
			}
		}
	}
}

// SimulateBooked simulates the cuts again. Each device follows what was booked for it, or else the plan that it had.
func (x *Section) SimulateBooked() {
	var booked []*Unit
	for u := range x.units {
		if u.Booked.Caps != nil {
			booked = append(booked, u)
		}
	}
	swap := func() {
		for _, u := range booked {
			u.Following, u.Booked = u.Booked, u.Following
		}
	}
	swap()
	x.simulate(asBooked, x.Overrides.Rate, true)
	swap()
}

func (x *Section) begin(mode Mode, rate float32) {
	x.mode, x.rate, x.Verdict, x.Deferred = mode, rate, Verdict{}, false
	if x.echo == nil {
		x.echo = x.Series()
	}
	clear(x.echo)
	if x.beginScopes(); mode >= Afresh && !x.Local {
		x.Guide.scoped, x.Guide.reaches = x.Scopes != nil, map[protocol.Minute][]scopeReach{}
		copy(x.Ceiling, x.Recovery)
		x.lowerCeiling()
		x.Guide.bars, x.Guide.pressed, x.Guide.chillyUntil, x.Depths = nil, false, 0, make([]Depth, len(x.Cuts))
	}
	for i := range x.Sites {
		s := &x.Sites[i]
		s.progress = progress{result: &s.Following, bids: s.bids[:0], coasted: s.coasted[:0], releases: s.Offset}
		if mode != AsPlanned {
			s.result = &s.Ideal
		}
		*s.result = Outcome{Load: s.result.Load, CatchUp: s.result.CatchUp}
		clear(s.result.CatchUp)
		if s.Homes > len(x.homes) {
			x.homes = slices.Grow(x.homes, s.Homes)[:s.Homes]
		}
		x.weighHomes(s)
		for u := range s.units {
			u.lot = (u.Home + s.Position) % dueSteps
			held := u.Following.Holds(0) && !u.Overriding
			u.State, u.course = u.Initial, course{debt: u.FirstDebt, held: held, touched: held}
			if s.notePlan(u); mode >= Afresh {
				u.Ideal.LiftUntil, u.mayChill = 0, mode == Sizing
				copy(u.Ideal.Caps, unlimited)
				copy(u.Ideal.Supply, unlimited)
			}
		}
	}
}

var unlimited = slices.Repeat([]float32{Free}, constraint.MaxSteps)

// isQuiet reports whether nothing is left to simulate at a site.
func (s *Site) isQuiet(step *constraint.Step) bool {
	return step.Elapsed > s.heldUntil+echoHours && !step.Ahead()
}
