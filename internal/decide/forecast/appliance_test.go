package forecast

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

const (
	tankWatts, tankHolds = 4500, 10_000
	carWatts             = 7200
)

// load is a tank or a charger, in a world with or without a plan.
type load struct {
	lack, drawn, watts float64
	on                 bool
}

// mews is one transformer's homes, each with a tank in an even slot and a charger in the next. Each has a twin that no plan holds.
type mews struct {
	*Models
	now         protocol.Minute
	real, twins []load
	since       []protocol.Minute
	random      *rand.Rand
	plan        *protocol.Plan
	silent      bool
	flaw        func(*protocol.Report)
	// baseline and twinDrew sum watt-hours by kind.
	baseline, twinDrew [2]float64
}

// newMews returns homes that have been imported with a week's history. It is midnight.
func newMews(homes int) *mews {
	m, history := unimportedMews(homes)
	m.LearnHistory(m.now.Start(), []grid.History{history}, nil)
	return m
}

func unimportedMews(homes int) (*mews, grid.History) {
	const days = 7
	m := &mews{Models: New(), now: dawn - days*protocol.Horizon, random: rand.New(rand.NewPCG(3, 4))}
	m.real, m.twins, m.since = make([]load, 2*homes), make([]load, 2*homes), make([]protocol.Minute, 2*homes)
	m.enrol(m.Models)
	history := grid.History{Transformer: "T", Start: m.now, Interval: 60}
	for i := range m.real {
		history.Devices = append(history.Devices, grid.DeviceHistory{Device: fmt.Sprint("D", i)})
	}
	for range days * 24 {
		before := append([]load(nil), m.real...)
		for range 60 {
			m.live()
		}
		for i := range m.real {
			history.Devices[i].Power = append(history.Devices[i].Power, protocol.Watts(m.real[i].drawn-before[i].drawn))
		}
	}
	return m, history
}

func (m *mews) enrol(models *Models) {
	models.SetTransformer(grid.Transformer{ID: "T", Feeder: "F", WeatherZone: "z", Limit: 10_000_000})
	for i := range m.real {
		row := grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i/2), Kind: grid.CarCharger, Rated: carWatts}
		if i%2 == 0 {
			row.Kind, row.Rated, row.Capacity = grid.WaterHeater, tankWatts, tankHolds
		}
		models.SetDevice(grid.Slot(i), "T", row)
	}
}

func (m *mews) held() bool { return m.plan != nil && m.plan.Caps.At(m.now) == 0 }

// live lets a minute pass. Showers come mostly in the evening, and cars on 70% of days, from 15:00 to 21:00.
func (m *mews) live() {
	clock := float64((m.now - dawn + 7*protocol.Horizon) % protocol.Horizon)
	for i := range m.real {
		var wanted float64
		switch left := 6*60/0.7 - (clock - 15*60); {
		case i%2 == 0 && m.random.Float64() < 0.001+0.004*math.Floor(clock/(16*60)):
			wanted = 2000
		case i%2 == 1 && clock == 6*60:
			m.since[i] = 0
		case i%2 == 1 && m.since[i] == 0 && clock >= 15*60 && clock < 21*60 && m.random.Float64() < 1/left:
			wanted, m.since[i] = 6000+24_000*m.random.Float64(), m.now
		}
		for _, l := range []*load{&m.real[i], &m.twins[i]} {
			watts := float64(carWatts)
			if l.lack += wanted; i%2 == 0 {
				watts, l.lack = tankWatts, min(l.lack+1, tankHolds)
			}
			l.on, l.watts = l.lack > 0 && (l.on || l.lack >= 800), 0
			if l.on && (l == &m.twins[i] || !m.held()) {
				l.watts = min(watts, 60*l.lack)
			}
			l.lack, l.drawn = l.lack-l.watts/60, l.drawn+l.watts/60
			l.on = l.on && l.lack > 1e-6
		}
	}
	m.now++
}

func (m *mews) runUntil(hour float64) {
	for m.now < dawn+protocol.Minute(60*hour) {
		held := m.held()
		m.live()
		for i, l := range m.real {
			r := protocol.Report{Sequence: uint64(m.now), At: m.now.Start(), Power: protocol.Watts(l.watts), Drawn: protocol.WattHours(l.drawn)}
			switch {
			case i%2 == 0:
				r.Stored = protocol.WattHours(tankHolds - l.lack)
			case m.since[i] != 0 && l.lack < 1:
				r.Car = protocol.Car{State: protocol.CarFull, Since: m.since[i]}
			case m.since[i] != 0:
				r.Car = protocol.Car{State: protocol.CarWants, Since: m.since[i], Needs: protocol.WattHours(l.lack), Due: dawn + 30*60, Least: 1400, Most: carWatts}
			}
			if held {
				r.Mode = protocol.ModePlan
			}
			if m.flaw != nil {
				m.flaw(&r)
			}
			if !m.silent {
				m.Observe(grid.Slot(i), m.now.Start(), &r)
			}
		}
		m.Tick(m.now.Start(), func(grid.Slot) *protocol.Plan { return m.plan })
		m.Samples("F", func(s *Sample) {
			if held {
				m.baseline[s.Slot%2] += float64(s.Normal) / 60
				m.twinDrew[s.Slot%2] += m.twins[s.Slot].watts / 60
			}
		})
	}
}

