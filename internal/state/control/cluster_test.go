package control_test

import (
	"fmt"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var evening = protocol.InstantOf(time.Date(2027, time.January, 18, 21, 0, 0, 0, time.UTC))

// cluster runs the control group and real shards, one message or commit at a time.
type cluster struct {
	*testing.T
	now   protocol.Instant
	timer protocol.Millis
	// restarts counts those of all servers.
	restarts uint64

	state       *control.State
	coordinator *coordinator.Coordinator
	shards      []*testShard // by shard, less one
	inFlight    []func()
	// sent holds every request that a coordinator ever made.
	sent []coordinator.Request
	// lose, if not nil, picks the requests that never arrive.
	lose func(coordinator.Request) bool
	// quiet stops the devices' reports, so that a new owner has only what the last one saved.
	quiet bool
}

type testShard struct {
	state       *shard.State
	owner       *owner.Owner // nil while the shard is down
	term, index uint64
	open        map[uint64]func(owner.Reply)
	released    int // plans
	rows        rows
}

func newCluster(t *testing.T, shards int) *cluster {
	c := &cluster{T: t, now: evening, state: control.New(shards)}
	c.coordinator = coordinator.New(c.state, c.ageOf)
	for range shards {
		c.shards = append(c.shards, &testShard{state: shard.New(), rows: rows{}})
		c.elect(c.shards[len(c.shards)-1])
	}
	return c
}

func (c *cluster) ageOf(reading control.Timer) (protocol.Millis, bool) {
	if reading.Run != c.restarts {
		return 0, false
	}
	return c.timer - protocol.Millis(reading.Elapsed.Milliseconds()), true
}

// loaded returns a cluster with a feeder in each of three shards, on a cold day.
func loaded(t *testing.T) *cluster {
	c := newCluster(t, 3)
	c.do(&control.Import{Rows: town(3, 1).Rows()})
	c.do(&control.SetWeather{Zones: []grid.Weather{{Zone: "town", Points: []grid.Temperature{{At: evening.Minute(), Outdoor: -800}}}}})
	return c
}

// town returns feeders f0, f1 and so on, each with transformers such as f0-t0 of ten homes with heat pumps.
func town(feeders, transformers int) grid.Fleet {
	var fleet grid.Fleet
	for f := range feeders {
		for t := range transformers {
			id := fmt.Sprintf("f%d-t%d", f, t)
			fleet.Transformers = append(fleet.Transformers, grid.Transformer{
				ID: id, Feeder: fmt.Sprint("f", f), Region: fmt.Sprint("r", f%2), WeatherZone: "town", Nameplate: 75_000, Limit: 75_000,
			})
			for h := range 10 {
				home := fmt.Sprint(id, "-h", h)
				fleet.Homes = append(fleet.Homes, grid.Home{ID: home, Transformer: id, FloorBelow: 250})
				fleet.Devices = append(fleet.Devices, grid.Device{ID: home + "-hp", Home: home, Kind: grid.HeatPump, Rated: 3000})
			}
		}
	}
	return fleet
}

func smallCall(requestID string, scope ...string) schema.Call {
	start := (evening.Minute() + 20).Start().Time()
	return schema.Call{RequestID: requestID, Scope: scope, Start: start, DurationMin: 60, AskKWPerHome: 0.1, ReboundCeilingPct: 200}
}

// recode returns v as a replica would read it.
func recode[T any, P interface {
	*T
	wire.Message
}](t *testing.T, v P) P {
	t.Helper()
	read := P(new(T))
	if err := wire.Decode(wire.Append(nil, v), read); err != nil {
		t.Fatal(err)
	}
	return read
}

// apply commits an operator's command.
func (c *cluster) apply(command *control.Command) (control.Outcome, error) {
	command.At = c.now
	return c.state.Apply(recode(c.T, command))
}

func (c *cluster) must(command *control.Command) control.Outcome {
	c.Helper()
	outcome, err := c.apply(command)
	if err != nil {
		c.Fatal(err)
	}
	return outcome
}

// do commits a change and lets the shards follow.
func (c *cluster) do(change control.Change) {
	c.Helper()
	c.must(&control.Command{By: "ann", Change: change})
	c.settle()
}

func (c *cluster) call(call schema.Call) schema.Event {
	c.Helper()
	id := c.must(control.CallCommand("ann", call)).Event
	c.settle()
	return c.event(id)
}

func (c *cluster) event(id protocol.EventID) schema.Event {
	c.Helper()
	event, err := c.state.Event(id, c.now)
	if err != nil {
		c.Fatal(err)
	}
	return event
}

func (c *cluster) shardOf(transformer string) *testShard {
	_, id, _ := c.state.Directory.Transformer(transformer)
	return c.shards[id-1]
}

// settle runs until the coordinator has nothing left to do, and returns the number of steps.
func (c *cluster) settle() (steps int) {
	c.Helper()
	for ; !c.coordinator.Idle() || len(c.inFlight) > 0; steps++ {
		if c.step(); steps > 100_000 {
			c.Fatal("the coordinator never finished")
		}
	}
	return steps
}

// step delivers one message or commit. With none in flight, the timer moves on.
func (c *cluster) step() {
	k := c.coordinator
	effects := k.Step(c.now, c.timer)
	for _, command := range effects.Proposals {
		c.inFlight = append(c.inFlight, func() { c.must(command) })
	}
	for _, request := range effects.Requests {
		if c.sent = append(c.sent, request); c.lose != nil && c.lose(request) {
			continue
		}
		c.inFlight = append(c.inFlight, func() {
			c.request(request, func(reply owner.Reply) { k.Reply(c.now, c.timer, &reply) })
		})
	}
	if len(c.inFlight) == 0 {
		c.timer += coordinator.RetryAfter
		return
	}
	next := c.inFlight[0]
	c.inFlight = c.inFlight[1:]
	next()
}

func (c *cluster) request(request coordinator.Request, answer func(owner.Reply)) {
	s := c.shards[request.Shard-1]
	if s.owner == nil {
		answer(owner.Reply{ID: request.ID, Err: schema.Errorf(schema.Unavailable, "no owner")})
		return
	}
	// Coordinators of different terms use the same ids.
	own := recode(c.T, request.Request)
	own.ID = uint64(len(s.open) + 1)
	s.open[own.ID] = func(reply owner.Reply) {
		reply.ID = request.ID
		answer(reply)
	}
	s.owner.Request(c.now, own)
	c.serve(s)
}

// hear has every device report, since nothing is promised for one that never has.
func (c *cluster) hear(s *testShard) {
	for slot := range grid.Slot(len(s.state.Devices)) {
		s.owner.Report(c.now, slot, &protocol.Report{Sequence: 1, Power: protocol.Watts(slot % 2 * 3000), Indoor: 2050, Setpoint: 2050})
	}
}

func (c *cluster) serve(s *testShard) {
	if !c.quiet {
		c.hear(s)
	}
	for s.owner.Tick(c.now) {
	}
	effects, term, open := s.owner.Take(), s.term, s.open
	for _, command := range effects.Proposals {
		c.inFlight = append(c.inFlight, func() {
			if s.term == term {
				c.commit(s, command)
			}
		})
	}
	for _, reply := range effects.Replies {
		c.inFlight = append(c.inFlight, func() { open[reply.ID](reply) })
	}
}

func (c *cluster) commit(s *testShard, command *shard.Command) {
	s.index++
	result := s.state.Apply(recode(c.T, command), s.term, s.index)
	(&record.Writes{Level: s.state.Level, Link: result.Record.Link, Spent: result.Record.Spent}).WriteTo(s.rows)
	for _, block := range result.Record.Blocks {
		for _, entry := range block.Entries {
			if entry.Plan != nil {
				s.released++
			}
		}
	}
	s.owner.Applied(c.now, result)
	c.serve(s)
}

// elect gives a shard a new owner, which has only the last one's snapshot.
func (c *cluster) elect(s *testShard) {
	s.term++
	s.state, s.open = recode(c.T, s.state), map[uint64]func(owner.Reply){}
	s.owner = owner.New(s.state, s.term, c.now, owner.Inherit(s.state, owner.SavesIn(s.rows.scan), nil, c.now, owner.InTurn))
}

// failOver gives the control group a new leader, which has only the last one's snapshot.
func (c *cluster) failOver() {
	c.state = recode(c.T, c.state)
	c.coordinator = coordinator.New(c.state, c.ageOf)
}

// crashes are the ways in which a step can be the last before a failure.
var crashes = map[string]func(*cluster){
	"the leader dies, and what it sent arrives": (*cluster).failOver,
	"the leader dies, and what it sent is lost": func(c *cluster) {
		c.failOver()
		c.inFlight = nil
		c.electAll()
	},
	"every owner dies": (*cluster).electAll,
}

func (c *cluster) electAll() {
	for _, s := range c.shards {
		c.elect(s)
	}
}

// fallenQuiet returns a loaded cluster whose owners have saved what they heard, and will hear no more.
func fallenQuiet(t *testing.T) *cluster {
	c := loaded(t)
	c.now = c.now.Add(protocol.OneMinute)
	for _, s := range c.shards {
		c.serve(s)
	}
	c.settle()
	c.quiet = true
	return c
}

// atEveryStep runs a story once for each step that it takes and each kind of crash after that step.
func atEveryStep(t *testing.T, begin func(*cluster), check func(*cluster)) {
	calm := fallenQuiet(t)
	begin(calm)
	steps := calm.settle()
	check(calm)
	for name, crash := range crashes {
		for survived := range steps {
			t.Run(fmt.Sprint(name, " after step ", survived), func(t *testing.T) {
				c := fallenQuiet(t)
				begin(c)
				for range survived {
					c.step()
				}
				crash(c)
				c.settle()
				check(c)
			})
		}
	}
}
