package forecast

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const halfStreet = 10

// halves changes the enrolment of half of a street's homes.
type halves struct{ *street }

func (s halves) put(first int, transformer string) {
	s.SetTransformer(grid.Transformer{ID: transformer, Feeder: "F", WeatherZone: "z", Limit: 80_000})
	for i := range halfStreet {
		s.SetDevice(grid.Slot(first+i), transformer, grid.Device{ID: fmt.Sprint("D", first+i), Home: fmt.Sprint("H", i), Kind: grid.Resistance, Rated: heaterWatts})
	}
}

func (s halves) remove(retired protocol.Minute) {
	for i := range halfStreet {
		s.NoteRetired(grid.Slot(i), fmt.Sprint("H", i), retired)
		s.RemoveDevice(grid.Slot(i))
	}
}

// takeOver starts a new owner from a save. Its fleet is the whole street, but for what change does to the first half.
func (s halves) takeOver(t *testing.T, saved []byte, change func()) {
	s.Models = New()
	s.enrol(s.Models)
	change()
	if err := s.Restore(saved); err != nil {
		t.Fatal(err)
	}
}

// tomorrow returns the other load that is foreseen, and that which the kept hours would teach.
func (s halves) tomorrow() (foreseen, kept float64) {
	var other mean
	for _, h := range s.transformers["T"].kept.hours {
		if watts, known := h.other(); known {
			other.add(watts, unlimited)
		}
	}
	return float64(s.view().Other[BlockCount-1]), float64(other.value)
}

func TestAHeaterThatIsEnrolledAgainIsNoLongerOtherLoad(t *testing.T) {
	for name, c := range map[string]struct {
		change   func(*testing.T, halves, protocol.Minute)
		stayHigh bool
	}{
		"it returns": {change: func(_ *testing.T, s halves, now protocol.Minute) { s.remove(now); s.run(2); s.put(0, "T") }},
		"it returns three times": {change: func(_ *testing.T, s halves, now protocol.Minute) {
			for range 3 {
				s.remove(now)
				s.put(0, "T")
			}
		}},
		"a move is undone": {change: func(_ *testing.T, s halves, _ protocol.Minute) { s.put(0, "U"); s.put(0, "T") }},
		"it is replaced":   {change: func(_ *testing.T, s halves, now protocol.Minute) { s.remove(now); s.put(20, "T") }},
		"it is replaced while it holds a plan": {change: func(_ *testing.T, s halves, now protocol.Minute) {
			s.put(20, "T")
			s.run(10)
			s.remove(now)
		}},
		"it returns after the last save": {change: func(t *testing.T, s halves, now protocol.Minute) {
			s.remove(now)
			s.takeOver(t, s.Save("F"), func() {})
		}},
		"it returns to a new owner": {change: func(t *testing.T, s halves, now protocol.Minute) {
			s.takeOver(t, s.Save("F"), func() { s.remove(now) })
			s.put(0, "T")
		}},
		"it returned before the last save": {change: func(t *testing.T, s halves, now protocol.Minute) {
			s.remove(now)
			s.put(0, "T")
			s.handOver(t)
		}},
		"it is replaced after the last save": {change: func(t *testing.T, s halves, now protocol.Minute) {
			s.takeOver(t, s.Save("F"), func() { s.remove(now + 10); s.put(20, "T") })
		}},
		"another heater comes later": {stayHigh: true, change: func(_ *testing.T, s halves, now protocol.Minute) {
			s.remove(now)
			s.run(sameImport + 1)
			s.put(20, "T")
		}},
		"another heater came earlier": {stayHigh: true, change: func(_ *testing.T, s halves, now protocol.Minute) {
			s.put(20, "T")
			s.remove(now + sameImport + 1)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := halves{settledStreet()}
			s.reading = func(protocol.Watts) (protocol.Watts, bool) { return 0, false } // so only the change moves the forecast
			want, wantKept := s.tomorrow()
			for i := 0; c.stayHigh && i < halfStreet; i++ {
				want, wantKept = want+float64(s.devices[i].normal), wantKept+float64(s.devices[i].normal)
			}
			c.change(t, s, s.now.Minute())
			foreseen, kept := s.tomorrow()
			near(t, "tomorrow's other load", foreseen, want, 500)
			near(t, "the kept other load", kept, wantKept, 300)
		})
	}
}

func TestAReturnTakesNothingFromWhatWasLearnedMeanwhile(t *testing.T) {
	for _, hours := range []int{1, 6, 30, 100} {
		s := halves{settledStreet()}
		s.remove(s.now.Minute())
		for i := range halfStreet {
			s.homes[i].wattsPerC, s.homes[i].indoor = 0, 25 // so its heater stays off
		}
		s.run(60 * hours)
		s.put(0, "T")
		for block, other := range s.view().Other {
			if float64(other) < s.other-500 {
				t.Fatalf("after %d hours, block %d has %d W of other load, and %.0f W are drawn", hours, block, other, s.other)
			}
		}
	}
}

func TestAReturnTakesNothingFromAHistoryThatCameMeanwhile(t *testing.T) {
	s := halves{newStreet(20)}
	h := s.history()
	s.learn(h)
	s.run(1)
	s.remove(s.now.Minute())
	kept := &s.transformers["T"].kept
	raised := slices.Clone(kept.hours)
	h.Devices = h.Devices[halfStreet:]
	s.learn(h)
	summed, rewritten := slices.Clone(kept.hours), 0
	s.put(0, "T")
	for i, hour := range kept.hours {
		if summed[i].draw != raised[i].draw {
			if rewritten++; hour != summed[i] {
				t.Fatalf("hour %d was %+v, and is %+v", i, summed[i], hour)
			}
		}
	}
	if rewritten < weekHours/2 {
		t.Errorf("the history changed only %d hours", rewritten)
	}
}

func TestAHomeThatSoonReturnsIsStillKnown(t *testing.T) {
	s := halves{settledStreet()}
	want, _ := s.errors()
	s.remove(s.now.Minute())
	s.takeOver(t, s.Save("F"), func() { s.remove(s.now.Minute()) })
	s.put(0, "T")
	for i, slot := range s.transformers["T"].slots {
		near(t, "a home's normal draw, over the truth,", float64(s.view().Heaters[i].Normal(s.now.Minute()))/s.normal(&s.homes[slot]), 1, 4*want)
	}
}
