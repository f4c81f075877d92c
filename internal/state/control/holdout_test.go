package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// largeTown has 1,200 homes, and has been given a salt. Its calls are left undecided.
func largeTown(t *testing.T, level wire.Level, salt uint64) *control.State {
	s := control.New(1)
	s.Level = level
	if _, err := s.Apply(&control.Command{At: evening, Salt: salt, Change: &control.Import{Rows: town(2, 60).Rows()}}); err != nil {
		t.Fatal(err)
	}
	return s
}

func seedFor(t *testing.T, s *control.State, call control.Call) uint64 {
	order, _, err := s.OrderFor(call, evening, s.MaxNotice())
	if err != nil {
		t.Fatal(err)
	}
	return order.Seed
}

func TestOnlyALargeCallHasAHoldoutAndOnlyIfItWantsOne(t *testing.T) {
	s, call, declined := largeTown(t, wire.CurrentFormat, 1), control.Call{Call: smallCall("")}, control.Call{Call: smallCall("")}
	declined.NoHoldout = true
	if seed := seedFor(t, s, call); seed == 0 || seed == seedFor(t, largeTown(t, wire.CurrentFormat, 2), call) {
		t.Errorf("its seed is %d, in clusters with different secrets", seed)
	}
	for name, seed := range map[string]uint64{
		"a call that declines": seedFor(t, s, declined),
		"600 homes":            seedFor(t, s, control.Call{Call: smallCall("", "f0")}),
		"an emergency cut":     seedFor(t, s, control.Call{Call: schema.Call{Start: call.Start, DurationMin: 30}, Shed: "f0-t0"}),
		"a call at level 6":    seedFor(t, largeTown(t, wire.Format6, 1), call),
	} {
		if seed != 0 {
			t.Errorf("%s has a holdout", name)
		}
	}
}

func TestAHoldoutIsSecretUntilTheLastPeakThatKeepsItHasEnded(t *testing.T) {
	c := newCluster(t, 1)
	c.state = largeTown(t, wire.CurrentFormat, 1)
	previewed, series := seedFor(t, c.state, control.Call{Call: smallCall("")}), control.SeriesCommand("ann", seriesOn(0, 2))
	series.At = evening
	if _, err := c.state.Apply(series); err != nil {
		t.Fatal(err)
	}
	for id := protocol.EventID(1); id <= 2; id++ {
		order := c.state.Pending().Order
		decide := &control.Decide{Event: id, Answer: &control.Answer{Decision: schema.Admitted, Firm: 1000}}
		if _, err := c.state.Apply(&control.Command{At: evening, Change: decide}); err != nil || order.Seed != previewed {
			t.Fatalf("peak %d has the seed %d, and its preview had %d: %v", id, order.Seed, previewed, err)
		}
	}
	for minutes, want := range map[protocol.Minute]bool{0: true, 100: true, 2*protocol.Horizon + 79: true, 2*protocol.Horizon + 80: false} {
		if secret := c.state.HoldoutSecret(1, (evening.Minute() + minutes).Start()); secret != want {
			t.Errorf("after %d minutes, it is secret: %v", minutes, secret)
		}
	}
}

func TestAHoldoutIsSecretWhileAChainOfCallsMayKeepIt(t *testing.T) {
	const apart = 7 * 60
	s := largeTown(t, wire.CurrentFormat, 1)
	for i, minutes := range []time.Duration{0, apart, 2 * apart, 5 * apart} {
		call := smallCall(fmt.Sprint("call-", i))
		call.Start = call.Start.Add(minutes * time.Minute)
		decide := &control.Decide{Event: protocol.EventID(i + 1), Answer: &control.Answer{Decision: schema.Admitted, Firm: 1000}}
		for _, change := range []control.Change{&control.Call{Call: call}, decide} {
			if _, err := s.Apply(&control.Command{At: evening, By: "ann", Change: change}); err != nil {
				t.Fatal(err)
			}
		}
	}
	for minutes, want := range map[protocol.Minute][]protocol.EventID{apart + 100: {1, 2, 3, 4}, 2*apart + 100: {4}} {
		if got := s.HoldingOut((evening.Minute() + minutes).Start()); !slices.Equal(got, want) {
			t.Errorf("after %d minutes, the holdouts of %v are secret", minutes, got)
		}
	}
}

func TestAHoldoutIsNoSecretForTheSakeOfOtherFeeders(t *testing.T) {
	s, fleet := largeTown(t, wire.CurrentFormat, 1), town(2, 120)
	changes := []control.Change{&control.Import{Rows: fleet.Rows()}}
	for i, feeder := range []string{fleet.Transformers[0].Feeder, fleet.Transformers[239].Feeder} {
		call := smallCall(feeder, feeder)
		call.Start = call.Start.Add(time.Duration(i) * 7 * time.Hour)
		changes = append(changes, &control.Call{Call: call}, &control.Decide{Event: protocol.EventID(i + 1), Answer: &control.Answer{Decision: schema.Admitted, Firm: 1000}})
	}
	for _, change := range changes {
		if _, err := s.Apply(&control.Command{At: evening, By: "ann", Change: change}); err != nil {
			t.Fatal(err)
		}
	}
	if got := s.HoldingOut((evening.Minute() + 100).Start()); !s.MayHaveHoldout(1) || !slices.Equal(got, []protocol.EventID{2}) {
		t.Errorf("after the first cut, the holdouts of %v are secret", got)
	}
}
