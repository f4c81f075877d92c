package intake

import "math"

const (
	// The usual sizes are averaged over about sizeSteps steps and need fewestSizeSteps. The share of bursts is over about two days.
	sizeSteps, fewestSizeSteps, burstSteps = 60, 15, 720
	// No step gives more than mostStepOdds, so it takes several. mostOdds bounds how long a meter that is put right stays doubted.
	mostStepOdds, mostOdds = 2.5, 14
)

// kinship weighs each step of a meter between two accounts: that it is this transformer's, and so moves
// with its heaters, or another's, which moves as much but at other times. Unlike a gain, it
// forgets all that came before the meter began to stray (a CUSUM test), so a sound past hides nothing.
type kinship struct {
	steps float32 `wire:"1"`
	// The usual size of the heaters' steps, and of what they leave unexplained, in kW.
	heaters float32 `wire:"2"`
	misfit  float32 `wire:"3"`
	// bursts is the share of steps in which appliances were far busier than usual.
	bursts float32 `wire:"4"`
	// Both are log odds that the meter has become another's. deaf counts only the heaters'
	// steps that it missed. stray also counts its own that nothing explains, which say less where bursts are common.
	deaf  float32 `wire:"5"`
	stray float32 `wire:"6"`
	// quiet says that, until it began to stray, a day or more had shown heaters to make most of its steps.
	quiet bool `wire:"7"`
}

func (k *kinship) add(s step) {
	// Reported power misses short runs of strips, and counters are coarse. Either may speak for the meter.
	heaters, meter := s.heaters, s.meter
	if abs(meter-s.counted) < abs(meter-heaters) {
		heaters = s.counted
	}
	const leastMisfit = 0.3
	own := max(k.misfit, leastMisfit)
	if k.steps >= fewestSizeSteps {
		wide := sqrt(own*own + k.heaters*k.heaters)
		weigh := func(odds, gain, busy float32) float32 {
			sound := (1-busy)*likelihood(meter-gain*heaters, own) + busy*likelihood(meter-gain*heaters, wide)
			step := float32(math.Log(float64(likelihood(meter, wide) / sound)))
			return min(max(odds+min(max(step, -mostStepOdds), mostStepOdds), 0), mostOdds)
		}
		const leastGain = 0.8 // devices overstate their watts
		k.deaf = weigh(k.deaf, leastGain, 1)
		// A step that no street's heaters would make is a car or a cloud. Bursts come together, and may not have been seen yet.
		const largestStray, burstRun, unseenBursts = 6, 10, 30
		if abs(meter) < largestStray*wide {
			k.stray = weigh(k.stray, 1, min(burstRun*k.bursts+unseenBursts/k.steps, 1))
		}
	}
	if k.stray == 0 {
		const mostBursts, mostMisfit = 0.02, 0.45
		k.quiet = k.steps >= burstSteps/2 && k.bursts < mostBursts && k.misfit < mostMisfit*k.heaters
	}
	if k.deaf > mostStepOdds/2 && k.stray > mostStepOdds {
		return // or a wrong meter would excuse itself
	}
	const largest, burstMisfits = 6, 4 // the start of a cut is no usual step
	misfit, burst := abs(meter-heaters), float32(0)
	if misfit > burstMisfits*own && k.steps >= fewestSizeSteps {
		burst = 1
	}
	k.steps = min(k.steps+1, burstSteps)
	k.heaters += (min(abs(s.heaters), largest) - k.heaters) / min(k.steps, sizeSteps)
	k.misfit += (misfit - k.misfit) / min(k.steps, sizeSteps)
	k.bursts += (burst - k.bursts) / k.steps
}

// lost reports whether a meter on a quiet street has left its heaters.
func (k *kinship) lost() bool {
	const strayOdds, deafOdds = 8, 1.5
	return k.quiet && k.stray >= strayOdds && k.deaf >= deafOdds
}

// likelihood is Student's density with 4 degrees of freedom, up to a constant. Its tails allow for a cooker or a car.
func likelihood(kW, scale float32) float32 {
	tail := 1 + kW*kW/(4*scale*scale)
	return 1 / (scale * tail * tail * sqrt(tail))
}
