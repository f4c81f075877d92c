package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"sync"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/client"
	"northmere.example/rebound/schema"
)

const (
	winterSpeed  = 150
	winterFaults = "kill,terminate,pause,vanish,isolate,mute,empty-disk,old-disk,move-shards,drain,split,power-cycle,lost-site,dark-site,cut-off-site"
	// winterRest is the real time between faults. At this speed each one lasts about half an hour for the homes.
	winterRest = 15 * time.Second
)

var winterStart, winterCalm, winterEnd = hour(2), hour(33), hour(35)

// playWinter has four operators each keep a diary, while the servers fail.
func (c *cluster) playWinter(ctx context.Context, operators []*operator, background *sync.WaitGroup) (err error) {
	r := c.run
	r.history.Winter = &audit.Winter{Start: winterStart, Programme: schema.Programme{
		Name: r.prefix + "winter", From: firstDay, Until: firstDay.Add(60 * day), Currency: "USD", RatePerKWh: "0.55",
		MaxEvents: 3, MaxHours: 7, MaxEventsPerDay: 2, MaxHoursPerDay: 4,
	}}
	if err := r.admin.SetProgramme(ctx, r.history.Winter.Programme); err != nil {
		return fmt.Errorf("set the programme: %w", err)
	}
	if r.openADRProgram, err = r.openADR(ctx, r.each[0], http.MethodPost, "/programs", `{"programName":"limits"}`); err != nil {
		return fmt.Errorf("make an OpenADR program: %w", err)
	}
	r.await(ctx, hour(3))
	peaks := operators[0].callPeaks(ctx)
	if len(peaks) == 0 {
		return fmt.Errorf("the series was not taken: %+v", r.history.Exchanges[0].Attempts)
	}
	r.history.Steady = peaks[0].ID
	background.Go(func() { r.observe(ctx) })
	background.Go(func() { r.watchOrdersAndAlarms(ctx) })

	var diaries sync.WaitGroup
	diaries.Go(func() {
		r.await(ctx, hour(14))
		operators[0].amend(ctx, peaks[2], schema.Amendment{Start: hour(31), AskKWPerHome: 0.9})
		c.closeTheDay(ctx, peaks[:2])
	})
	diaries.Go(func() { operators[1].giveOrders(ctx) })
	diaries.Go(func() { operators[2].tireHomes(ctx) })
	diaries.Go(func() {
		operators[3].callAt(ctx, hour(5), hour(7), hubsRegion, 120, 0.7)
		operators[3].callAt(ctx, hour(15), hour(17), hubsRegion, 120, 1)
	})
	log.Printf("the faults begin, and last until %s", winterCalm.Format(time.DateTime))
	c.torment(ctx, time.Now().Add(r.clock.real(winterCalm.Sub(r.clock.now()))), powerCuts[1].Until)
	if err := r.awaitWhole(ctx); err != nil {
		return fmt.Errorf("no progress after the faults: %w", err)
	}
	r.calm.Store(true)
	diaries.Wait()
	sleep(ctx, 20*time.Second) // the longest that a device waits to reconnect
	r.history.Calm = r.clock.now()
	sleep(ctx, 20*time.Second)
	r.await(ctx, winterEnd)
	r.history.Ended = r.clock.now()
	return ctx.Err()
}

// await waits for a time on the cluster's clock.
func (r *run) await(ctx context.Context, t time.Time) { sleep(ctx, r.clock.real(t.Sub(r.clock.now()))) }

// rest waits between two faults. If the next might last over the moment at which all servers are to be down, it waits for that.
func (c *cluster) rest(ctx context.Context, allDown time.Time) {
	const lead = 10 * time.Second
	wait := winterRest
	if left := c.run.clock.real(allDown.Sub(c.run.clock.now())); left > 0 && left < winterRest+serviceLimit+lead {
		wait = left - lead
	}
	sleep(ctx, wait)
}

// callPeaks books two mornings and the evening between them, which has a shape.
func (o *operator) callPeaks(ctx context.Context) (peaks []schema.Event) {
	scope := schema.Scope{o.run.prefix + peaksRegion}
	series := schema.Series{RequestID: o.name + "-series", Peaks: []schema.Peak{
		{Scope: scope, Start: hour(7), DurationMin: 120, AskKWPerHome: 1.2},
		{Scope: scope, Start: hour(17), Shape: []schema.AskStep{{ForMin: 60, AskKWPerHome: 0.7}, {ForMin: 60, AskKWPerHome: 1.5}}},
		{Scope: scope, Start: hour(30), DurationMin: 120, AskKWPerHome: 1.2},
	}}
	o.order(ctx, &audit.Exchange{Operator: o.name, Verb: "series"}, func(server *client.Client) error {
		result, err := server.CallSeries(ctx, series)
		if err == nil {
			o.run.note(func(h *audit.History) {
				peaks, h.Winter.Peaks = result.Events, append(h.Winter.Peaks, result.Events...)
			})
		}
		return err
	})
	return peaks
}

func (o *operator) amend(ctx context.Context, event schema.Event, amendment schema.Amendment) {
	o.order(ctx, &audit.Exchange{Operator: o.name, Verb: audit.VerbAmend}, func(server *client.Client) error {
		result, err := server.Change(ctx, event.ID, schema.ChangeRequest{RequestID: o.name + "-amend", Amend: &amendment})
		if err == nil {
			o.run.note(func(h *audit.History) { h.Winter.Peaks = append(h.Winter.Peaks, result.Event) })
		}
		return err
	})
}

func (o *operator) callAt(ctx context.Context, at, start time.Time, region string, durationMin int, kwPerHome float64) schema.Event {
	o.run.await(ctx, at)
	x := o.begin(schema.VerbCall)
	x.Call = schema.Call{RequestID: x.RequestID, Scope: schema.Scope{o.run.prefix + region}, Start: start, DurationMin: durationMin, AskKWPerHome: kwPerHome}
	return o.send(ctx, x, func(server *client.Client) (schema.Event, error) { return server.Call(ctx, x.Call) })
}

// tireHomes asks one region for more hours in a day, more events in a day and more in the season than its programme allows.
func (o *operator) tireHomes(ctx context.Context) {
	call := func(at, start float64, durationMin int) schema.Event {
		return o.callAt(ctx, hour(at), hour(start), tiredRegion, durationMin, 0.8)
	}
	call(3.5, 5, 120)
	second := call(9, 12, 60)
	o.change(ctx, second.ID, schema.VerbExtend, 90)
	call(10, 12, 60) // inside a cut that they do serve
	call(14, 17, 60)
	call(22, 27, 60)
	call(29, 32, 60)
}
