package owner_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/story"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var wildSeeds = flag.Int("wild-seeds", 6, "how many seeds of nonsense from devices and meters to try")

// wildness spoils the numbers in what devices and meters send.
type wildness struct{ *rand.Rand }

// spoil changes each number within v, with some chance, to an edge of its range or to one near it.
func (w wildness) spoil(v reflect.Value, chance float64) {
	switch {
	case v.Kind() == reflect.Pointer && !v.IsNil():
		w.spoil(v.Elem(), chance)
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			w.spoil(field, chance)
		}
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			w.spoil(v.Index(i), chance)
		}
	case w.Float64() > chance:
	case v.CanInt():
		v.SetInt(w.near(v.Int(), v.Type().Bits()))
	case v.CanUint():
		v.SetUint(uint64(w.near(int64(v.Uint()), v.Type().Bits())))
	}
}

func (w wildness) near(n int64, bits int) int64 {
	step := w.Int64N(1 << w.IntN(min(bits, 40)))
	choices := []int64{0, 1, -1, 1<<(bits-1) - 1, -1 << (bits - 1), -n, n + step, n - step, n * 1000, n / 1000, step, w.Int64()}
	return choices[w.IntN(len(choices))]
}

// report returns what a device might say that had read its own, as the gateway would pass it on.
func (w wildness) report(r *rig, slot grid.Slot, chance float64) *protocol.Report {
	hours := float64(r.timer()) / float64(protocol.Hour)
	report := protocol.Report{
		Sequence: uint64(r.timer()), At: r.now, Held: r.state.Account(slot).Issued, Mode: protocol.ModePlan, Power: 1000, Drawn: protocol.WattHours(1000 * hours),
		Indoor: 2100, Setpoint: 2100, Stored: 9000, Reserve: 1000, HomeLoad: 1000, Uptime: r.timer(),
	}
	for i := range uint32(w.IntN(40) / 37 * 3) {
		report.Notes = append(report.Notes, protocol.Note{
			Number: r.state.Devices[slot].Recorded() + i + 1, Kind: protocol.NoteKind(w.IntN(8)), At: r.now, Plan: report.Held, Until: r.minute(5),
		})
		w.spoil(reflect.ValueOf(&report.Notes[i]), 0.2)
	}
	if plan := r.state.Account(slot).Newest(); plan != nil && w.IntN(10) == 0 {
		report.Plan, _ = protocol.DecodePlan(protocol.AppendPlan(nil, plan))
	}
	w.spoil(reflect.ValueOf(&report), chance)
	var decoded protocol.Report
	if protocol.DecodeReport(protocol.AppendReport(nil, &report), &decoded) != nil {
		return &protocol.Report{}
	}
	return &decoded
}

// history returns three days of a meter and two devices, within the bounds that a file must keep to.
func (w wildness) history(r *rig, chance float64) grid.History {
	interval := []protocol.Minute{1, 15, 60}[w.IntN(3)]
	h := grid.History{Transformer: "t0", Start: (r.minute(0) - 3*protocol.Horizon) / 60 * 60, Interval: interval, Devices: []grid.DeviceHistory{{Device: "wild0"}, {Device: "wild1"}}}
	value := func(usual, least, most int32) int32 {
		if w.spoil(reflect.ValueOf(&usual), chance); usual == grid.Missing {
			return usual
		}
		return min(max(usual, least), most)
	}
	for range 3 * protocol.Horizon / interval {
		h.Load = append(h.Load, protocol.Watts(value(20_000+w.Int32N(5000), -1e8, 1e8)))
		for i := range h.Devices {
			d := &h.Devices[i]
			d.Power, d.Indoor = append(d.Power, protocol.Watts(value(w.Int32N(3000), -4e5, 4e5))), append(d.Indoor, protocol.CentiC(value(2100, -3000, 4500)))
		}
	}
	return h
}

