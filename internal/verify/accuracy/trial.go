package main

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	coolingMinutes = 80
	feeder         = "trial"
	event          = protocol.EventID(1)
)

// setup says how a trial treats the scenario's first event.
type setup struct {
	noHistory bool
	sensor    protocol.CentiC // the step in which thermostats report
	cutPct    int             // of homes
	heldOut   int             // every nth transformer gets no plans; 0 for none
}

// trial runs one feeder with fixed plans in place of the dispatcher, so that only learning and measurement are judged.
type trial struct {
	setup
	world     *world.World
	feeder    *world.Feeder
	partition *world.Partition
	models    *forecast.Models
	book      *settle.Book

	call, start, end protocol.Minute
	devices          []device // by port
	truths           []*judge.Truth

	// What was said at the call, at the end of the cut, and at the end of the run.
	atCall, atStart, later, atEnd *forecast.Outlook
	provisional, final            schema.Reduction
}

type device struct {
	grid.Device
	transformer int // within the trial
	plan, held  *protocol.Plan
	// energy is its net total at each quarter hour of the run.
	energy []float64
	last   struct {
		at     protocol.Instant
		energy float64
	}
}

func runTrial(w *world.World, f *world.Feeder, s setup) *trial {
	t := &trial{setup: s, world: w, feeder: f, models: forecast.New()}
	t.book = settle.New(t.models, t)
	var transformers []int
	for i := f.First; i < f.End; i++ {
		transformers = append(transformers, i)
	}
	t.partition = w.NewPartition(transformers, world.Host{Network: t, Log: t.log, Grain: protocol.Second})
	t.enrol(transformers)
	t.findEvent()
	for m := w.Start.Minute(); m <= w.End.Minute(); m++ {
		t.minute(m)
	}
	t.final, _ = t.book.Reduction(event, schema.ReductionQuery{}, t.held)
	t.partition.Finish()
	return t
}

func (t *trial) enrol(transformers []int) {
	fleet := t.world.Fleet(transformers)
	position, homes := map[string]int{}, map[string]string{}
	for i, row := range fleet.Transformers {
		row.Feeder, position[row.ID] = feeder, i
		t.models.SetTransformer(row)
	}
	for _, row := range fleet.Homes {
		homes[row.ID] = row.Transformer
	}
	t.devices = make([]device, t.partition.Ports())
	for _, row := range fleet.Devices {
		id, _ := world.ParseDevice(row.ID)
		port, _ := t.partition.PortOf(id)
		t.devices[port] = device{Device: row, transformer: position[homes[row.Home]]}
		t.models.SetDevice(grid.Slot(port), homes[row.Home], row)
	}
	for _, weather := range t.world.Forecast() {
		t.models.SetWeather(weather)
	}
	for i := 0; i < len(transformers) && !t.noHistory; i++ {
		history := t.world.History(transformers[i])
		t.models.LearnHistory(t.world.Start, []grid.History{history}, nil)
		t.HouseMeters(t.world.Start, t.world.HouseHistory(transformers[i]))
	}
}

func (t *trial) findEvent() {
	for _, step := range t.world.Timeline {
		if step.Do == scenario.CallEvent {
			t.call, t.start = t.world.Instant(step.At.Time).Minute(), t.world.Instant(step.Start).Minute()
			t.end = t.start + protocol.Minute(step.DurationMin)
			return
		}
	}
}

func (t *trial) minute(m protocol.Minute) {
	now := m.Start()
	t.partition.Advance(now)
	for i, step := range t.world.Timeline {
		if t.world.Instant(step.At.Time).Minute() == m {
			t.partition.Apply(now, i)
		}
	}
	t.models.Tick(now, t.held)
	t.book.Tick(now, t.held)
	switch m {
	case t.call:
		t.atCall = t.models.Outlook(feeder, now)
		t.book.SetEvent(settle.Event{ID: event, Feeder: feeder, Start: t.start, End: t.end})
		t.makePlans()
	case t.start:
		t.atStart = t.models.Outlook(feeder, now)
	case t.start + coolingMinutes:
		t.later = t.models.Outlook(feeder, now)
	case t.end:
		t.atEnd = t.models.Outlook(feeder, now)
		t.provisional, _ = t.book.Reduction(event, schema.ReductionQuery{}, t.held)
	}
	for port := range t.devices {
		if d := &t.devices[port]; d.plan != d.held && m < t.start {
			t.partition.Send(now, world.Port(port), protocol.Downlink{Plan: d.plan})
		}
	}
}