func (m *mews) cut() {
	m.runUntil(17)
	m.plan = &protocol.Plan{Version: 1, Caps: protocol.Schedule{}.Then(m.now, 0).Then(m.now+180, protocol.Free)}
}

func (m *mews) appliances() []Appliance {
	return m.Outlook("F", m.now.Start()).Transformers[0].Appliances
}

func expectNear(t *testing.T, what string, got, want, share float64) {
	t.Helper()
	if math.Abs(got-want) > share*want {
		t.Errorf("%s is %.0f, and should be within %.0f%% of %.0f", what, got, 100*share, want)
	}
}

func TestAWeeksHistoryForetellsAnEveningOfTanksAndCars(t *testing.T) {
	short.Skip(t)
	m := newMews(400)
	m.runUntil(17)
	var foretold [2]float64
	for _, a := range m.appliances() {
		foretold[a.Slot%2] += 3 * float64(a.Mean(m.now, m.now+180))
	}
	m.cut()
	m.runUntil(20)
	expectNear(t, "the forecast for tanks", foretold[0], m.twinDrew[0], 0.12)
	expectNear(t, "the forecast for cars", foretold[1], m.twinDrew[1], 0.12)
}

func TestAnApplianceWithNoHistoryOfItsOwnIsForecastOnce(t *testing.T) {
	const homes, otherPerHome = 40, 1000
	// forecastPct is the coming day's load against the meter's mean, if the history has only so many homes' devices.
	forecastPct := func(recorded int) int {
		m, history := unimportedMews(homes)
		var metered, forecast int
		for hour := range history.Devices[0].Power {
			load := protocol.Watts(homes * otherPerHome)
			for _, d := range history.Devices {
				load += d.Power[hour]
			}
			history.Load, metered = append(history.Load, load), metered+int(load)
		}
		history.Devices = history.Devices[:2*recorded]
		m.LearnHistory(m.now.Start(), []grid.History{history}, nil)
		day := m.Outlook("F", m.now.Start()).Load[:protocol.Horizon/BlockMinutes]
		for _, watts := range day {
			forecast += int(watts)
		}
		return 100 * (forecast / len(day)) / (metered / len(history.Load))
	}
	for _, recorded := range []int{homes, homes / 2, homes / 4, 0} {
		if pct := forecastPct(recorded); pct < 90 || pct > 110 {
			t.Errorf("with %d homes' histories, the forecast is %d%% of the meter's mean", recorded, pct)
		} else {
			t.Logf("with %d homes' histories, %d%%", recorded, pct)
		}
	}
}

func TestTheMarginCoversAppliancesThatAreNewerThanTheHistory(t *testing.T) {
	const homes, other = 40, 40_000
	m, history := unimportedMews(homes)
	history.Devices = history.Devices[:homes]
	for hour := range history.Devices[0].Power {
		load := protocol.Watts(other)
		for _, d := range history.Devices {
			load += d.Power[hour]
		}
		history.Load = append(history.Load, load)
	}
	m.LearnHistory(m.now.Start(), []grid.History{history}, nil)
	view := &m.Outlook("F", m.now.Start()).Transformers[0]
	for block, watts := range view.Other {
		if allowed := watts + 3*view.Error[block]; allowed < other {
			t.Errorf("block %d allows %d W for %d", block, allowed, other)
		}
	}
}

func TestACarComesOnceADayAndIsDueWithItsNeighbours(t *testing.T) {
	m := newMews(60)
	m.runUntil(19)
	for _, a := range m.appliances() {
		later := a.Mean(dawn+20*60, dawn+21*60)
		switch {
		case a.Slot%2 == 0:
		case a.Due != dawn+30*60:
			t.Errorf("car %d is due %d minutes after midnight", a.Slot, a.Due-dawn)
		case m.since[a.Slot] == 0 && later < 500, m.since[a.Slot] != 0 && m.real[a.Slot].lack < 1 && later > 100:
			t.Errorf("car %d came in minute %d, and is expected to draw %d W at 20:30", a.Slot, m.since[a.Slot], later)
		}
	}
}

