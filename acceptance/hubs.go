package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/schema"
)

// What befalls each hub in the cut, by its home's place on the transformer.
const (
	hubCrashes      = iota
	hubCrashesAlone // and restarts with every server down
	hubDies
	hubIsStopped
	dialIsTurned
	dialIsTurnedAlone
	hubIsLeftAlone
	hubCount
)

const (
	lowestHeldC = setpointC - 2.5 + deadbandC/2
	turnedToC   = setpointC + 2
	// hubReacts is how long a hub gets to move a setpoint, and cancelReaches how long the manual gives a cancel.
	hubReacts, cancelReaches = 30 * time.Second, 5 * time.Minute
)

func (r *run) layOutHubs() {
	t := &audit.Transformer{ID: r.prefix + "t", Feeder: r.prefix + "f", Region: r.prefix + hubsRegion, Limit: 49000}
	for i := range hubCount {
		id := fmt.Sprintf("%sh%d", r.prefix, i)
		t.Homes = append(t.Homes, &audit.Home{ID: id, Devices: []*audit.Device{{ID: id + "-heat", Kind: audit.WallHeater}}})
	}
	r.history.Transformers = []*audit.Transformer{t}
}

// playHubs runs the hub's own program in each home, through a cut that is then cancelled. It needs the real clock.
func (c *cluster) playHubs(ctx context.Context) error {
	r := c.run
	var walls [hubCount]*wall
	passwords, err := r.passwords(ctx)
	if err != nil {
		return err
	}
	for i, home := range r.history.Transformers[0].Homes {
		if walls[i], err = c.install(ctx, home.Devices[0].ID, passwords[home.Devices[0].ID]); err != nil {
			return err
		}
		defer walls[i].endHub(syscall.SIGKILL)
		r.history.Walls = append(r.history.Walls, walls[i].log)
	}
	operators, err := r.hireOperators(ctx)
	if err != nil {
		return err
	}
	sleep(ctx, hubReacts)
	event := operators[0].call(ctx, 3, schema.Call{Scope: r.regions(), DurationMin: 30, AskKWPerHome: 3})
	r.history.Steady = event.ID
	c.torment(ctx, time.Now().Add(event.Call.Start.Sub(r.clock.now())), time.Time{})
	r.await(ctx, event.Call.Start.Add(2*hubReacts))

	struck := r.clock.now()
	if err := c.strikeHubs(ctx, walls); err != nil {
		return err
	}
	mended := r.clock.now()
	operators[0].change(ctx, event.ID, schema.VerbCancel, 0)
	freed := r.clock.now().Add(cancelReaches)
	r.await(ctx, freed)
	turns, err := r.firstTurns(ctx, freed, event.End)
	if err != nil {
		return err
	}
	for _, turn := range turns {
		r.await(ctx, turn.Add(hubReacts+time.Second))
	}
	r.history.Ended = r.clock.now()

	for i, w := range walls {
		due := func(from, until time.Time, leastC, mostC float64, when string) {
			w.log.Due = append(w.log.Due, audit.Due{Span: audit.Span{From: from, Until: until}, LeastC: leastC, MostC: mostC, When: when})
		}
		due(event.Call.Start.Add(hubReacts), struck, lowestHeldC, wallRoomC, "in the cut")
		switch i {
		case hubDies:
			due(struck, r.history.Ended, lowestHeldC, setpointC, "with its hub dead")
		case hubIsStopped:
			due(struck.Add(hubReacts), r.history.Ended, setpointC, setpointC, "once its hub is stopped")
		case dialIsTurned, dialIsTurnedAlone:
			due(mended, r.history.Ended, turnedToC, turnedToC, "once its resident has turned it")
			w.log.Overrides = 1
		default:
			due(struck, turns[i], lowestHeldC, wallRoomC, "through crashes and with no servers, until its turn")
			due(turns[i].Add(hubReacts), turns[i].Add(hubReacts+time.Second), setpointC, setpointC+1, "in its first turn after the cancel")
		}
	}
	return ctx.Err()
}

// firstTurns returns when each hub that still follows its plan may restart. A cancel must have ended its cut by one time, and brought its turn before another.
func (r *run) firstTurns(ctx context.Context, cutEnd, formerEnd time.Time) (map[int]time.Time, error) {
	turns := map[int]time.Time{}
	for _, i := range []int{hubCrashes, hubCrashesAlone, hubIsLeftAlone} {
		home := r.history.Transformers[0].Homes[i].ID
		record, err := readRecord(ctx, r.admin, schema.RecordQuery{Home: home, Kind: string(schema.EntryPlan)})
		if err != nil || len(record) == 0 {
			return nil, errors.Join(fmt.Errorf("no plan of %s can be read", home), err)
		}
		plan := record[len(record)-1].Plan
		if turns[i] = plan.Restart.Start().Time(); plan.Restart < max(1, plan.CutEnd) || plan.CutEnd.Start().Time().After(cutEnd) || !turns[i].Before(formerEnd) {
			r.incident(audit.Hubs, "%s after a cancel, %s has the plan %+v", cancelReaches, home, plan)
		}
	}
	return turns, nil
}

func (c *cluster) strikeHubs(ctx context.Context, walls [hubCount]*wall) error {
	crash := func(w *wall) error {
		w.endHub(syscall.SIGKILL)
		return w.startHub()
	}
	c.run.fault("strike the hubs")
	walls[hubDies].endHub(syscall.SIGKILL)
	walls[hubIsStopped].endHub(syscall.SIGTERM)
	walls[dialIsTurned].set(turnedToC)
	first := crash(walls[hubCrashes])
	sleep(ctx, hubReacts)
	c.run.fault(powerCycle)
	restart, second := blow{server: c.servers[0]}.cutPower()
	walls[dialIsTurnedAlone].set(turnedToC)
	third := crash(walls[hubCrashesAlone])
	sleep(ctx, hubReacts)
	return errors.Join(first, second, third, restart(), c.run.awaitWhole(ctx))
}
