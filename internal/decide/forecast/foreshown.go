package forecast

import "northmere.example/rebound/protocol"

// steps is how a transformer's meter has lately moved beyond what its heaters reported, by minute.
type steps [longestLag + 5]meterStep

type meterStep struct {
	minute   protocol.Minute
	watts    float32
	measured bool
	// started and stopped say that some heater reported so.
	started, stopped bool
}

func (s *steps) at(m protocol.Minute) meterStep {
	if step := s[int(m)%len(s)]; step.minute == m {
		return step
	}
	return meterStep{minute: m}
}

func (s *steps) report(m protocol.Minute, change float32) {
	step := s.at(m)
	step.started, step.stopped = step.started || change >= leastSwitch, step.stopped || change <= -leastSwitch
	s[int(m)%len(s)] = step
}

func (s *steps) measure(m protocol.Minute, watts float32) {
	step := s.at(m)
	step.watts, step.measured = watts, true
	s[int(m)%len(s)] = step
}

// shows reports whether the meter made some change in a minute, and whether that can be told.
// A reported switch the other way hides it, since one that was not made would look the same.
func (s *steps) shows(m protocol.Minute, change float32) (shown, told bool) {
	for near := m - 1; near <= m+1; near++ {
		if step := s.at(near); change > 0 && step.stopped || change < 0 && step.started {
			return false, false
		}
	}
	fits := func(m protocol.Minute) bool {
		off := s.at(m).watts/change - 1
		return max(off, -off) < sameSwitch
	}
	return fits(m) && !fits(m-1), s.at(m).measured // a step spans two minutes, so it may show twice
}

// foreshown is what meters did in the minutes before switches that they then missed.
type foreshown struct {
	// net is, for each lag, the steps like the switch less those the other way. Other load makes as many of each.
	net [longestLag - shortestLag + 1]float32 `wire:"1"`
	// found counts the steps either way, and looks the times that one could have been found.
	found float32 `wire:"2"`
	looks float32 `wire:"3"`
}

func (f *foreshown) lookBack(s *steps, m protocol.Minute, change float32) {
	for i := range f.net {
		for _, way := range [...]float32{1, -1} {
			shown, told := s.shows(m-shortestLag-protocol.Minute(i), way*change)
			if told {
				f.looks++
			}
			if shown {
				f.net[i], f.found = f.net[i]+way, f.found+1
			}
		}
	}
}

func (f *foreshown) fade(keep float32) {
	for i := range f.net {
		f.net[i] *= keep
	}
	f.found, f.looks = keep*f.found, keep*f.looks
}

// share returns that of the missed switches which had been made earlier, going by the range of lags that is furthest beyond chance.
func (f *foreshown) share() float32 {
	const sigmas, unblurred = 2, 0.5 // other load blurs up to half of the steps
	lags := float32(len(f.net))
	var best, shown float32
	for from := range f.net {
		var sum float32
		for n, net := range f.net[from:] {
			sum += net
			if beyond := sum - sigmas*sqrt(1+f.found*float32(n+1)/lags); beyond > best {
				best, shown = beyond, sum
			}
		}
	}
	switches := max(f.looks/(2*lags), 1)
	return min(shown/switches/unblurred, 1)
}
