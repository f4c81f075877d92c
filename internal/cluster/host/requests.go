package host

import (
	"context"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// inputDepth bounds the requests and meter readings that wait for an owner.
const inputDepth = 1024

var errNotOwner = schema.Errorf(schema.Unavailable, "the shard is changing owner; try again")

// openRequest is one that the owner has yet to answer. reply may be read once done is closed.
type openRequest struct {
	reply owner.Reply
	done  chan struct{}
}

func (r *openRequest) answer(reply owner.Reply) {
	r.reply = reply
	close(r.done)
}

// request has this server's owner answer.
func (g *Shard) request(ctx context.Context, request owner.Request) (*owner.Reply, error) {
	if onlyReads(&request) {
		// A read commits nothing, so only this shows that no other server has taken over.
		if err := g.host.Node.Barrier(ctx, replica.GroupID(g.id)); err != nil {
			return nil, err
		}
	}
	if request.Readings != nil {
		g.hearMeters(request.Readings)
	}
	open := &openRequest{done: make(chan struct{})}
	defer g.traceRequest(&request).End()
	queue := g.queueFor(&request)
	err := g.send(queue, func(o *owner.Owner, now protocol.Instant) {
		if o == nil || ctx.Err() != nil {
			open.answer(owner.Reply{Err: errNotOwner})
			return
		}
		g.lastID++
		request.ID, g.open[g.lastID] = g.lastID, open
		o.Request(now, &request)
	})
	if err == nil {
		err = g.host.await(ctx, open.done)
	}
	if err != nil && (request.Preview != nil || request.Query != nil && (request.Query.Overloads != nil || request.Query.Pickup != nil || request.Query.Needs != nil || request.Query.Rest != nil)) {
		post(queue, func(o *owner.Owner, _ protocol.Instant) {
			if o != nil {
				o.Abandon(request.ID)
			}
		})
		signal(g.wake)
	}
	switch {
	case err != nil:
		return nil, err
	case open.reply.Err != nil:
		return nil, open.reply.Err
	}
	return &open.reply, nil
}

func onlyReads(request *owner.Request) bool { return request.Query != nil || request.Preview != nil }

func (g *Shard) queueFor(request *owner.Request) chan input {
	switch q := request.Query; {
	case q != nil && (q.Outstanding != nil || q.Home != "" || q.AsSurveyed || q.Rest != nil || q.Emigrants || q.Answered != nil):
		return g.brief.queue
	case q != nil || request.Preview != nil || request.History != nil || request.Houses != nil:
		return g.optional.queue
	}
	return g.inputs
}

// meter returns the input that gives readings to an owner. They are soft state, so nobody waits.
func (g *Shard) meter(readings []grid.MeterReading) input {
	g.hearMeters(readings)
	return func(o *owner.Owner, now protocol.Instant) {
		for i := 0; o != nil && i < len(readings); i++ {
			o.Meter(now, readings[i])
		}
	}
}

func (g *Shard) send(queue chan<- input, work input) error {
	if _, epoch := g.Lease(); epoch == 0 && g.host.Node.Leader(replica.GroupID(g.id)) != g.host.Node.ID() {
		return errNotOwner
	}
	if !post(queue, work) {
		return schema.Errorf(schema.Unavailable, "shard %d has too many requests in hand; try again", g.id)
	}
	signal(g.wake)
	return nil
}
