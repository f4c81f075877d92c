package thermal

import "cmp"

// The signals of one step, each as a rate. The first is what the others explain.
const (
	byRise  = iota // degrees an hour
	byHeat         // kW beyond those that the weather takes
	byLag          // the change in the heat, which a sensor shows late
	byBend         // kW more for each unit of Body.Bend
	byWalls        // degrees by which walls of each kind would stand above the air
	signals = byWalls + wallKinds
)

type signal [signals]float32

func (s *signal) dot(other *[signals]float32) (sum float32) {
	for i, x := range s {
		sum += x * other[i]
	}
	return sum
}

const (
	// Walls of three kinds are followed, and a house's own are a blend of them. So every signal is measured, and none rests on
	// an earlier guess. The middle kind closes usualWallRate of its gap to the air in an hour; the others differ by a factor of e.
	wallKinds     = 3
	usualWallRate = 0.35

	// A house is studied by the changes that take between quickHours and slowHours. Faster ones are a sensor's rounding,
	// so each degree of that adds grainHours. Slower ones may be the sun's or the household's.
	quickHours, grainHours, slowHours = 0.05, 0.8, 0.7
	// fineGrain is the step of a sensor whose readings are taken as they are.
	fineGrain = 0.03
	// provenHours of study make a house a witness of the weather.
	provenHours = 0.75
)

var wallRates = [wallKinds]float32{usualWallRate * exp(-1), usualWallRate, usualWallRate * exp(1)}

// Build is how a house warms and cools.
type Build struct {
	Warming  float32 `wire:"1"` // degrees for each kWh of heat
	Loss     float32 `wire:"2"` // kW of heat for each degree
	Exchange float32 `wire:"3"` // as in House
	Faster   float32 `wire:"4"` // the logarithm of its walls' rate over usualWallRate
}

// wallWeights returns the blend of the three kinds of wall, and how it changes with Faster.
func (b *Build) wallWeights() (weights, slopes [wallKinds]float32) {
	x := b.Faster
	return [...]float32{x * (x - 1) / 2, 1 - x*x, x * (x + 1) / 2}, [...]float32{x - 0.5, -2 * x, x + 0.5}
}

func (b *Build) blend(walls []float32) (sum float32) {
	weights, _ := b.wallWeights()
	for i, weight := range weights {
		sum += weight * walls[i]
	}
	return sum
}

// missWeights returns what turns a step's signals into the degrees an hour by which the house warmed beyond its model.
func (b *Build) missWeights(c *Crowd) signal {
	v := &c.Values
	w := signal{byRise: 1, byHeat: -b.Warming, byLag: b.Warming * v[commonLag], byBend: -b.Warming * v[commonBend]}
	weights, _ := b.wallWeights()
	for i, weight := range weights {
		w[byWalls+i] = -b.Exchange * weight
	}
	return w
}

// Tracker follows one house from report to report, whether or not a plan governs it. Its Crowd fits its Build.
type Tracker struct {
	Build `wire:"1"`
	Air   float32            `wire:"2"`
	Walls [wallKinds]float32 `wire:"3"`
	// Slow is the mean of each signal over the last Seen hours.
	Slow [signals]float32 `wire:"4"`
	Seen float32          `wire:"5"`
	// Sums is the lower triangle of the products of the signals' departures from that, over Hours.
	Sums  [signals * (signals + 1) / 2]float32 `wire:"6"`
	Hours float32                              `wire:"7"`
	// Misfit is the share of its air's movement that its Build does not explain, by variance.
	Misfit float32 `wire:"8"`

	// Peers is the mean Loss of the houses that have its sort of heater, or zero.
	Peers float32 `wire:"-"`

	quick signal `wire:"-"`
	// The last step waits for the next, which may show that a defrost had begun in it.
	pending      [signals]float32 `wire:"-"`
	pendingHours float32          `wire:"-"`
	thawing      bool             `wire:"-"`
	// pause is the hours until its means are fit to be studied again.
	pause float32 `wire:"-"`
}

// NewTracker begins to track a house.
func NewTracker(h House, p Plant, air, walls float32) Tracker {
	build := Build{Warming: h.Warming * 1000 / p.Rated, Loss: h.Loss * p.Rated / 1000, Exchange: h.Exchange}
	return Tracker{Build: build, Air: air, Walls: [wallKinds]float32{walls, walls, walls}}
}

// size is the loss that the house is taken to be as large as, until it shows what it stores.
func (t *Tracker) size() float32 { return cmp.Or(t.Peers, t.Loss) }