// readEverything fails if any view or entry cannot be written out, or if the report is beyond what the homes can draw.
func (r *rig) readEverything(event protocol.EventID) {
	queries := []owner.Query{
		{Status: true}, {Alarms: true}, {EventStatus: event}, {Transformers: &schema.TransformerQuery{}}, {Ledger: &views.LedgerQuery{Transformer: "t0"}},
		{Settlement: event}, {Settled: event}, {Balance: event}, {Outstanding: &schema.OutstandingQuery{}}, {Quality: &views.QualityQuery{Limit: 100}}, {Heating: new("")},
	}
	for _, query := range queries {
		r.view(query)
	}
	teller, most := story.Teller{Zone: time.UTC}, 2*pump.KW()*float64(len(r.state.Devices))
	for _, h := range r.homes[:4] {
		for _, d := range r.view(owner.Query{Home: h.id}).Home.Devices {
			teller.Summary(d, r.now.Time())
		}
	}
	if report := r.view(owner.Query{Reduction: &owner.ReductionQuery{Event: event}}).Reduction; report != nil {
		for _, p := range report.Points {
			if !(max(math.Abs(p.BaselineKW), math.Abs(p.ActualKW), p.ErrorKW) <= most) {
				r.Fatalf("the report has %+v", p)
			}
		}
	}
}

func TestNonsenseFromDevicesAndMetersStopsNoShard(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for seed := range uint64(*wildSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r, w := newRig(t, 2, 8), wildness{rand.New(rand.NewPCG(seed, 3))}
			// Devices of each kind join the first homes, and say only what is made up here.
			var fleet grid.Fleet
			for i, kind := range []grid.Kind{grid.HeatPump, grid.Battery, grid.Battery, grid.Resistance} {
				d := grid.Device{ID: fmt.Sprint("wild", i), Home: r.homes[i].id, Kind: kind, Rated: pump}
				if kind == grid.Battery {
					d.Capacity, d.RoundTripPct, d.MayExport = 10_000, 90, i == 1
				}
				fleet.Devices, r.homes = append(fleet.Devices, d), append(r.homes, &home{id: d.Home, device: d.ID, mute: true, deaf: true})
				r.boot(r.homes[len(r.homes)-1])
			}
			r.change(&shard.Enrol{Fleet: fleet})
			backup, rows, chance := roundTrip(t, r.state), maps.Clone(r.record), []float64{0.003, 0.03, 0.3}[seed%3]
			for minute := range 240 {
				for slot := grid.Slot(16); slot < 20; slot++ {
					for range w.IntN(3) {
						if seed%2 == 0 {
							r.owner.Report(r.now, slot, w.report(r, slot, chance))
						} else { // the same fault for an hour on end
							r.owner.Report(r.now, slot, wildness{rand.New(rand.NewPCG(seed, uint64(slot)<<8+uint64(minute/60)))}.report(r, slot, 0.15))
						}
					}
				}
				reading := grid.MeterReading{Transformer: "t0", End: r.now, Interval: protocol.OneMinute, Load: 25_000}
				w.spoil(reflect.ValueOf(&reading).Elem().FieldByName("End"), chance)
				w.spoil(reflect.ValueOf(&reading).Elem().FieldByName("Load"), chance)
				r.ask(owner.Request{Readings: []grid.MeterReading{reading}})
				switch r.run(1); {
				case minute == 20 || minute == 130:
					order := r.order(protocol.EventID(minute/100 + 1))
					r.ask(owner.Request{Preview: &order})
					r.ask(owner.Request{Reserve: &order})
					r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
				case minute == 10 || minute == 60:
					r.ask(owner.Request{History: []grid.History{w.history(r, chance)}})
				case minute == 100 && seed%4 == 3:
					r.record = rows // a backup has its models' rows, which later saves may have replaced
					r.restoreTo(backup)
				case w.IntN(60) == 0:
					r.failOver()
				case minute%10 == 5 && r.state.Event(1) != nil:
					r.readEverything(1)
				}
			}
			r.checkReplicas()
			selection := r.follower.Select(0, "", "")
			err := selection.Read(r.record.scan, func(e schema.Entry) error {
				_, err := json.Marshal([]any{e, story.Teller{Zone: time.UTC}.Line(e)})
				return err
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
