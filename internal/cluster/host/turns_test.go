package host

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/sim/tasks"
	"northmere.example/rebound/protocol"
)

// bench is one shard with two devices, whose log, clock and timer move only when the test moves them.
type bench struct {
	Replica
	Link
	*Shard
	tasks   *tasks.Tasks
	timer   time.Duration
	trusted bool
	log     []func()
}

func newBench(t *testing.T, changes ...shard.Change) *bench {
	b := &bench{timer: time.Second}
	b.tasks = &tasks.Tasks{Timer: func() time.Duration { return b.timer }}
	t.Cleanup(b.tasks.Stop)
	h := New(Surroundings{Shards: 1, Scheduler: b.tasks, Clock: b, Link: b, Log: slog.New(slog.DiscardHandler), SurvivePanics: true, Propose: b.propose})
	h.Attach(b)
	b.Shard = h.Shard(1)
	fleet := grid.Fleet{Transformers: []grid.Transformer{{ID: "t", Feeder: "f", Limit: 50_000}}}
	for _, id := range []string{"a", "b"} {
		fleet.Homes = append(fleet.Homes, grid.Home{ID: id, Transformer: "t"})
		fleet.Devices = append(fleet.Devices, grid.Device{ID: id, Home: id, Kind: grid.HeatPump, Rated: 3000})
	}
	for _, change := range append([]shard.Change{&shard.Enrol{Fleet: fleet}}, changes...) {
		b.ApplyCommand(&shard.Command{Level: wire.CurrentFormat, Epoch: 1, At: b.Now(), Change: change}, 1, 1)
	}
	b.Lead(1)
	return b
}

func (b *bench) Now() protocol.Instant {
	return 1_800_000_000_000 + protocol.Instant(b.timer.Milliseconds())
}
func (b *bench) Trusted() bool                                  { return b.trusted }
func (b *bench) Barrier(context.Context, replica.GroupID) error { return nil }
func (b *bench) Own(grid.Shard, uint64)                         {}
func (b *bench) Disown(grid.Shard)                              {}

func (b *bench) propose(_ replica.GroupID, term uint64, command any, done func(any, error)) {
	b.log = append(b.log, func() {
		b.ApplyCommand(command.(*shard.Command), term, 1)
		done(nil, nil)
	})
}

// pass gives the shard its turns for a time, and commits what it proposes unless the disk is stalled.
func (b *bench) pass(d time.Duration, stalled bool) {
	for end := b.timer + d; b.timer < end; b.timer += 50 * time.Millisecond {
		b.Turn(true)
		b.tasks.Resume()
		for ; !stalled && len(b.log) > 0; b.log = b.log[1:] {
			b.log[0]()
		}
	}
}

func TestDatingARestoresDoubtLosesNothingThatDevicesHaveSaid(t *testing.T) {
	b := newBench(t, &shard.Overrule{})
	b.state.Generation, b.state.DoubtUndated = 1, true
	for i := range b.state.Devices {
		b.state.Devices[i].UnsureUntil = b.Now().Minute() + 100
	}
	for slot := range grid.Slot(2) { // the second waits for the first to be committed
		b.pass(time.Second, true)
		b.Report(slot, &protocol.Report{Sequence: 1})
	}
	b.trusted = true
	b.pass(time.Second, true)
	b.pass(time.Second, false)
	if b.state.DoubtUndated || b.state.Unsure(b.state.Transformers[0], b.Now().Minute()) {
		t.Errorf("undated: %v; the devices are %+v", b.state.DoubtUndated, b.state.Devices)
	}
}

func TestAnOwnerThatPanicsIsReplacedAndStopsNoServer(t *testing.T) {
	b := newBench(t)
	b.trusted = true
	b.pass(time.Second, false)
	first, told := b.owner, false
	b.inputs <- func(*owner.Owner, protocol.Instant) { panic("a fault in the planner") }
	b.inputs <- func(o *owner.Owner, _ protocol.Instant) { told = o == nil }
	if b.pass(time.Minute, true); b.owner != nil || !told {
		t.Errorf("there is an owner though the last one's commands may be in flight, or the next request was not answered")
	}
	if b.pass(time.Second, false); b.owner == nil || b.owner == first || !slices.Equal(b.host.failedShards(), []grid.Shard{1}) {
		t.Errorf("there is no new owner, or the failures are %v", b.host.failedShards())
	}
	if b.timer += time.Hour; len(b.host.failedShards()) > 0 {
		t.Error("the alarm lasts")
	}
}
