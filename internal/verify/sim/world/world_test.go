package world

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

const smallGrid = `
run: {end: d1 19:00}
grid:
  feeders:
  - {name: oak, home_mix: typical, split_into_feeders: 2, unenrolled_homes_per_transformer: 2, transformers: [{count: 9, kva: 50, homes_each: 20}]}
`

func newWorld(t *testing.T, text string) *World {
	t.Helper()
	s, err := scenario.Parse([]byte(text), "", scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return New(s)
}

// listener is a network that tells devices the time and nothing else.
type listener struct {
	partition *Partition
	reports   int
	last      map[Device]protocol.Report
	readings  []grid.MeterReading
	entries   []judge.Entry
}

func (l *listener) Uplink(now protocol.Instant, from Port, r *protocol.Report) bool {
	l.reports++
	if d := l.partition.Device(from); r.Sequence > l.last[d].Sequence {
		l.last[d] = *r
	}
	if r.AskTime != 0 {
		l.partition.Send(now, from, protocol.Downlink{Time: now, TimeEcho: r.AskTime})
	}
	return true
}

func (l *listener) Connection(protocol.Instant, Port, Change) {}

func (l *listener) Meters(_ protocol.Instant, readings []grid.MeterReading) {
	l.readings = append(l.readings, readings...)
}

func listen(w *World, transformers []int) *listener {
	l := &listener{last: map[Device]protocol.Report{}}
	l.partition = w.NewPartition(transformers, Host{l, func(e judge.Entry) { l.entries = append(l.entries, e) }, protocol.Second})
	return l
}

// play runs the timeline to the end.
func (l *listener) play() *listener {
	for agenda := scenario.NewAgenda(l.partition.world.Scenario); len(agenda.Left()) > 0; {
		now := agenda.Next()
		step, _ := agenda.Take(now)
		l.partition.Advance(now)
		l.partition.Apply(now, step)
	}
	l.partition.Advance(l.partition.world.End)
	l.partition.Finish()
	return l
}

func (l *listener) of(kind judge.Kind) []judge.Entry {
	return slices.DeleteFunc(slices.Clone(l.entries), func(e judge.Entry) bool { return e.Kind != kind })
}

func mean(watts []protocol.Watts) (sum float64) {
	for _, w := range watts {
		sum += float64(w)
	}
	return sum / float64(len(watts))
}

func requireNear(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance {
		t.Errorf("%s is %.4g, want %.4g ± %.2g", what, got, want, tolerance)
	}
}

const hardships = `
home_model:
  mass: {kwh_per_c: 8, coupling_kw_per_c: 2}
  uncontrolled_ev: {pct_of_homes: 30, kw: 7, starts_between: [d1 16:00, d1 18:00], kwh: 5}
timeline:
- {at: d1 16:20:03, do: reboot_devices, pct_of_devices: 40, down_s: 45, clock: lost}
- {at: d1 17:00, do: grid_outage, scope: oak-1, for_min: 20.5, links_return_after_s: 60}
- {at: d1 18:00, do: cut_links, devices: 50, for_min: 10, return_within_s: 30, buffered_reports_per_device: 3}
`

func TestWithNoEventAHomeIsExactlyItsTwin(t *testing.T) {
	w := newWorld(t, smallGrid+hardships)
	for _, entry := range listen(w, w.TransformersIn(nil)).play().of(judge.Load) {
		if truth := entry.Truth; !slices.Equal(truth.Load, truth.Twins[0]) || slices.Equal(truth.Load, truth.Twins[1]) || truth.HeatDebt != 0 {
			t.Errorf("%s should equal its first twin and no other", truth.Transformer)
		}
	}
}

func TestHomesDoNotDependOnHowTheWorldIsDivided(t *testing.T) {
	w := newWorld(t, smallGrid+hardships)
	byDevice := func(parts int) map[string][]judge.Entry {
		logs := map[string][]judge.Entry{}
		for i := range parts {
			for _, e := range listen(w, w.Part(i, parts)).play().entries {
				logs[e.Device] = append(logs[e.Device], e)
			}
		}
		return logs
	}
	if !reflect.DeepEqual(byDevice(1), byDevice(12)) {
		t.Error("one part and twelve gave different logs")
	}
}

func TestHeatingBalancesTheHeatLost(t *testing.T) {
	w := newWorld(t, `
run: {end: d2 16:00}
weather: {outdoor_c_by_zone: {default: [{at: d1 00:00, c: -10}]}}
grid: {feeders: [{name: oak, home_mix: heat_pumps, transformers: [{count: 1, kva: 50, homes_each: 30}]}]}
home_model: {heat_loss_kw_per_c: 0.1, setpoint_c: 20, heat_pump_cop_by_outdoor_c: {0: 2}, base_load_kw: 1, base_load_x_by_hour: {0: 1}}
`)
	// Each home loses 3 kW, of which its base load gives 0.6, so its heat pump draws 1.2.
	l := listen(w, []int{0}).play()
	load := mean(l.of(judge.Load)[0].Truth.Load)
	requireNear(t, "a home's mean load", load/30, 2200, 30)
	var metered []protocol.Watts
	for _, reading := range l.readings {
		metered = append(metered, reading.Load)
	}
	requireNear(t, "the mean reading", mean(metered), load, load/500)
	var drawn float64
	for _, report := range l.last {
		drawn += float64(report.Drawn)
	}
	requireNear(t, "a heat pump's reported mean draw", drawn/30/24, 1200, 30)
	history := w.History(0)
	requireNear(t, "the mean load of the day before", mean(history.Load[len(history.Load)-12:])/30, 2200, 60)
}

func TestLinksLoseWhatTheScenarioSays(t *testing.T) {
	w := newWorld(t, smallGrid+"links: {unreachable_pct_at_any_time: 20, unreachable_spell_s: {lognormal_median: 60, sigma: 1}, message_loss_pct: {wifi: 10, cellular: 10}, duplicate_pct: 5}")
	l := listen(w, w.TransformersIn(nil)).play()
	const perDevice, onReconnecting = 3 * 360, 3 * 3600 / 495.0
	requireNear(t, "reports from each device", float64(l.reports)/float64(l.partition.Ports()), (perDevice*0.8+onReconnecting)*0.9*1.05, 15)
}

func TestACutTakesExactlyItsCountAndEachReturnIsTimed(t *testing.T) {
	w := newWorld(t, smallGrid+"links: {unreachable_pct_at_any_time: 0}\ntimeline: [{at: d1 17:00, do: cut_links, devices: 50, for_min: 10, return_within_s: 30, pct_in_first_5_s: 100}]")
	l := listen(w, w.TransformersIn(nil)).play()
	returns := l.of(judge.Returned)
	if len(returns) != 50 || len(l.of(judge.Current)) != 50 {
		t.Fatalf("%d links returned and %d became current, want 50", len(returns), len(l.of(judge.Current)))
	}
	requireNear(t, "the last return, in seconds after the cut", returns[49].At.Sub(w.Start).Seconds()-70*60, 2.5, 2.5)
}

// holdOff sends every device a plan that allows nothing for the whole run.
func (l *listener) holdOff(floorBelow protocol.CentiC) *listener {
	p := l.partition
	now := p.world.Start.Add(5 * protocol.OneMinute)
	p.Advance(now)
	end := p.world.End.Minute()
	plan := &protocol.Plan{Version: 1, AdoptBy: end, FloorBelow: floorBelow, Caps: protocol.Schedule{}.Then(now.Minute(), 0).Then(end, protocol.Free)}
	for port := range p.Ports() {
		p.Send(now, Port(port), protocol.Downlink{Plan: plan})
	}
	return l
}

func TestAComfortBreachIsFoundFromTheTrueTemperature(t *testing.T) {
	w := newWorld(t, smallGrid+"home_model: {heat_capacity_kwh_per_c: 2}")
	if breaches := listen(w, []int{0}).holdOff(250).play().of(judge.Breach); len(breaches) > 0 {
		t.Errorf("a plan with the resident's floor breached it: %+v", breaches[0])
	}
	if breaches := listen(w, []int{0}).holdOff(500).play().of(judge.Breach); len(breaches) < 10 {
		t.Errorf("a plan with too low a floor breached it in %d homes of 20", len(breaches))
	}
}

func TestResidentsOverrideAtTheirRateOnlyDuringAnEvent(t *testing.T) {
	w := newWorld(t, smallGrid+`
links: {unreachable_pct_at_any_time: 0}
residents: {override_pct_per_event_hour: 50, override_rate_x_when_2c_below_setpoint: 1}
timeline: [{at: d1 16:30, do: call_event, event: E1, start: d1 17:00, duration_min: 60, ask_kw_per_home: 1}]`)
	homes := map[int]bool{}
	for _, e := range listen(w, w.TransformersIn(nil)).holdOff(250).play().of(judge.Noted) {
		if d, _ := ParseDevice(e.Device); e.Note.Kind == protocol.NoteOverride {
			homes[d.Home()] = true
			requireNear(t, "an override's minute of the run", float64(e.At.Minute()-w.Start.Minute()), 89.5, 30)
		}
	}
	requireNear(t, "the share of homes that overrode", float64(len(homes))/180, 1-math.Exp(-0.5), 0.1)
}

func TestAWrongMapMovesDevicesButNotLoad(t *testing.T) {
	right, wrong := newWorld(t, smallGrid), newWorld(t, smallGrid+"  pct_of_homes_on_wrong_transformer: 25")
	var misplaced int
	for number, home := range wrong.Fleet(wrong.TransformersIn(nil)).Homes {
		if home.Transformer != TransformerID(wrong.TransformerOf(number)) {
			misplaced++
		}
	}
	requireNear(t, "the number of misplaced homes", float64(misplaced), 45, 15)
	if a, b := right.History(0), wrong.History(0); !slices.Equal(a.Load, b.Load) || reflect.DeepEqual(a.Devices, b.Devices) {
		t.Error("the meter's history should be the same, and the devices' should not")
	}
}

func TestALinksDelayCountsFromThePlanThatWasOvertaken(t *testing.T) {
	w := newWorld(t, smallGrid+"links: {unreachable_pct_at_any_time: 0, cellular_pct: 0, message_loss_pct: {wifi: 0}, one_way_delay_s: {wifi: {p50: 1, max: 100}}}")
	l, start := listen(w, []int{0, 1, 2}), w.Start.Add(10*protocol.OneMinute)
	for version := range protocol.Version(2) {
		now := start.Add(protocol.Millis(version) * 10 * protocol.Second)
		l.partition.Advance(now)
		for port := range Port(l.partition.Ports()) {
			l.partition.Send(now, port, protocol.Downlink{Plan: &protocol.Plan{Version: version + 1, Events: []protocol.EventID{1}, AdoptBy: w.End.Minute()}})
		}
	}
	seen, overtaken := map[string]bool{}, 0
	for _, ack := range l.play().of(judge.Acknowledged) {
		if !seen[ack.Device] && ack.Version == 2 {
			overtaken++
		}
		if !seen[ack.Device] && ack.Delay < ack.At.Sub(start) {
			t.Errorf("%s waited %v for its first plan, and its link is blamed for %v", ack.Device, ack.At.Sub(start), ack.Delay)
		}
		seen[ack.Device] = true
	}
	if overtaken == 0 {
		t.Error("no plan was overtaken")
	}
}
