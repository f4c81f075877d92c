package intake

import "math"

const (
	// Each reading's change is measured from a level that is followed over some minutes: one where the misfit is
	// sharpMisfit kW, fewer where a single switch stands out better, and up to slowestFollow where it must be averaged out of noise.
	sharpMisfit, slowestFollow = 1, 2
	// The misfit is averaged over about lateSteps and usualSteps steps. Nothing is weighed in the first lateSteps.
	// Upsets are counted over upsetSteps.
	lateSteps, usualSteps, upsetSteps = 12, 180, 3 * 24 * 60
	// leastMisfit is in kW, and stands for the timing of reports, which the quietest street has.
	leastMisfit = 0.3
	// leastGain allows for devices that overstate their watts.
	leastGain = 0.8
	// No step gives more than mostStepOdds, so it takes several.
	mostStepOdds = 2.5
	// From waverOdds a meter's lulls are not believed, and at lostOdds it is named.
	// Sound meters reach about 2 in a night, and each further 2.3 is ten times as rare.
	// mostOdds bounds how long one that is put right stays doubted.
	waverOdds, lostOdds, mostOdds = 1.5, 11, 18
	// worryMinutes is how long it takes for worry to fall by one.
	worryMinutes = 15
)

// fingerprint follows whether a meter shows its own heaters' switching, minute by minute. Unlike a
// gain it forgets all that came before the meter began to stray (a CUSUM test), so a sound past hides nothing.
//
// Only switches that the meter misses count against it. Steps of its own, however many, may be appliances.
type fingerprint struct {
	// odds are the log odds that the meter has stopped following its heaters.
	odds float32 `wire:"1"`
	// late and usual are the mean size of what the heaters leave unexplained in a step, in kW.
	late  float32 `wire:"2"`
	usual float32 `wire:"3"`
	steps float32 `wire:"4"`
	// moves is the mean size of the meter's late steps, which is all unexplained if it is another's.
	moves float32 `wire:"6"`
	// upsets is the share of steps in which it was upset.
	upsets float32 `wire:"7"`
	// haste is the minutes by which the level is followed faster than the slowest, so that one step's misfit says nothing of the next.
	// Otherwise a cooker that happens to hide one switch would count as several.
	haste float32 `wire:"8"`
	// worry follows the odds up, and comes down only slowly, since another's heaters may switch with its own by chance.
	worry float32 `wire:"9"`
	// lost holds from when the odds were long enough until they are nil again.
	lost bool `wire:"5"`

	level step `wire:"-"`
	// unexplained is the last step's misfit.
	unexplained float32 `wire:"-"`
}

// add takes the means over a span that follows the last one, and returns the kW by which the meter moved without its heaters.
func (f *fingerprint) add(s span) (unexplained float32) {
	if !s.follows {
		f.level = s.step
		return 0
	}
	change := s.less(f.level)
	heaters, meter := change.switching(), change.meter
	follow := min(f.usual*f.usual/(sharpMisfit*sharpMisfit), slowestFollow-f.haste)
	f.level = f.level.toward(s.step, s.minutes/(s.minutes+follow))
	if f.steps >= lateSteps {
		noise := max(min(f.late, f.moves), f.usual, leastMisfit)
		odds := log(likelihood(meter/noise) / likelihood((meter-leastGain*change.agreed())/noise))
		f.odds = min(max(f.odds+min(odds, mostStepOdds), 0), mostOdds)
	}
	f.learn(meter, meter-heaters)
	f.worry = max(f.worry-s.minutes/worryMinutes, min(f.odds+f.unease(), lostOdds))
	return f.unexplained
}

func (f *fingerprint) learn(meter, unexplained float32) {
	const largest = 4 // misfits; the start of a cut is no usual step
	most := largest * max(f.late, 1)
	f.steps = min(f.steps+1, upsetSteps)
	f.late += (min(abs(unexplained), most) - f.late) / min(f.steps, lateSteps)
	f.moves += (min(abs(meter), most) - f.moves) / min(f.steps, lateSteps)
	if f.odds < waverOdds { // or a wrong meter would excuse itself
		f.usual += (min(abs(unexplained), most) - f.usual) / min(f.steps, usualSteps)
		const pace = 0.03
		alike := min(max(unexplained*f.unexplained/max(f.usual*f.usual, leastMisfit*leastMisfit), -largest), largest)
		f.haste = min(max(f.haste+pace*alike, 0), slowestFollow)
	}
	if f.odds < lostOdds/3 {
		if f.upsets -= f.upsets / f.steps; f.upset() {
			f.upsets += 1 / f.steps
		}
	}
	f.unexplained = unexplained
}

// unease returns log odds for a meter that makes more steps of its own than usual. Appliances do too, so alone it is too little to waver.
func (f *fingerprint) unease() float32 {
	const from, until = 1.3, 1.8 // times the usual misfit
	return waverOdds * min(max(f.late/max(f.usual, leastMisfit)-from, 0)/(until-from), 1)
}

// upset reports whether its heaters lately explain the meter far worse than they usually do.
func (f *fingerprint) upset() bool { return f.late > 2*max(f.usual, leastMisfit) }

// otherOdds returns the log odds of a swap from all but the missed switches: an upset on a street that seldom has one, or a
// level that is so many spreads from the usual. Appliances can give either, so it is never enough by itself.
func (f *fingerprint) otherOdds(level float32) float32 {
	// Another's heaters swing its load several times as far as this one's appliances would.
	const otherSpreads = 4
	odds := log(likelihood(level/otherSpreads) / otherSpreads / likelihood(level))
	if f.upset() {
		return max(odds, -log(f.upsets+lateSteps/f.steps))
	}
	return odds
}

// likelihood is Student's density with 4 degrees of freedom, up to a constant. Its tails allow for a cooker,
// and beyond them every step is as likely as another: a car or a defrost says nothing of the heaters.
func likelihood(x float32) float32 {
	const anyStep = 0.02
	tail := 1 + x*x/4
	return 1/(tail*tail*sqrt(tail)) + anyStep
}

func log(x float32) float32 { return float32(math.Log(float64(x))) }
