package owner_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// witnessed is a feeder of 60 homes, a third of which misreport, beside a twin that has no event.
type witnessed struct {
	*rig
	twin               *rig
	streetMeters, bill bool
	start, end         protocol.Minute
	noise              *rand.Rand
	// ignoring homes draw as their twins do, and gas ones nothing. Both are of the odd homes.
	ignoring, gas bool
	// misplaced puts the first two of them behind another transformer than the fleet has.
	misplaced bool
	// For each home: its household's watts, its true total, its meter's watt-minutes, and the kWh that it has given.
	household, total, metered, gave []float64
	readings                        []grid.HouseReadings
}

func isOdd(home int) bool { return home%3 == 0 }

func newWitnessed(t *testing.T, seed uint64) *witnessed {
	oneFeeder := func(fleet *grid.Fleet) {
		for i := range fleet.Transformers {
			fleet.Transformers[i].Feeder = "elm"
		}
	}
	w := &witnessed{rig: newSilentRig(t, 3, 20, oneFeeder), twin: newSilentRig(t, 3, 20, oneFeeder), noise: rand.New(rand.NewPCG(seed, 7))}
	for i, h := range w.homes {
		h.indoor = 20.5 + w.noise.Float64()
		w.twin.homes[i].indoor = h.indoor
		w.readings = append(w.readings, grid.HouseReadings{Meter: "m" + h.id, Home: h.id, Transformer: fmt.Sprint("t", i/20), Start: w.minute(0), Interval: 15})
	}
	n := len(w.homes)
	w.household, w.total, w.metered, w.gave = make([]float64, n), make([]float64, n), make([]float64, n), make([]float64, n)
	w.start = w.minute(4 * 60)
	w.end = w.start + 120
	return w
}

// play lets minutes pass, and sends what meters there are. Each household has a kettle or an oven on now and then.
func (w *witnessed) play(minutes protocol.Minute) {
	for range minutes {
		var loads [3]float64
		before := make([]float64, len(w.homes))
		for i, h := range w.twin.homes {
			before[i] = h.drawn
			for step := range protocol.OneMinute / tick {
				h.live(w.timer() + (step+1)*tick)
			}
		}
		w.run(1)
		for i, h := range w.homes {
			total, would := h.drawn, w.twin.homes[i].drawn-before[i]
			if isOdd(i) && w.ignoring {
				total = w.twin.homes[i].drawn
			} else if isOdd(i) && w.gas {
				total, would = 0, 0
			}
			if m := w.minute(-1); m >= w.start && m < w.end {
				w.gave[i] += (would - (total - w.total[i])) / 1000
			}
			if w.noise.IntN(120) == 0 {
				w.household[i] = 500 + 2000*w.noise.Float64()
			} else if w.noise.IntN(15) == 0 {
				w.household[i] = 0
			}
			watts := 60*(total-w.total[i]) + 400 + 5*float64(i) + w.household[i] + 60*w.noise.Float64()
			street := i / 20
			if w.misplaced && isOdd(i) && i < 6 {
				street = 2
			}
			w.total[i], w.metered[i], loads[street] = total, w.metered[i]+watts, loads[street]+watts
			if w.minute(0)%15 == 0 {
				w.readings[i].Load, w.metered[i] = append(w.readings[i].Load, protocol.Watts(w.metered[i]/15)), 0
			}
		}
		w.sendMeters(loads)
	}
}

func (w *witnessed) sendMeters(loads [3]float64) {
	if w.streetMeters {
		var readings []grid.MeterReading
		for i, load := range loads {
			readings = append(readings, grid.MeterReading{Transformer: fmt.Sprint("t", i), End: w.now, Interval: protocol.OneMinute, Load: protocol.Watts(load)})
		}
		w.send(owner.Request{Readings: readings})
	}
	if w.bill && w.minute(0)%180 == 0 {
		w.ask(owner.Request{Houses: grid.Streets(w.readings)})
		for i := range w.readings {
			w.readings[i].Start, w.readings[i].Load = w.minute(0), nil
		}
	}
}

// settled plays the event until its rows are final, with a failover in the cut.
func (w *witnessed) settled() []schema.Settlement {
	w.play(w.start - 10 - w.minute(0))
	w.admit(1, 10, 120, 1500)
	w.play(70)
	w.failOver()
	w.play(60 + 12*60 + 10)
	book, err := owner.OpenArchive(w.follower.Select(1, "", ""), w.record.scan)
	if err != nil {
		w.Fatal(err)
	}
	rows, _ := book.Settlements(1, nil)
	report, _ := book.Reduction(1, schema.ReductionQuery{}, nil)
	var sum float64
	for _, row := range rows {
		sum += row.BaselineKWh - row.ActualKWh
	}
	if len(rows) == len(w.homes) && math.Abs(sum-report.CutKWh) > 0.01*sum {
		w.Errorf("the rows measure %.1f kWh, and the report %.1f", sum, report.CutKWh)
	}
	return rows
}

func (w *witnessed) eachOdd(flaw func(home int) func(*protocol.Report)) {
	for i, h := range w.homes {
		if isOdd(i) {
			h.misreport = flaw(i)
		}
	}
}

