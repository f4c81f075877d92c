package control_test

import (
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// promised sums what the shards hold for an event in the last minute of its cut.
func (c *cluster) promised(id protocol.EventID) (sum commitment.Watts) {
	for _, s := range c.shards {
		if e := s.state.Event(id); e != nil && e.Stage == shard.Admitted {
			for section := range int32(len(s.state.Sections)) {
				sum += e.Promised(section).At(e.End - 1)
			}
		}
	}
	return sum
}

func TestAShedAtAnyMomentOfACallIsDecidedFirstAndTheCallPromisesWhatIsLeft(t *testing.T) {
	for steps := 0; ; steps++ {
		c, wide := loaded(t), smallCall("wide")
		wide.AskKWPerHome = 3
		call := c.must(control.CallCommand("ann", wide)).Event
		for range steps {
			c.step()
		}
		if c.event(call).Decision != schema.Pending {
			break
		}
		began, shed := c.timer, c.must(control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: "shed", DurationMin: 120})).Event
		for c.event(shed).Decision == schema.Pending {
			if c.step(); c.event(call).Decision != schema.Pending {
				t.Fatalf("after %d steps, the shed waited for the call", steps)
			}
		}
		c.settle()
		for _, id := range []protocol.EventID{shed, call} {
			if e := c.event(id); e.AdmittedKW == 0 || e.AdmittedKW != c.promised(id).KW() || c.timer-began > protocol.Second {
				t.Errorf("after %d steps, %q was %s with %v kW in %d ms, and the shards hold %v", steps, e.Call.Name, e.Decision, e.AdmittedKW, c.timer-began, c.promised(id).KW())
			}
		}
	}
}

func TestAShedThatHasBeenDecidedTakesNoOfferBack(t *testing.T) {
	c := loaded(t)
	call := c.must(control.CallCommand("ann", smallCall("wide"))).Event
	shed := c.must(control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: "shed", DurationMin: 5})).Event
	s := c.shardOf("f0-t0")
	for s.state.ReservedFor(0) != call && c.event(call).Decision == schema.Pending {
		c.step()
	}
	if err := s.state.Apply(&shard.Command{Epoch: s.term, At: c.now, Change: &shard.Unreserve{Shed: shed}}, s.term, s.index+1).Err; err == nil || s.state.ReservedFor(0) != call {
		t.Errorf("a late command got %v, and the section is reserved for event %d", err, s.state.ReservedFor(0))
	}
}

func TestAShedWaitsItsTurnAtFormat4(t *testing.T) {
	c := loaded(t)
	c.state.Level = wire.Format4
	for _, command := range []*control.Command{
		control.CallCommand("ann", smallCall("wide")), control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: "shed", DurationMin: 5}),
	} {
		command.Level, command.At = wire.Format4, evening
		if _, err := c.state.Apply(command); err != nil {
			t.Fatal(err)
		}
	}
	if next := c.state.Pending().Order.Event; next != 1 || c.state.Level != wire.Format4 {
		t.Errorf("event %d is next, at level %d", next, c.state.Level)
	}
}
