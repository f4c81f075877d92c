package intake

import "northmere.example/rebound/protocol"

func (m *Meter) judge(now protocol.Minute, r *Reading, spike Finding) {
	f := m.explainLevel(now, r)
	if f.Reason == Sound {
		f = m.explainFingerprint(r)
	}
	if f.Reason == Sound {
		f = m.explainMultiplier()
	}
	switch unproven := m.Odd() && !m.cleared; {
	case f.Reason != Sound:
		m.Judge(now, f, meterPatience)
	case spike.Reason != Sound:
		m.Suspect(now, spike)
	case m.Faulty() && unproven:
		m.foundAt = now // it has yet to behave
	case m.Finding.Reason == MeterSpike && now-m.foundAt < 2*spikeMinutes: // another may follow
	case unproven && m.unusual(now, r):
		m.Suspect(now, Finding{MeterUnusual, kW(m.load), kW(m.load - m.excess)})
	case m.Finding.Reason == MeterSilent && now-r.Until <= protocol.Minute(r.Minutes)+LateMinutes:
		m.Source = Source{}
	default:
		m.Judge(now, Finding{}, meterPatience)
	}
}

// unusual reports whether an odd level has lasted, and is beyond what appliances do. The sun does not set in with a leap and stay.
func (m *Meter) unusual(now protocol.Minute, r *Reading) bool {
	_, spread := r.surprise()
	far := abs(m.excess) > unusualSpreads*spread && m.unrest > unusualSpreads*unusualSpreads || m.Finding.Reason == MeterUnusual
	return far && (m.excess > 0 || m.sudden) && r.OwnPast && r.Until-m.oddSince >= unusualMinutes && !m.pickingUp(now)
}

// LateMinutes is how long after it was due a reading is missed.
const LateMinutes = 20

// explainLevel asks whether an odd level is the usual one, multiplied by a wrong gain.
func (m *Meter) explainLevel(now protocol.Minute, r *Reading) Finding {
	if !m.Odd() {
		return Finding{}
	}
	expected := m.load - m.excess
	if !r.OwnPast {
		expected = r.Devices.Likely + r.Usual
	}
	scale := m.load / max(expected, r.Rating/10)
	value, doubt := m.whileOdd.estimate()
	odds := m.whileOdd.favours(scale)
	m.cleared = abs(value-1) < max(3*doubt, 0.4) && (odds < -clearOdds || m.cleared && odds < -1)
	least := float32(leastWrongScale)
	if m.pickingUp(now) {
		least = leastWrongInPickup
	}
	switch {
	case m.sudden && !m.cleared && abs(scale+1) < 0.25 && r.Until-m.oddSince >= spikeMinutes: // no cloud leaves the exact mirror of a load
		return Finding{MeterReversed, kW(r.Load), kW(expected)}
	case m.counts(r.Load) && (odds >= blameOdds || m.sudden && m.rises >= 2*risesOfATotal):
		return Finding{Reason: MeterRunningTotal, Seen: kW(r.Load)}
	case odds < blameOdds || !m.sudden && m.whileOdd.steps < 2*fewestSteps: // a level that crept up may be appliances, and a few steps a fluke
		return Finding{}
	case scale < 0 && value < -0.3:
		return Finding{MeterReversed, kW(r.Load), kW(expected)}
	case scale > 0 && abs(value-scale) < max(3*doubt, scale/2) && abs(scale-1) > least:
		return Finding{Reason: MeterWrongScale, Seen: scale}
	}
	return Finding{}
}

// explainFingerprint finds a meter that does not follow its devices, whatever its level.
func (m *Meter) explainFingerprint(r *Reading) Finding {
	switch value, _ := m.recent.estimate(); {
	case !m.fingerprint.lost:
		return Finding{}
	case m.counts(r.Load):
		return Finding{Reason: MeterRunningTotal, Seen: kW(r.Load)}
	case value < -0.5 && r.Load < 0:
		return Finding{MeterReversed, kW(r.Load), kW(r.Devices.Likely + r.Usual)}
	}
	return Finding{Reason: MeterUnrelated}
}
