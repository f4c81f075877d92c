package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// DrillsFile is where a run keeps the timeline that Drills drew for it.
const DrillsFile = "drills.yaml"

// The drills' events, by what each is called after or beside.
const (
	previewed   = "previewed"
	unpreviewed = "unpreviewed"
	withKill    = "with-a-kill"
	crowding    = "crowding"
	retargeted  = "retargeted"
)

const (
	// previewLead is how long before its call a preview is asked for. An operator reads it meanwhile.
	previewLead = 15 * protocol.Second
	// Followers catch up within settling of a call or a cancel.
	settling = 20 * protocol.Second
	// secondRound is how long after a call every section has been planned again, which brings in more homes.
	secondRound = 58 * protocol.Second
	// statusLead is how long before its cancel an operator looks at an event.
	statusLead = 5 * protocol.Second
	// feedLasts is for how much of a cut the live feed is read.
	feedLasts   = 90 * protocol.Second
	inForcePoll = 100 * time.Millisecond
)

// Drills returns a file to lay over a scenario, which replaces its timeline with fleet-wide calls. Their starts, lengths and asks
// are drawn at random, so that no answer can be kept ready. Links are made perfect, so that every wait is the cluster's.
func Drills(s *scenario.Scenario, random *rand.Rand) []byte {
	var text strings.Builder
	at, opens := s.Start.Add(firstStep), s.Start.Add(10*protocol.OneMinute)
	step := func(at protocol.Instant, format string, args ...any) {
		local := s.Local(at)
		fmt.Fprintf(&text, "- {at: '%v:%06.3f', do: %s}\n", local, (local.OfDay % protocol.OneMinute).Seconds(), fmt.Sprintf(format, args...))
	}
	call := func(event string, after protocol.Instant) (end protocol.Instant) {
		start, minutes, ask := drawCall(random, after)
		step(at, "call_event, event: %s, scope: all, start: %v, duration_min: %d, ask_kw_per_home: %.2f", event, s.Local(start), minutes, ask)
		return start.Add(protocol.Millis(minutes) * protocol.OneMinute)
	}
	text.WriteString("links:\n  unreachable_pct_at_any_time: 0\n  message_loss_pct: {wifi: 0, cellular: 0}\n  reorder_pct: 0\n")
	text.WriteString("  one_way_delay_s: {wifi: &none {p50: 0, p95: 0, p99: 0, max: 0}, cellular: *none}\ntimeline:\n")
	cancel := func(event string, after protocol.Millis) {
		step(at.Add(after), "cancel_event, event: %s", event)
		at = at.Add(after + settling)
	}
	if call(withKill, opens); s.Run.Servers >= 3 {
		step(at.Add(300), "kill_servers, which: {pick: busiest}, restart_after_s: 10")
	}
	cancel(withKill, settling+10*protocol.Second)
	call(unpreviewed, opens)
	cancel(unpreviewed, secondRound)
	at = at.Add(previewLead)
	end := call(previewed, opens)
	at = at.Add(settling)
	call(crowding, end.Add(8*protocol.Hour))
	at = at.Add(2 * settling)
	step(at, "cancel_event, event: %s", previewed)
	step(at, "cancel_event, event: %s", crowding)
	at = at.Add(settling)
	start := (at.Add(settling).Minute() + 1).Start()
	step(at, "call_event, event: %s, scope: all, start: %v, duration_min: 120, ask_kw_per_home: 0.3", retargeted, s.Local(start))
	for i, least := range []int{40, 10, 50} { // up, down and up
		step(start.Add(protocol.OneMinute+protocol.Millis(i)*settling/2), "retarget_event, event: %s, ask_kw_per_home: %.2f", retargeted, float64(least+random.IntN(20))/100)
	}
	fmt.Fprintf(&text, "run: {end: %v, clock_speedup_x: 1}\n", s.Local(start.Add(feedLasts+3*settling/2)))
	return []byte(text.String())
}

// drawCall draws a cut that starts within an hour of a time.
func drawCall(random *rand.Rand, after protocol.Instant) (start protocol.Instant, minutes int, askKWPerHome float64) {
	return (after.Minute() + protocol.Minute(random.IntN(60))).Start(), 60 + random.IntN(181), float64(30+random.IntN(121)) / 100
}

// drill does what goes with each step of the timeline.
func (b *bench) drill(ctx context.Context, at protocol.Instant, step *scenario.Step) error {
	switch {
	case step.Do == scenario.CancelEvent && (step.Event == withKill || step.Event == unpreviewed) && b.until(ctx, at.Add(-statusLead)):
		return b.timeCancel(ctx, step.Event, at)
	case step.Do != scenario.CallEvent:
	case step.Event == previewed && b.until(ctx, at.Add(-previewLead)):
		offer, err := b.timePreview(ctx, b.world.Instant(step.Start), step.DurationMin, step.AskKWPerHome)
		if b.shown.Store(&offer.FirmKW); err == nil && b.Clock.Now() > at {
			err = errors.New("the preview came after its call was due")
		}
		return err
	case step.Event == crowding && b.until(ctx, at):
		return b.timeUrgentChanges(ctx)
	case step.Event == retargeted && b.until(ctx, at):
		return b.timeFeed(ctx, b.world.Instant(step.Start).Add(feedLasts))
	}
	return nil
}

func (b *bench) drilled() bool {
	return slices.ContainsFunc(b.world.Timeline, func(step scenario.Step) bool { return step.Event == previewed })
}

// confirm has a call confirm its preview, as the console's does.
func (b *bench) confirm(call *schema.Call) {
	if call.Name == previewed {
		call.ShownKW = b.shown.Load()
	}
}

// timeCancel waits until a cancel is in force in 99% of the homes that had plans.
func (b *bench) timeCancel(ctx context.Context, name string, asked protocol.Instant) error {
	event, err := b.awaitEvent(ctx, name, func(e schema.Event) bool { return e.Decision != schema.Pending })
	if err != nil || event.Decision == schema.Refused {
		return errors.Join(err, fmt.Errorf("%s was not admitted: %s", name, event.Reason))
	}
	status, err := b.admin.EventStatus(ctx, event.ID)
	if err == nil && b.until(ctx, asked) {
		_, err = b.awaitEvent(ctx, name, func(e schema.Event) bool { return e.Cancelled })
	}
	if err == nil {
		err = b.awaitInForce(ctx, schema.OutstandingQuery{Event: event.ID}, status.Homes.Planned/100)
	}
	if err == nil {
		b.record(cancelInForce, b.Clock.Now().Sub(asked).Seconds())
	}
	return err
}

// awaitEvent waits until there is an event of some name that meets a condition.
func (b *bench) awaitEvent(ctx context.Context, name string, met func(schema.Event) bool) (event schema.Event, err error) {
	err = poll(ctx, func() (bool, error) {
		events, err := b.admin.Events(ctx)
		i := slices.IndexFunc(events, func(e schema.Event) bool { return e.Call.Name == name && met(e) })
		if i >= 0 {
			event = events[i]
		}
		return i >= 0, err
	})
	return event, err
}

// awaitInForce waits until a change is outstanding in no more than some homes that are in touch.
func (b *bench) awaitInForce(ctx context.Context, query schema.OutstandingQuery, homes int) error {
	return poll(ctx, func() (bool, error) {
		left, err := b.admin.Outstanding(ctx, query)
		return left.Shards == 0 && left.Reachable <= homes, err
	})
}

func poll(ctx context.Context, done func() (bool, error)) error {
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if !clock.Sleep(ctx, inForcePoll) {
			return ctx.Err()
		}
	}
}