func TestTheBaselineOfAHeldApplianceIsWhatItsTwinDraws(t *testing.T) {
	short.Skip(t)
	for name, c := range map[string]struct {
		upset  func(*mews)
		within float64
	}{
		"in touch": {func(*mews) {}, 0.04},
		"silent for an hour": {func(m *mews) {
			m.silent = true
			m.runUntil(19)
			m.silent = false
		}, 0.1},
		"with a new owner": {func(m *mews) {
			next := New()
			m.enrol(next)
			if err := next.Restore(m.Save("F")); err != nil {
				t.Fatal(err)
			}
			m.Models = next
		}, 0.04},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMews(100)
			m.cut()
			m.runUntil(18)
			c.upset(m)
			m.runUntil(20)
			var behind, withheld [2]float64
			for _, a := range m.appliances() {
				behind[a.Slot%2] += float64(a.Behind)
				withheld[a.Slot%2] += m.real[a.Slot].lack - m.twins[a.Slot].lack
			}
			for kind, name := range []string{"tanks", "cars"} {
				expectNear(t, "the baseline of "+name, m.baseline[kind], m.twinDrew[kind], c.within)
				expectNear(t, "what is owed to "+name, behind[kind], withheld[kind], c.within)
			}
		})
	}
}

func TestACarThatDoesNotTellItsChargeIsNotOverpaid(t *testing.T) {
	m := newMews(100)
	m.flaw = func(r *protocol.Report) {
		if r.Car.State == protocol.CarWants {
			r.Car.Needs, r.Car.Guessed = 40_000, true
		}
	}
	m.cut()
	m.runUntil(20)
	if share := m.baseline[1] / m.twinDrew[1]; share > 1 || share < 0.8 {
		t.Errorf("their baseline is %.2f of what their twins drew", share)
	}
}

func TestACarThatSleepsOrWaitsForItsTimerIsNotCountedOn(t *testing.T) {
	for name, flaw := range map[string]func(*protocol.Report){
		"sleeps": func(r *protocol.Report) { r.Car.State = protocol.CarAsleep },
		"timer":  func(r *protocol.Report) { r.Car.State, r.Power, r.Drawn = protocol.CarWants, 0, 0 },
	} {
		m := newMews(10)
		m.flaw = func(r *protocol.Report) {
			if r.Car.State != protocol.CarAway {
				flaw(r)
			}
		}
		m.runUntil(22)
		for _, a := range m.appliances() {
			if came := m.since[a.Slot] != 0; a.Disobeys != came {
				t.Errorf("%s: device %d came: %t, and is doubted: %t", name, a.Slot, came, a.Disobeys)
			}
		}
	}
}

// waitingCars are plugged in during a cut, and draw nothing whatever their plans allow.
func waitingCars(m *mews) {
	m.flaw = func(r *protocol.Report) {
		if r.Power, r.Drawn, r.Car = 0, 0, (protocol.Car{}); m.now > dawn+17*60+10 {
			r.Car = protocol.Car{State: protocol.CarWants, Since: dawn + 17*60 + 10, Needs: 20_000, Most: carWatts}
		}
	}
	m.cut()
}

func TestACarWhoseHistoryShowsATimerHasNoBaselineBeforeThat(t *testing.T) {
	for timer, want := range map[int]float64{23: 0, 19: carWatts, 17: 20_000} {
		m, history := unimportedMews(1)
		for hour := range history.Devices[1].Power {
			if history.Devices[1].Power[hour] = 0; (hour+24-timer)%24 < 3 {
				history.Devices[1].Power[hour] = carWatts
			}
		}
		m.LearnHistory(m.now.Start(), []grid.History{history}, nil)
		waitingCars(m)
		m.runUntil(20)
		expectNear(t, fmt.Sprint("the baseline of a car that always starts at ", timer), m.baseline[1], want, 0.03)
	}
}

func TestACarThatLeavesItsTurnUnusedIsFoundToHaveWaitedSinceItCame(t *testing.T) {
	m, _ := unimportedMews(1)
	waitingCars(m)
	for _, step := range []struct {
		hour float64
		want protocol.Minute
	}{{20, 0}, {20.5, dawn + 17*60 + 10}} {
		m.runUntil(step.hour)
		m.Sample(1, func(s *Sample) {
			if s.TimedSince != step.want {
				t.Errorf("at hour %g it has waited since %d, want %d", step.hour, s.TimedSince, step.want)
			}
		})
	}
}

func TestACarThatSlowedAsItFilledIsExpectedAtFullPowerNextTime(t *testing.T) {
	var evenings [2]float64
	for i := range evenings {
		m := newMews(30)
		m.flaw = func(r *protocol.Report) {
			if i == 1 && r.Car.State == protocol.CarWants {
				r.Car.Most = min(carWatts, max(1500, 7*protocol.Watts(r.Car.Needs)))
			}
		}
		m.runUntil(36)
		for _, a := range m.appliances() {
			if evenings[i] += float64(a.Mean(dawn+42*60, dawn+45*60)); a.Slot%2 == 1 && a.Most != carWatts {
				t.Errorf("car %d is to draw %d W at most", a.Slot, a.Most)
			}
		}
	}
	expectNear(t, "the next evening's load", evenings[1], evenings[0], 0.02)
}