// Temperatures returns those of the air and the walls.
func (t *Tracker) Temperatures() (air, walls float32) { return t.Air, t.blend(t.Walls[:]) }

// Proven reports whether the house has been studied for long enough to tell the weather from its own nature.
func (t *Tracker) Proven() bool { return t.Hours > provenHours }

// Warmth returns the degrees of free heat that the house has lately had beyond its crowd's.
func (t *Tracker) Warmth(c *Crowd) float32 {
	weights := t.missWeights(c)
	return weights.dot(&t.Slow) / (t.Warming * t.Loss)
}

// Body returns the likeliest house, in the given forecast.
func (t *Tracker) Body(c *Crowd, a Air) Body {
	return Body{
		Warming: t.Warming, Loss: t.Loss, Exchange: t.Exchange, WallRate: usualWallRate * exp(t.Faster),
		Balance: a.Balance + c.Warmth + t.Warmth(c), COP: a.COP, Bend: c.Values[commonBend],
	}
}

// SetLoss takes a new estimate of the loss, and leaves the heat that the house now needs as it was.
func (t *Tracker) SetLoss(c *Crowd, loss float32, a Air) {
	more := (loss - t.Loss) * (t.Air - a.Balance - c.Warmth)
	t.Loss, t.Slow[byHeat], t.pending[byHeat] = loss, t.Slow[byHeat]-more, t.pending[byHeat]-more
}

// Bridge takes the house across some hours of which nothing is known, and learns nothing from them. Whatever moved the
// air is taken to have been steady, as a hold or a power cut is. So light air made most of its way early.
func (t *Tracker) Bridge(hours, indoor float32) {
	early := float32(0.5)
	rate := usualWallRate * exp(t.Faster)
	if both := t.Exchange + rate; t.Exchange > 0 && both*hours > 0.1 {
		settled := 1 - exp(-both*hours)
		early = (t.Exchange*(1-settled/(both*hours)) + rate*both*hours/2) / (t.Exchange*settled + rate*both*hours)
	}
	for i, rate := range wallRates {
		t.Walls[i] += (1 - exp(-hours*rate)) * (t.Air + early*(indoor-t.Air) - t.Walls[i])
	}
	// The weather may have changed meanwhile, which Slow has yet to show.
	if t.Air = indoor; hours > slowHours/2 {
		t.pause = 2 * slowHours
	}
}

// Step is what a house did between two reports.
type Step struct {
	Hours float32
	// Watts is the mean draw, and First and Last those at each end.
	Watts, First, Last float32
	// Before and Indoor are the readings at each end, and Grain the degrees by which readings move.
	Before, Indoor, Grain float32
	// Steered says that the draw answers every chance draught, so that more heat would seem to go with a colder house.
	Steered bool
	// Cycling says that a unit which modulates is going on and off at its least. One level says nothing of its Bend.
	Cycling bool
	// Frost is as in Control.
	Frost float32
}

// Outcome is what a step has shown.
type Outcome struct {
	// Surprise is the degrees by which the air warmed beyond what a Control would have had it do at that draw.
	Surprise float32
	// Given is the kWh of heat that the main stage should have given, and Lost those that a defrost cost.
	Given, Lost float32
	// Sliding says that strips went on and off to hold the house where it was.
	Sliding bool
}

// Follow takes a step of a few minutes at most.
func (t *Tracker) Follow(c *Crowd, u Unit, a Air, s Step) (o Outcome) {
	x, given, strips := t.measure(u, a.Balance+c.Warmth, a.COP, s)
	weights := t.missWeights(c)
	usual := weights.dot(&t.Slow)
	miss, missBefore := (weights.dot(&x)-usual)*s.Hours, (weights.dot(&t.pending)-usual)*t.pendingHours

	ahead := miss + (s.Before-t.Air)*max(1-t.Exchange*s.Hours, 0)
	taken := ahead * min(60*s.Hours*fineGrain/s.Grain, 1)
	t.Air, o.Surprise, o.Given = s.Indoor-(ahead-taken), taken+t.Warming*s.Frost*given, given

	const flatOut, slidingHours = 0.9, 2 * quickHours
	stripsRise := t.Warming * u.Strips / 1000
	o.Sliding = strips > 0 && 1000*strips < flatOut*u.Strips && max(x[byRise], -x[byRise]) < stripsRise/4
	if t.pause -= s.Hours; o.Sliding {
		t.pause = max(t.pause, slidingHours)
	}

	const leastFrost = 0.4 // of the heat
	frosts := u.Pumps && given > 0 && miss < -leastFrost*t.Warming*given-2*s.Grain && (x[byRise] < 0 || strips > 0)
	if frosts || t.thawing {
		o.Lost, t.thawing, t.pendingHours = -(miss+missBefore)/t.Warming, frosts, 0
		return o
	}
	if t.pendingHours > 0 {
		if t.Proven() {
			c.feel(missBefore, t.Warming*t.Loss*t.pendingHours, s.Grain, t.wallChoice())
		}
		if t.filter(quickHours + grainHours*s.Grain); !s.Steered && t.pause <= 0 && c.lately*c.lately < 1 {
			t.study(c, t.pendingHours, s.Grain, s.Cycling)
		}
	}
	t.pending, t.pendingHours = x, s.Hours
	return o
}