func (t *trial) isHeldOut(transformer int) bool { return t.heldOut > 0 && transformer%t.heldOut == 0 }

// makePlans holds the chosen homes for the whole cut, and lets them back one by one with strips off.
func (t *trial) makePlans() {
	for port := range t.devices {
		d := &t.devices[port]
		home := t.partition.Device(world.Port(port)).Home()
		if home*37%100 >= t.cutPct || t.isHeldOut(d.transformer) {
			continue
		}
		restart := t.end + protocol.Minute(home%60)
		d.plan = &protocol.Plan{
			Version: 1, Events: []protocol.EventID{event}, AdoptBy: t.start, CutEnd: t.end, Restart: restart, FloorBelow: 250,
			Caps:     protocol.Schedule{}.Then(t.start, 0).Then(restart, d.Rated).Then(restart+300, protocol.Free),
			Fallback: protocol.Fallback{Wait: 60, On: 30, Period: 60, Until: 480},
		}
		if d.Kind == grid.Battery {
			d.plan.Discharge = protocol.Schedule{}.Then(t.start, d.Rated).Then(t.end, protocol.Free)
		}
	}
}

func (t *trial) held(slot grid.Slot) *protocol.Plan { return t.devices[slot].held }

// Uplink implements world.Network.
func (t *trial) Uplink(now protocol.Instant, from world.Port, report *protocol.Report) bool {
	d := &t.devices[from]
	if report.Held != 0 {
		d.held = d.plan
	}
	seen := *report
	if t.sensor > 1 {
		seen.Indoor = (seen.Indoor + t.sensor/2) / t.sensor * t.sensor
	}
	t.models.Observe(grid.Slot(from), now, &seen)
	d.track(t.world.Start, report)
	if n := len(report.Notes); n > 0 || report.AskTime != 0 {
		answer := protocol.Downlink{Time: now, TimeEcho: report.AskTime}
		if n > 0 {
			answer.Recorded = report.Notes[n-1].Number
		}
		t.partition.Send(now, from, answer)
	}
	return true
}

// track interpolates the device's energy at each quarter hour.
func (d *device) track(start protocol.Instant, report *protocol.Report) {
	energy := float64(report.Drawn - report.Supplied)
	if report.At <= d.last.at {
		return
	}
	for {
		at := start.Add(protocol.Millis(len(d.energy)) * 15 * protocol.OneMinute)
		if at > report.At {
			break
		}
		d.energy = append(d.energy, energy-(energy-d.last.energy)*float64(report.At-at)/float64(report.At-d.last.at))
	}
	d.last.at, d.last.energy = report.At, energy
}

// Connection implements world.Network.
func (t *trial) Connection(protocol.Instant, world.Port, world.Change) {}

// Meters implements world.Network.
func (t *trial) Meters(now protocol.Instant, readings []grid.MeterReading) {
	for _, reading := range readings {
		t.models.ObserveMeter(now, reading)
	}
}

// HouseMeters implements world.BillingNetwork.
func (t *trial) HouseMeters(now protocol.Instant, readings []grid.HouseReadings) {
	t.models.LearnHouses(now, grid.Streets(readings), nil)
}

func (t *trial) log(entry judge.Entry) {
	if entry.Kind == judge.Load {
		t.truths = append(t.truths, entry.Truth)
	}
}

// A trial is its book's settle.Roll. It has one event, and no home moves.

func (t *trial) Facts(grid.Slot) settle.Facts { return settle.Facts{} }
func (t *trial) Role(slot grid.Slot, _ protocol.EventID) settle.Role {
	return settle.Role{Armed: t.held(slot) != nil}
}
func (t *trial) Unanswered(grid.Slot) []*protocol.Plan                     { return nil }
func (t *trial) Excused(grid.Slot, protocol.EventID, protocol.Minute) bool { return false }
func (t *trial) Feeder(string) string                                      { return "" }
