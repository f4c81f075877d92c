package virtual

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/sim/nights"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// desk is an operator who tries things out, and confirms them, while a fleet lives on.
type desk struct {
	*testing.T
	*backend.Backend
	sim      *simulation
	dice     *rand.Rand
	homes    int
	requests int
}

// drawnFleet returns the homes, grid and weather of a calm drawn night, with none of its calls.
func drawnFleet(t *testing.T, seed int64) *scenario.Scenario {
	homes := []int{150, 300, 600}[seed%3]
	file := parse(t, nights.Recipe{Homes: homes, Mood: nights.Calm}.Draw(seed).Scenario)
	file.Timeline = nil
	return file
}

// atDesk plays a scenario until the operator, who sits down some minutes into it, is done.
func atDesk(t *testing.T, file *scenario.Scenario, work func(*desk)) {
	s := newSimulation(world.New(file), ledger)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	begun, done := false, false
	s.options.Progress = func(now protocol.Instant) {
		if begun || now < s.world.Start.Add(protocol.Millis(*deskAfter)*protocol.OneMinute) {
			return
		}
		begun = true
		s.tasks.Go(func() {
			work(&desk{T: t, Backend: s.strategy.(*product).backend, sim: s, dice: rand.New(rand.NewPCG(uint64(file.Seed), 72)), homes: s.world.Homes})
			done = true
			stop()
		})
	}
	if _, _, err := s.run(ctx); !done {
		t.Fatalf("the run ended before the operator was done: %v", err)
	}
}

func oneOf[T any](d *desk, options ...T) T { return options[d.dice.IntN(len(options))] }

func (d *desk) wait(length time.Duration) { d.sim.Sleep(protocol.Millis(length.Milliseconds())) }

// in returns a whole minute that is at least so many ahead.
func (d *desk) in(minutes int) time.Time {
	return schema.NextMinute(d.Now().Add(time.Duration(minutes) * time.Minute))
}

func (d *desk) request() string {
	d.requests++
	return fmt.Sprint("request ", d.requests)
}

func (d *desk) check(err error) {
	d.Helper()
	if err != nil {
		d.Error(err)
	}
}

func (d *desk) preview(call schema.Call) schema.Offer {
	preview, err := d.Preview(d.Context(), schema.PreviewRequest{
		Scope: call.Scope, Start: call.Start, DurationsMin: []int{call.Length()}, Shape: call.Shape,
		AskKW: call.AskKW, AskKWPerHome: call.AskKWPerHome, ReboundCeilingPct: call.ReboundCeilingPct,
	})
	if d.check(err); err != nil {
		return schema.Offer{}
	}
	return preview.Offers[0]
}

func (d *desk) call(call schema.Call) schema.Event {
	call.RequestID = d.request()
	event, err := d.Call(d.Context(), "ana", call)
	d.check(err)
	return event
}

func (d *desk) change(id protocol.EventID, change schema.ChangeRequest) (schema.ChangeResult, error) {
	change.RequestID = d.request()
	return d.Change(d.Context(), "ana", id, change)
}

func (d *desk) event(id protocol.EventID) schema.Event {
	status, err := d.EventStatus(d.Context(), id)
	d.check(err)
	return status.Event
}

// trySeries returns what a dry run gives each peak.
func (d *desk) trySeries(peaks []schema.Peak) []float64 {
	result, err := d.CallSeries(d.Context(), "ana", schema.Series{RequestID: d.request(), Peaks: peaks, DryRun: true})
	d.check(err)
	kW := make([]float64, len(peaks))
	for i, preview := range result.Previews {
		kW[i] = preview.Offers[0].FirmKW
	}
	return kW
}

func (d *desk) callSeries(peaks []schema.Peak) []schema.Event {
	result, err := d.CallSeries(d.Context(), "ana", schema.Series{RequestID: d.request(), Peaks: peaks})
	if err != nil {
		if schema.CodeOf(err) != schema.Conflict {
			d.Error(err)
		}
		return make([]schema.Event, len(peaks))
	}
	return result.Events
}