// measure takes the walls through a step, and returns its signals, the main stage's kWh of heat, and the strips' kW.
func (t *Tracker) measure(u Unit, balance, cop float32, s Step) (x [signals]float32, given, strips float32) {
	for _, end := range [...]float32{s.First, s.Last} {
		if u.Least > 0 && u.Strips > u.Top && end > u.Strips {
			u.Top = max(end-u.Strips, u.Least) // strips may join a compressor that is not flat out
		}
	}
	level := s.Watts
	if min(s.First, s.Last) < s.Watts/2 {
		level = max(s.First, s.Last)
	}
	plain := Body{COP: cop}
	heat, perBend, strips := plain.heat(u, s.Watts, level)
	first, _, _ := plain.heat(u, s.First, s.First)
	last, _, _ := plain.heat(u, s.Last, s.Last)
	indoor := (s.Before + s.Indoor) / 2
	x = signal{byRise: (s.Indoor - s.Before) / s.Hours, byHeat: heat - t.Loss*(indoor-balance), byLag: (last - first) / s.Hours, byBend: perBend}
	for i, rate := range wallRates {
		gap := (t.Walls[i] - indoor) / (1 + rate*s.Hours/2)
		x[byWalls+i], t.Walls[i] = gap, t.Walls[i]-gap*rate*s.Hours
	}
	return x, (heat - strips) * s.Hours, strips
}

// filter takes the pending step into the slow means, and into the quick ones of its departure from them.
func (t *Tracker) filter(overHours float32) {
	hours := t.pendingHours
	t.Seen = min(t.Seen, slowHours) + hours
	for i, x := range t.pending {
		t.Slow[i] += (x - t.Slow[i]) * hours / t.Seen
		t.quick[i] += (x - t.Slow[i] - t.quick[i]) * hours / (hours + overHours)
	}
}

// wallChoice returns how much warmer walls of each kind would lately have been than the house's own blend.
func (t *Tracker) wallChoice() (degrees [wallKinds]float32) {
	own := t.blend(t.quick[byWalls:])
	for i := range degrees {
		degrees[i] = t.quick[byWalls+i] - own
	}
	return degrees
}

// study adds the quick means to the sums.
func (t *Tracker) study(c *Crowd, hours, grain float32, oneLevel bool) {
	// A thermostat's own cycles hardly stir the walls. What little they seem to show of their rate is the sensor's rounding, and adds up over days.
	const memoryHours = 48
	leastStir := min(6*grain, 0.12) // degrees
	x, choice := t.quick, t.wallChoice()
	if oneLevel {
		x[byBend] = 0
	}
	gap, stir := t.blend(x[byWalls:]), choice[0]-choice[2]-c.masked[0]+c.masked[2]
	for i := range choice {
		if x[byWalls+i] = gap; max(stir, -stir) > leastStir {
			x[byWalls+i] += choice[i] - c.masked[i] + t.blend(c.masked[:])
		}
	}
	keep, k := 1-hours/memoryHours, 0
	for i, a := range x {
		for _, b := range x[:i+1] {
			t.Sums[k] = keep*t.Sums[k] + hours*a*b
			k++
		}
	}
	t.Hours = keep*t.Hours + hours
}

// times returns the sums of each signal times a blend of them.
func (t *Tracker) times(w *signal) (out [signals]float32) {
	k := 0
	for i := range w {
		for j := range i {
			out[i], out[j] = out[i]+t.Sums[k]*w[j], out[j]+t.Sums[k]*w[i]
			k++
		}
		out[i] += t.Sums[k] * w[i]
		k++
	}
	return out
}
