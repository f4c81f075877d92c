package forecast

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	dawn        = protocol.Minute(30_000_960) // a midnight, UTC
	heaterWatts = 4000
)

// street is one transformer's homes, with baseboard heaters and known physics.
type street struct {
	*Models
	now     protocol.Instant
	homes   []testHome
	outdoor float64
	// These can be changed between runs.
	other    float64 // watts that are not enrolled
	sensor   protocol.CentiC
	plan     *protocol.Plan
	silent   bool
	resting  bool // no heater runs, though none has a plan
	reading  func(load protocol.Watts) (protocol.Watts, bool)
	setpoint func(protocol.Minute) float64
	deadband float64
	flaw     func(home int, r *protocol.Report)
	cutting  func(protocol.Minute) bool // in its history
	random   *rand.Rand
	// free is the watts of heat that each home gets in a minute from the sun, or loses to a wind.
	free func(protocol.Minute) float64

	load  float64         // in the last minute
	notes []protocol.Note // for the next reports
}

type testHome struct {
	wattsPerC, wattHoursPerC float64
	// A heavy house has walls too.
	wallWattsPerC, wallWattHoursPerC, wall float64
	indoor, drawn                          float64
	on                                     bool
	sequence                               uint64
	startedAt                              protocol.Instant
}

func newStreet(homes int) *street {
	s := &street{Models: New(), now: dawn.Start(), outdoor: -8, other: 900 * float64(homes), sensor: 1, random: rand.New(rand.NewPCG(1, 2))}
	s.deadband, s.setpoint = 1, func(protocol.Minute) float64 { return 20 }
	s.reading = func(load protocol.Watts) (protocol.Watts, bool) {
		return load + protocol.Watts(s.random.IntN(200)-100), true
	}
	for range homes {
		s.homes = append(s.homes, testHome{
			wattsPerC: 50 + 40*s.random.Float64(), wattHoursPerC: 2000 + 2000*s.random.Float64(),
			indoor: 19.5 + s.random.Float64(), on: s.random.IntN(2) == 0,
		})
	}
	s.enrol(s.Models)
	return s
}

func (s *street) enrol(m *Models) {
	m.SetWeather(grid.Weather{Zone: "z", Points: []grid.Temperature{{At: dawn, Outdoor: -800}}})
	m.SetTransformer(grid.Transformer{ID: "T", Feeder: "F", WeatherZone: "z", Limit: protocol.Watts(4000 * len(s.homes))})
	for i := range s.homes {
		m.SetDevice(grid.Slot(i), "T", grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.Resistance, Rated: heaterWatts})
	}
}

// normal is a home's true mean draw. Its people add two degrees, which is not what the models suppose.
func (s *street) normal(h *testHome) float64 { return h.wattsPerC * (20 - s.outdoor - 2) }

func (s *street) held(grid.Slot) *protocol.Plan { return s.plan }

// step lets a home live for a minute, and returns its draw.
func (s *street) step(h *testHome, m protocol.Minute, held bool) float64 {
	h.on = !held && (h.indoor < s.setpoint(m)-s.deadband/2 || h.on && h.indoor < s.setpoint(m)+s.deadband/2)
	var watts float64
	if h.on {
		watts = heaterWatts
	}
	h.drawn += watts / 60
	toWall := h.wallWattsPerC * (h.indoor - h.wall)
	h.wall += toWall / 60 / max(h.wallWattHoursPerC, 1)
	if s.free != nil {
		h.indoor += s.free(m) / 60 / h.wattHoursPerC
	}
	h.indoor += (watts - toWall - h.wattsPerC*(h.indoor-s.outdoor-2)) / 60 / h.wattHoursPerC
	return watts
}

func (s *street) run(minutes int) {
	for range minutes {
		held := s.plan != nil && s.plan.Caps.At(s.now.Minute()) == 0
		s.now = s.now.Add(protocol.OneMinute)
		load := s.other
		for i := range s.homes {
			h := &s.homes[i]
			watts := s.step(h, s.now.Minute()-1, held || s.resting)
			load += watts
			h.sequence++
			report := protocol.Report{
				Sequence: h.sequence, At: s.now, Uptime: s.now.Sub(h.startedAt), Power: protocol.Watts(watts), Drawn: protocol.WattHours(h.drawn),
				Indoor: protocol.CentiC(math.Round(h.indoor*100/float64(s.sensor))) * s.sensor, Setpoint: protocol.CentiC(100 * s.setpoint(s.now.Minute())), Notes: s.notes,
			}
			if held {
				report.Mode = protocol.ModePlan
			}
			if s.flaw != nil {
				s.flaw(i, &report)
			}
			if !s.silent {
				s.Observe(grid.Slot(i), s.now, &report)
			}
		}
		s.load, s.notes = load, nil
		if watts, read := s.reading(protocol.Watts(load)); read {
			s.ObserveMeter(s.now, grid.MeterReading{Transformer: "T", End: s.now, Interval: protocol.OneMinute, Load: watts})
		}
		s.Tick(s.now, s.held)
	}
}

// history lives through the week before dawn.
func (s *street) history() *grid.History {
	const hours = 7 * 24
	h := &grid.History{Transformer: "T", Start: dawn - 60*hours, Interval: 60, Load: make([]protocol.Watts, hours)}
	for i := range s.homes {
		row := grid.DeviceHistory{Device: fmt.Sprint("D", i)}
		for hour := range hours {
			var watts, indoor float64
			for minute := range protocol.Minute(60) {
				m := h.Start + protocol.Minute(60*hour) + minute
				watts, indoor = watts+s.step(&s.homes[i], m, s.cutting != nil && s.cutting(m))/60, indoor+s.homes[i].indoor/60
			}
			row.Power, row.Indoor = append(row.Power, protocol.Watts(watts)), append(row.Indoor, protocol.CentiC(100*indoor))
			h.Load[hour] += protocol.Watts(watts + s.other/float64(len(s.homes)))
		}
		h.Devices = append(h.Devices, row)
	}
	return h
}

func (s *street) learn(h *grid.History) { s.LearnHistory(s.now, []grid.History{*h}, nil) }

// powerCut lets the homes cool unheard, and tell of it afterwards.
func (s *street) powerCut(minutes int) {
	from := s.now
	for range minutes {
		for i := range s.homes {
			s.step(&s.homes[i], s.now.Minute(), true)
		}
		s.now = s.now.Add(protocol.OneMinute)
		s.Tick(s.now, s.held)
	}
	s.notes = []protocol.Note{{Kind: protocol.NotePowerCut, At: from, Until: s.now.Minute() + 1}}
}

// handOver replaces the models with what they save.
func (s *street) handOver(t *testing.T) {
	saved := s.Save("F")
	s.Models = New()
	s.enrol(s.Models)
	if err := s.Restore(saved); err != nil {
		t.Fatal(err)
	}
}

func (s *street) view() *Transformer { return &s.Outlook("F", s.now).Transformers[0] }

// errors returns the root mean square of the relative errors in the homes' normal draws and capacities.
func (s *street) errors() (normal, capacity float64) {
	for i, heater := range s.view().Heaters {
		h, m := &s.homes[i], s.now.Minute()
		normal += math.Pow(float64(heater.Normal(m))/s.normal(h)-1, 2)
		capacity += math.Pow(float64(heater.Capacity(m))/h.wattHoursPerC-1, 2)
	}
	return math.Sqrt(normal / float64(len(s.homes))), math.Sqrt(capacity / float64(len(s.homes)))
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if !(math.Abs(got-want) <= tolerance) {
		t.Errorf("%s is %.3f, want %.3f within %v", what, got, want, tolerance)
	}
}
