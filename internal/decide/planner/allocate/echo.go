package allocate

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/commitment"
)

// A freed thermostat runs to the top of its swing, rests, and runs again. Neighbours that reach the top together come back
// together, hours later, when no plan holds them. So a home waits to leave until its next run falls where few others do.

// rhythm is when a free thermostat runs. The zero value is a device with none, or one whose timing is unknown.
type rhythm struct {
	// middle is that of one run, in hours from the start of the timeline. Pace is its cycles an hour, and swell how far its draw swings either way.
	middle, pace, swell float32
}

// rhythmFrom returns the rhythm that a unit would have if it were free from so many hours on, in step k.
func (u *Unit) rhythmFrom(k int, elapsed float32) rhythm {
	rest, run := u.Cycle(u.Drain[k])
	if run == 0 {
		return rhythm{}
	}
	// Its swing is from -Band to Band.
	wait := rest * (u.Band - u.Lack) / (2 * u.Band)
	if u.On && (!u.held || !u.Resumes) || u.held && !u.Idle() {
		wait = rest + run*(u.Lack+u.Band)/(2*u.Band)
	}
	return rhythm{middle: elapsed + wait + run/2, pace: 1 / (rest + run), swell: 2 * u.Full * min(rest, run) / (rest + run)}
}

// at returns about how far above its mean the device draws at a time.
func (r rhythm) at(elapsed float32) float32 {
	cycles := max(elapsed-r.middle, r.middle-elapsed) * r.pace
	part := cycles - float32(int(cycles))
	return r.swell * (1 - 4*min(part, 1-part))
}

// noteRhythm sets the rhythm of a unit that is free from so many hours on, in step k. After the last cut it adds that to the section's echo.
func (x *Section) noteRhythm(u *Unit, k int, elapsed float32) {
	u.rhythm, u.echoes = u.rhythmFrom(k, elapsed), !x.Steps[k].Ahead()
	for j := k; u.echoes && !x.Local && u.rhythm.pace > 0 && j < len(x.Steps) && x.Steps[j].Elapsed < elapsed+echoHours; j++ {
		x.echo[j] += u.rhythm.at(x.Steps[j].Elapsed + x.Steps[j].Hours/2)
	}
}

// fallsInStep reports whether a unit that left so many hours in, in step k, would come back together with too many others:
// so many that its neighbours draw a turn more than their mean, or that the section passes its ceiling.
func (x *Section) fallsInStep(s *Site, neighbours circle, u *Unit, k int, elapsed float32) bool {
	own := u.rhythmFrom(k, elapsed)
	if own.pace == 0 {
		return false
	}
	if !x.Local && !s.starved && x.echoesTooMuch(k, own.middle) {
		return true
	}
	var crowd float32
	for i := range neighbours {
		if r := &neighbours[i].rhythm; r.pace > 0 { // most are still held, and have none
			crowd += r.at(own.middle)
		}
	}
	return crowd > u.Full || x.runsIntoOthers(s, u, own, k, elapsed)
}

// echoesTooMuch reports whether freed homes take the section past its ceiling so many hours in, which is in step k or later.
func (x *Section) echoesTooMuch(k int, elapsed float32) bool {
	for k+1 < len(x.Steps) && x.Steps[k+1].Elapsed <= elapsed {
		k++
	}
	return x.echo[k] > max(0, x.Recovery[k]-x.Feeder.Baseline[k])
}

// runsIntoOthers reports whether such a unit would run, up to its next run, in a step whose room freed homes have mostly taken.
// The auction sees only the step in which it leaves. A starving site's homes wait for that once recovery is over, unless they are cold.
func (x *Section) runsIntoOthers(s *Site, u *Unit, own rhythm, k int, elapsed float32) bool {
	const freeShare = 0.6 // the rest is for the homes that are still held, and for errors
	step := &x.Steps[k]
	if !x.inStep(u, k) || s.starved && (step.Cut == nil || step.From <= step.Cut.Due+lastChance || u.Debt(k) >= 1) {
		return false
	}
	for ; k < len(x.Steps) && x.Steps[k].Elapsed <= own.middle; k++ {
		middle := x.Steps[k].Elapsed + x.Steps[k].Hours/2
		if middle > elapsed && own.at(middle) > 0 && x.echo[k] > freeShare*max(0, x.Recovery[k]-x.Feeder.Baseline[k]) {
			return true
		}
	}
	return false
}

// exits returns how many of a site's homes may leave in step k for lack of a turn. Those that leave together finish together, and
// hand their room to the next batch. First plans may have to last the night on a guess at each rhythm, so they go by the clock too.
func (x *Section) exits(s *Site, k int) int {
	if !x.wary(s, k) || s.starved {
		return len(s.Units)
	}
	return max(1, int(float32(s.felt)*x.Steps[k].Hours/measure.Hours(commitment.LeavingTime)))
}

// wary reports whether step k is in the recovery of first plans for houses that are little known, on a site that can take its time.
// It cannot if a peak is about to take its room, if cars must be full by morning, or if the cut was so short that its homes must soon leave.
func (x *Section) wary(s *Site, k int) bool {
	const steps = int(commitment.LeavingTime / constraint.FineStep)
	c := x.Steps[k].Cut
	return x.blindness(k) > 0 && x.Guessing() && c != nil && !c.Brief() && s.cars == 0 && slices.Min(s.Spare[k:min(k+steps, len(s.Spare))]) > s.MeanTurn()/2
}
