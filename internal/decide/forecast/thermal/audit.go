package thermal

import (
	"math"
	"slices"
)

// An audit finds the weather that a crowd of houses has felt, from the heat that they used and what their rooms read.
// Each house obeys
//
//	rise = deep x spare + quick x (spare - its recent mean)
//
// where spare is its heat beyond what the weather takes. The rooms are explained by the heat, and never by their own earlier
// readings, so a sensor's rounding adds noise and no bias. The last hours are fitted afresh each time, weather and houses
// together: what a cut shows of the houses also corrects what its first minutes seemed to say of the weather.
const (
	// AuditSteps of AuditHours each are fitted.
	AuditSteps = 48
	AuditHours = 5.0 / 60
)

// What is fitted to each house. The first three are departures from the crowd's.
const (
	ownDeep    = iota // degrees an hour for each degree of weather, once the walls have caught up
	ownQuick          // how many more at first
	ownSettle         // the logarithm of the rate at which the one gives way to the other
	ownWarmth         // degrees of free heat
	ownEarlier        // the mean of its spare heat before its record began
	ownFirst          // the rounding of its first reading
	ownTerms
	builds = ownWarmth
	// The crowd also has one part-load curve, and the weather of each step.
	crowdBend = builds
	// crowdLeaky is 1 if the houses that lose more heat are only leakier, and -1 if they are only larger.
	crowdLeaky = builds + 1
	crowdTerms = builds + 2
	unknowns   = crowdTerms + AuditSteps
)

var (
	crowdGuess  = [crowdTerms]float32{0.018, 0.04, 0.5, 0}
	crowdSpread = [crowdTerms]float32{0.01, 0.08, 0.6, 0.08, 1.5}
	crowdLeast  = [crowdTerms]float32{0.004, -0.002, -1, -UsualBend, -1.5}
	crowdMost   = [crowdTerms]float32{0.5, 1, 2.3, 0.5, 1.5}
)

// Entry is what a house did in one step.
type Entry struct {
	// Spare is its kW of heat beyond what the supposed weather takes, and PerBend how many more for each unit of Body.Bend.
	Spare, PerBend float32
	// Late is its kW of heat, times the share of the step by which that came after the middle.
	Late float32
	Rise float32
	// Telling is false if its heat answered its room, or is only a mean over a silence. That says nothing of how it is built.
	Telling bool
	// Held says that its unit was holding it at its setpoint, which was Short degrees above the reading.
	Held  bool
	Short float32
}

// Account is one house in an audit. Its entries begin at step From.
type Account struct {
	Own     *Own
	From    int
	Entries []Entry
	// Loss is in kW for each degree, and Size is the loss that it is taken to be as large as. Grain is its sensor's step.
	Loss, Size, Grain float32
	// Gap is the degrees by which its air stood above its walls before the first entry.
	Gap float32
	// Steers says that its unit modulates.
	Steers bool
}

// Own is how a house differs from its crowd.
type Own struct {
	Values [ownWarmth + 1]float32 `wire:"1"`
}

// Warmth returns its degrees of free heat beyond the crowd's.
func (o *Own) Warmth() float32 { return o.Values[ownWarmth] }

// Audit is what has been found of a crowd. The zero value knows nothing.
type Audit struct {
	Values [crowdTerms]float32 `wire:"1"`
	// Warmth is the degrees by which each step felt warmer than was supposed. The last is the newest.
	Warmth [AuditSteps]float32 `wire:"2"`
	// Noise is the variance of the houses' misses, over what their sensors explain.
	Noise float32 `wire:"3"`
	// Creep is the part of that which is put down to the walls.
	Creep [AuditSteps]float32 `wire:"4"`
	// carried is the share of a step's miss that is added to the next. Rounding is undone by later readings, and a household's heat is not.
	carried float32 `wire:"-"`
}

// Advance lets some steps pass, and takes word that the supposed weather has been made warmer throughout.
func (a *Audit) Advance(steps int, warmer float32) {
	for i := range a.Warmth {
		from := min(i+steps, AuditSteps-1)
		a.Warmth[i], a.Creep[i] = a.Warmth[from]-warmer, a.Creep[from]
	}
}

func (a *Audit) build(o *Own) (b [builds]float32) {
	for i := range b {
		b[i] = min(max(a.Values[i]+o.Values[i], crowdLeast[i]), crowdMost[i])
	}
	return b
}

// Walled reports whether a house has walls that matter. It takes less to go on saying so.
func (a *Audit) Walled(o *Own, already bool) bool {
	b := a.build(o)
	return b[ownQuick] > b[ownDeep]/2 || already && b[ownQuick] > b[ownDeep]/4
}

// size returns the loss that a house is as large as, given its own and one midway to its crowd's.
func (a *Audit) size(loss, midway float32) float32 {
	return midway * float32(math.Pow(float64(midway/loss), float64(a.Values[crowdLeaky])))
}

// Body returns a house's air and walls, with no weather.
func (a *Audit) Body(o *Own, loss, size float32) Body {
	b := a.build(o)
	first, rate := b[ownDeep]+max(b[ownQuick], 0), exp(b[ownSettle])
	walls := rate * b[ownDeep] / first
	return Body{Warming: first / a.size(loss, size), Loss: loss, Exchange: rate - walls, WallRate: walls, Bend: a.Values[crowdBend]}
}

