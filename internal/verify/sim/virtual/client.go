package virtual

import (
	"context"
	"slices"
	"time"

	api "northmere.example/rebound/client"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// A simulated client and server wait as long as real ones.
	patience       = protocol.Millis(api.DefaultPatience / time.Millisecond)
	serverPatience = protocol.Millis(host.Patience / time.Millisecond)
	deliveryGrace  = protocol.Millis(backend.DeliveryGrace / time.Millisecond)
	retryPause     = protocol.Second / 10
)

var errUnavailable = schema.Errorf(schema.Unavailable, "no server with a majority answered")

// client is an operator's connection to one server. Its methods must be called from a task.
type client struct {
	*product
	by     string
	server *server // nil if none is running
}

func (p *product) client(by, via string) operator.Client { return p.connect(by, via) }

// connect takes any working server if there is none of the kind asked for.
func (p *product) connect(by, via string) *client {
	c := p.cluster
	candidates := slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool {
		working := slices.Contains(c.working, s)
		return s.upAt > p.now || working == (via == "minority") || via == "other" && s == c.lastCalled
	})
	if len(candidates) == 0 {
		candidates = c.working
	}
	if len(candidates) == 0 {
		return &client{product: p, by: by}
	}
	return &client{p, by, candidates[c.chance.Below(len(candidates))]}
}

func (p *product) called(c operator.Client) {
	if to := c.(*client).server; to != nil {
		p.cluster.lastCalled = to
	}
}

func (c *client) working() bool { return slices.Contains(c.cluster.working, c.server) }

// wait returns once done says so, and fails if the server or the run does first.
func (c *client) wait(done func() bool) error {
	if !c.await(patience, func() bool { return done() || !c.working() }) || !c.working() || !done() {
		return errUnavailable
	}
	return nil
}

// commit puts a command through the control group's log.
func (c *client) commit(command *control.Command) (outcome control.Outcome, err error) {
	if c.server != nil && !c.working() {
		c.Sleep(serverPatience)
		return outcome, errUnavailable
	}
	if err := c.wait(func() bool { return c.coordinator != nil }); err != nil {
		return outcome, err
	}
	if command.NeedsTrustedClock() && c.lead.doubted {
		return outcome, schema.Errorf(schema.Unavailable, "the leader's clock disagrees with its peers'")
	}
	lead, applied := c.lead, false
	command.At, err = c.clock(), errUnavailable
	c.log.propose(c.now, controlEntry{command, func(o control.Outcome, e error) { outcome, err, applied = o, e, true }})
	if err := c.wait(func() bool { return applied || c.lead != lead }); err != nil {
		return control.Outcome{}, err
	}
	return outcome, err
}

// deliver commits a command, and gives the shards a while to follow. The command is durable without them.
func (c *client) deliver(command *control.Command) (control.Outcome, error) {
	outcome, err := c.commit(command)
	if err != nil {
		return outcome, err
	}
	mark, giveUp := c.state.Queued(), c.now.Add(deliveryGrace)
	return outcome, c.wait(func() bool { return c.state.DeliveredThrough(mark) || c.now >= giveUp })
}

// gather returns a reply from each of some shards. For a while it repeats a request to one that has no owner.
func (c *client) gather(shards []grid.Shard, request func(grid.Shard) owner.Request) []owner.Reply {
	replies := slices.Repeat([]owner.Reply{{Err: errUnavailable}}, len(shards))
	unanswered := func(reply owner.Reply) bool { return reply.Err != nil && reply.Err.Code == schema.Unavailable }
	for giveUp := c.now.Add(serverPatience); ; {
		open := 0
		for i, to := range shards {
			if unanswered(replies[i]) {
				open++
				c.ask(to, request(to), func(reply owner.Reply) { replies[i], open = reply, open-1 })
			}
		}
		if c.wait(func() bool { return open == 0 }) != nil || !slices.ContainsFunc(replies, unanswered) || c.now >= giveUp || !c.Sleep(retryPause) {
			return slices.Clone(replies)
		}
	}
}

// Call implements operator.Client.
func (c *client) Call(_ context.Context, call schema.Call) (event schema.Event, err error) {
	outcome, err := c.commit(control.CallCommand(c.by, call))
	if err != nil {
		return event, err
	}
	if err := c.wait(func() bool {
		event, err = c.state.Event(outcome.Event, c.clock())
		return err != nil || event.Decision != schema.Pending
	}); err != nil {
		return schema.Event{}, err
	}
	return event, err
}

// Change implements operator.Client.
func (c *client) Change(_ context.Context, id protocol.EventID, change schema.ChangeRequest) (schema.ChangeResult, error) {
	outcome, err := c.deliver(control.ReviseCommand(c.by, id, change))
	if err != nil {
		return schema.ChangeResult{}, err
	}
	return c.state.ChangeResult(outcome, c.clock())
}

// Events implements operator.Client.
func (c *client) Events(context.Context) ([]schema.Event, error) {
	return c.state.Events(c.clock()), nil
}

// Reduction implements operator.Client.
func (c *client) Reduction(_ context.Context, id protocol.EventID, query schema.ReductionQuery) (schema.Reduction, error) {
	shards, err := c.state.EventShards(id)
	if err != nil {
		return schema.Reduction{}, err
	}
	ask := &owner.ReductionQuery{Event: id, ReductionQuery: query}
	views, missing := make([]*owner.View, len(shards)), 0
	for i, reply := range c.gather(shards, func(grid.Shard) owner.Request { return owner.Request{Query: &owner.Query{Reduction: ask}} }) {
		if views[i] = reply.View; reply.Err != nil {
			views[i], missing = new(owner.View), missing+1
		}
	}
	report, err := ask.Merge(views, func(i int) (*settle.Book, error) { return settle.Open(c.shards[shards[i]-1].settlements[id]...) })
	report.MissingShards = missing
	return report, err
}

// Derate implements operator.Client.
func (c *client) Derate(_ context.Context, transformer string, derate schema.Derate) error {
	change := &control.Derate{Transformer: transformer, Limit: protocol.WattsOf(derate.LimitKW), PctOfBefore: derate.PctOfBefore}
	_, err := c.deliver(&control.Command{By: c.by, RequestID: derate.RequestID, Change: change})
	return err
}

// MoveHome implements operator.Client.
func (c *client) MoveHome(_ context.Context, home string, move schema.Move) error {
	_, err := c.deliver(&control.Command{By: c.by, Change: &control.MoveHome{Home: home, Transformer: move.Transformer}})
	return err
}

// UnenrolHome implements operator.Client.
func (c *client) UnenrolHome(_ context.Context, home string) error {
	_, err := c.deliver(&control.Command{By: c.by, Change: &control.Unenrol{Home: home}})
	return err
}