// freeze has a bridge repeat its last figures from five minutes before the cut until ten after it.
func (w *witnessed) freeze() {
	w.eachOdd(func(i int) func(*protocol.Report) {
		var last protocol.Report
		return func(r *protocol.Report) {
			if twin := w.twin.homes[i]; w.ignoring {
				r.Power, r.Drawn, r.Indoor = twin.power, protocol.WattHours(twin.drawn), protocol.CentiC(100*twin.indoor)
			}
			if m := w.minute(0); m >= w.start-5 && m < w.end+10 {
				r.Power, r.Drawn, r.Indoor = last.Power, last.Drawn, last.Indoor
			}
			last = *r
		}
	})
}

func (w *witnessed) delay() {
	w.eachOdd(func(int) func(*protocol.Report) {
		earlier := make([]protocol.Report, 25*protocol.OneMinute/tick)
		return func(r *protocol.Report) {
			earlier = append(earlier, *r)
			r.Power, r.Drawn, r.Indoor, earlier = earlier[0].Power, 5000+earlier[0].Drawn, (r.Indoor+25)/50*50, earlier[1:]
		}
	})
}

func TestADeviceIsNotPaidByFiguresThatAreFrozenLateOrNotBorneOut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	ignore := func(w *witnessed) { w.ignoring = true; w.freeze() }
	burnGas := func(w *witnessed) { w.gas = true }
	for name, c := range map[string]struct {
		flaw               func(*witnessed)
		streetMeters, bill bool
		restsOn            schema.RestsOn
	}{
		"sound":                         {func(*witnessed) {}, true, true, schema.RestsOnDevice},
		"frozen":                        {(*witnessed).freeze, false, false, schema.RestsOnClassMean},
		"frozen, with house meters":     {(*witnessed).freeze, false, true, schema.RestsOnHouseMeter},
		"frozen and ignoring":           {ignore, false, false, schema.RestsOnEstimate},
		"the same, with house meters":   {ignore, false, true, schema.RestsOnHouseMeter},
		"late":                          {(*witnessed).delay, false, false, schema.RestsOnClassMean},
		"late, with the street's meter": {(*witnessed).delay, true, false, schema.RestsOnClassMean},
		"late, with house meters":       {(*witnessed).delay, false, true, schema.RestsOnHouseMeter},
		"gas, with the street's meter":  {burnGas, true, false, schema.RestsOnTransformerMeter},
		"gas, with house meters":        {burnGas, false, true, schema.RestsOnHouseMeter},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWitnessed(t, 1)
			w.streetMeters, w.bill = c.streetMeters, c.bill
			c.flaw(w)
			var paid, held, gave [2]float64
			restsOn := [2]map[schema.RestsOn]int{{}, {}}
			for _, row := range w.settled() {
				var home, odd int
				if _, err := fmt.Sscanf(row.Home, "h%d", &home); err != nil || !row.Final {
					t.Fatalf("%+v is not final", row)
				}
				if isOdd(home) {
					odd = 1
				}
				if held[odd] += row.HeldKWh; row.HeldFor == schema.DoubtDualFuel && (odd == 0 || !w.gas) {
					settle.Release(&row, schema.AnswerElectric, 1)
				}
				paid[odd], gave[odd] = paid[odd]+row.ReductionKWh, gave[odd]+w.gave[home]
				restsOn[odd][row.RestsOn]++
			}
			t.Logf("sound and odd homes gave %.1f kWh, and are paid %.1f by %v, once %.1f that were held have their rulings", gave, paid, restsOn, held)
			// By their own figures, those that gave nothing would be paid about 50 kWh. They keep their luck, since no credit is negative.
			const most = 12
			// With late figures, a heater that was idle before the cut may as well have been on gas.
			mostHeld := [2]float64{}
			if c.restsOn == schema.RestsOnTransformerMeter {
				mostHeld = [2]float64{0.15 * gave[0], math.Inf(1)}
			} else if strings.HasPrefix(name, "late") && !c.bill {
				mostHeld[1] = 0.2 * gave[1]
			}
			if held[0] > mostHeld[0] || held[1] > mostHeld[1] {
				t.Error("too much is held for a ruling")
			}
			if math.Abs(paid[0]-gave[0]) > 0.1*gave[0] || math.Abs(paid[1]-gave[1]) > most {
				t.Error("the pay is wrong")
			}
			if restsOn[0][schema.RestsOnDevice] < 38 || restsOn[1][c.restsOn] < 10 {
				t.Errorf("the odd rows should rest on %s, and the others on their devices", c.restsOn)
			}
		})
	}
}

func TestAHomeOnTheWrongTransformerIsNotTakenToBurnGas(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	w := newWitnessed(t, 1)
	w.streetMeters, w.misplaced = true, true
	for _, row := range w.settled() {
		if (row.Home == "h0" || row.Home == "h3") && (row.RestsOn != schema.RestsOnClassMean || row.ReductionKWh < 1) {
			t.Errorf("%+v", row)
		}
	}
}

func TestWithNoMeterARelayOnGasIsKnownToBePaid(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	w := newWitnessed(t, 1)
	w.gas = true
	var paid float64
	for _, row := range w.settled() {
		if row.Home == "h0" || row.Home == "h3" {
			paid += row.ReductionKWh
		}
	}
	knownbug.Expect(t, "relays_on_gas_are_reported_as_cut", paid > 1, "two homes that burnt gas are paid for %.1f kWh", paid)
}