// Fit takes one step of Gauss and Newton's method.
func (a *Audit) Fit(accounts []Account) {
	if a.Noise == 0 {
		a.Values, a.Noise = crowdGuess, 1
	}
	var grain float32
	for _, h := range accounts {
		grain += h.Grain / float32(len(accounts))
	}
	const mostCarried, halfGrain = 0.87, 0.06
	a.carried = mostCarried * grain * grain / (grain*grain + halfGrain*halfGrain)
	// In light air that heat outweighs the rounding. Thermostats answer it, so carrying it on would make the air seem to settle too soon.
	const bursts = 4 // times its usual variance
	stirred := bursts * a.stir() / (grain * grain / 12)
	a.carried = min(a.carried, 1/(1+stirred/2+sqrt(stirred+stirred*stirred/4)))
	var b books
	var begun [AuditSteps]int
	for i := range accounts {
		a.enter(&b, &accounts[i])
		if e := accounts[i].Entries; len(e) > 0 && e[len(e)-1].Telling {
			b.telling += 1 / float32(len(accounts))
		}
		begun[min(accounts[i].From, AuditSteps-1)]++
	}
	for count := begun[0]; 2*count < len(accounts); count += begun[b.from] {
		b.from++
	}
	if b.rows > 0 {
		a.close(&b)
		a.findCreep(accounts)
		const leastNoise = 0.3
		a.Noise = max((b.squares+AuditSteps)/(b.rows+AuditSteps), leastNoise)
	}
}

// The columns of a house's rows are its own terms, and then these.
const (
	bendColumn = ownTerms + iota
	leakyColumn
	missColumn
	columns
)

// A modelled rise has a variance of riseDoubt times its square. A unit that modulates holds its room within heldWithin degrees,
// and may stray by heldSteps of its sensor unseen.
const riseDoubt, heldWithin, heldSteps = 0.1, 0.12, 0.3

// stir returns the variance of what a household does to its room in a step.
func (a *Audit) stir() float32 {
	const degrees, least = 4, 1e-4 // of weather that would do as much; squared degrees
	household := degrees * AuditHours * (a.Values[ownDeep] + a.Values[ownQuick])
	return household*household + least
}

// firstStir returns the step in which its first rounding is undone. A room that a unit holds still keeps that until a plan moves it.
func (h *Account) firstStir() int {
	return max(slices.IndexFunc(h.Entries, func(e Entry) bool { return e.Telling }), 0)
}

// explain fills in how far the house missed its model in each step, and what each term would add.
// It returns how far the weather moves it, against the mean house.
func (a *Audit) explain(h *Account, rows [][columns]float32) (feels float64) {
	b := a.build(h.Own)
	deep, quick, rate := b[ownDeep], b[ownQuick], exp(b[ownSettle])*AuditHours
	size, leakier := a.size(h.Loss, h.Size), float32(math.Log(float64(h.Loss/h.Size)))
	closes, weather := 1-exp(-rate), h.Loss/size
	lasts := closes / rate // of a departure from the mean, over a step
	var told, slower, bent float32
	mean := h.Gap * rate / AuditHours / (deep + max(quick, 0))
	var row [columns]float32
	var rounded float32
	walled := a.Walled(&Own{}, true) // a house without them is too slow for its unit to answer a draught
	room, stir := place{half: h.Grain / 2}, a.stir()
	fading, stirs := float32(1), h.firstStir()
	for t, e := range h.Entries {
		bend := e.PerBend / size
		spare := e.Spare/size + a.Values[crowdBend]*bend + weather*(a.Warmth[h.From+t]+h.Own.Warmth())
		recent := spare + rate*e.Late/size
		telling, tellingRecent := spare, recent
		if !e.Telling && walled {
			telling, tellingRecent, bend = 0, 0, 0
		}
		rise := AuditHours * (deep*spare + quick*lasts*(recent-mean))
		if room.move(rise, stir+riseDoubt*rise*rise); e.Held {
			room = place{e.Short + e.Rise, heldWithin + heldSteps*h.Grain}
		}
		rounding := room.rounding(h.Grain)
		if room.read(e.Rise, h.Grain); t == 0 {
			rounded = rounding
		}
		step := [columns]float32{
			ownDeep: telling, ownQuick: lasts * (tellingRecent - told), ownSettle: quick * ((1-closes-lasts)*(tellingRecent-told) + lasts*(tellingRecent-telling) - lasts*slower),
			ownWarmth: weather * deep, ownEarlier: -quick * lasts * fading,
			bendColumn:  deep*bend + quick*lasts*(bend-bent),
			leakyColumn: leakier * (deep*telling + quick*lasts*(tellingRecent-told)),
			missColumn:  (e.Rise - rounding + rounded - rise) / AuditHours,
		}
		if t == stirs {
			step[ownFirst] = 1 / AuditHours
		}
		step[ownWarmth] -= weather * step[ownEarlier]
		for i, x := range step {
			row[i] = a.carried*row[i] + x*AuditHours
		}
		rows[t], rounded = row, rounding
		slower += rate*(1-closes)*(tellingRecent-told) - closes*slower
		mean, told, bent = mean+closes*(recent-mean), told+closes*(tellingRecent-told), bent+closes*(bend-bent)
		fading *= 1 - closes
	}
	return float64(weather)
}
