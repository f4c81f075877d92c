package intake

import "slices"

const (
	// A multiplier is judged on about multiplierSteps, which is three days, and on no fewer than fewestMultiplierSteps.
	multiplierSteps, fewestMultiplierSteps = 3 * 24 * 60 / stepMinutes, 60
	// Over longer intervals than this, appliances and the sun move with the heaters.
	longestInterval = 15
	// The gain must be wrong by multiplierSigmas standard errors more than any sound meter's is.
	multiplierSigmas = 3
	// Sound meters differ by mostApart from their neighbours. With few heaters it is more, since each may misjudge its own watts.
	mostApart, apartWithOne = 0.25, 1.1
	// Late reports and homes that are mapped to the wrong transformer only ever lower a gain, so a low one is allowed this share more.
	usualGain = 0.9
	// Devices that overstate their watts do not take a sound meter's gain below leastSoundGain.
	leastSoundGain = 0.75
	// No step counts while more than this share of the devices take turns.
	mostProtected = 0.25
	// repairOdds are the log odds at which a meter is taken to have been put right.
	repairOdds = 7
)

// Gains is the range of the gain that sound meters have, on average, behind one kind of devices.
type Gains struct{ Least, Most float32 }

// SoundGains takes the lasting gains of a feeder's meters, and sorts them. Devices that misjudge their watts move them all alike.
func SoundGains(gains []float32) Gains {
	const fewest, least, most, mostAlone = 5, leastSoundGain, 1.5, 1.25
	if slices.Sort(gains); len(gains) >= fewest {
		if middle := gains[len(gains)/2]; middle >= least && middle <= most {
			return Gains{min(middle, 1), max(middle, usualGain)}
		}
	}
	return Gains{least, mostAlone}
}

// multiplier follows a meter's gain over days. One that has always been wrongly scaled has an ordinary level, and only this shows it.
type multiplier struct {
	lasting gain `wire:"1"`
	// since is the gain from when it last looked wrong, while it is taken to be.
	since gain `wire:"2"`
	wrong bool `wire:"3"`
}

func (p *multiplier) add(heaters, meter float32, r *Reading) {
	p.lasting.add(heaters, meter, 1-1.0/multiplierSteps)
	value, doubt := p.lasting.fit()
	if p.wrong {
		// The repair itself makes a step that fits neither gain.
		if min(abs(meter-heaters), abs(meter-value*heaters)) < kW(r.Rating)*suddenFallShare {
			p.since.add(heaters, meter, 1)
		}
		if odds := p.since.favours(value); odds < -repairOdds {
			*p = multiplier{lasting: p.since}
			return
		} else if odds > 1 {
			p.since = gain{}
		}
		doubt = 0
	}
	if r.Gains == (Gains{}) || p.lasting.steps < fewestMultiplierSteps && !p.wrong {
		return
	}
	apart, chance := 1+max(mostApart, apartWithOne/sqrt(float32(max(r.Heaters, 1)))), multiplierSigmas*doubt
	// One that hardly moves with its heaters is another transformer's, which the fingerprint finds.
	p.wrong = value-chance > r.Gains.Most*apart || value+chance < usualGain*r.Gains.Least/apart && value > chance
}

// LastingGain returns the watts that the meter has moved over days for each that its heaters switched, if that is known.
func (m *Meter) LastingGain() (float32, bool) {
	const mostDoubt = 0.15
	value, doubt := m.multiplier.lasting.fit()
	return value, doubt < mostDoubt
}

// AlwaysLow reports whether the meter is doubted for having read low for as long as it has been followed.
func (m *Meter) AlwaysLow() bool {
	value, _ := m.LastingGain()
	return m.multiplier.wrong && value < 1
}

// followMultiplier leaves out the steps of a meter that is known to have gone wrong in some other way, or to have been sound before.
func (m *Meter) followMultiplier(heaters, meter float32, r *Reading) {
	switch p := &m.multiplier; {
	case !p.wrong && m.Faulty() && (m.Finding.Reason != MeterWrongScale || r.OwnPast):
		*p = multiplier{}
	case r.Devices.Protected > mostProtected: // their steps are mostly late reports, which would pass for a low gain
	case r.Minutes <= longestInterval && !m.pickingUp(r.Until):
		p.add(heaters, meter, r)
	}
}

func (m *Meter) explainMultiplier() Finding {
	if value, _ := m.LastingGain(); m.multiplier.wrong {
		return Finding{Reason: MeterWrongScale, Seen: value}
	}
	return Finding{}
}
