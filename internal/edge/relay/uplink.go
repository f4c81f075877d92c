package relay

import (
	"maps"
	"slices"
	"time"

	"northmere.example/rebound/internal/model/grid"
)

// Bounds on what a gateway queues for one shard. Telemetry has a small queue of its own, so it is shed first.
const (
	maxUrgentBytes  = 2 << 20
	maxRoutineBytes = 256 << 10
	// Urgent reports wait out an election, but are not replayed after an outage.
	maxOwnerlessWait = 10 * time.Second
	// Urgent reports are kept for this long at least after they are sent, which outlasts finding that an owner has died.
	keepSent     = 3 * time.Second
	maxSentBytes = maxUrgentBytes / 4
)

// owner is a claim and the stream it came on. The zero value means that none is within reach.
type owner struct {
	server *serverStream
	claim  claim
}

// shardQueue is what a gateway has for one shard. The client's lock guards it.
type shardQueue struct {
	shard   grid.Shard
	owner   owner
	changed time.Time // when the owner last did

	devices         map[grid.Slot]presence // connected now
	news            map[grid.Slot]presence // not yet told to the owner
	urgent, routine parcels
	sent            recall
	again           parcels // of those sent, the ones that are due to a new owner
}

// recall holds the urgent reports sent lately. An owner that is replaced may not have committed them,
// and the next would otherwise wait for a repeat over the device's own link, which can take many seconds.
type recall struct {
	older, newer parcels
	since        time.Time // when newer was begun
}

func (r *recall) add(sent parcels, now time.Time) {
	if now.Sub(r.since) >= keepSent {
		*r = recall{older: r.newer, since: now}
	}
	if len(r.newer)+len(sent) <= maxSentBytes {
		r.newer = append(r.newer, sent...)
	}
}

func (c *Client) queue(shard grid.Shard) *shardQueue {
	q := c.shards[shard]
	if q == nil {
		q = &shardQueue{shard: shard, changed: time.Now(), devices: map[grid.Slot]presence{}}
		c.shards[shard] = q
	}
	return q
}

func (q *shardQueue) setOwner(next owner, drops *Drops) {
	if next == q.owner {
		return
	}
	if q.ownerless() > maxOwnerlessWait {
		drops.Add(DropNoOwner, q.urgent.count()+q.routine.count())
		q.urgent, q.routine, q.sent = nil, nil, recall{}
	}
	q.again = slices.Concat(q.sent.older, q.sent.newer)
	q.owner, q.changed, q.news = next, time.Now(), nil
	if next.server != nil {
		q.news = maps.Clone(q.devices)
		next.server.flush()
	}
}

func (q *shardQueue) ownerless() time.Duration {
	if q.owner.server != nil {
		return 0
	}
	return time.Since(q.changed)
}

func (q *shardQueue) tell(p presence) {
	if q.owner.server == nil {
		return // the next owner is told everything
	}
	if q.news == nil {
		q.news = map[grid.Slot]presence{}
	}
	q.news[p.Slot] = p
	q.owner.server.hasUrgent = true
}

// appendFrame moves all that is queued into a frame.
func (q *shardQueue) appendFrame(b []byte) []byte {
	q.sent.add(q.urgent, time.Now())
	// Repeats are not recalled afresh, or a shard that kept moving would be sent them for ever.
	if len(q.again) > 0 {
		q.urgent, q.again = append(q.again, q.urgent...), nil
	}
	if len(q.news)+len(q.urgent)+len(q.routine) == 0 {
		return b
	}
	message := upward{Shard: q.shard, Urgent: q.urgent, Routine: q.routine}
	for _, p := range q.news {
		message.Presence = append(message.Presence, p)
	}
	q.news, q.urgent, q.routine = nil, nil, q.routine[:0]
	return appendFrame(b, &message)
}

// Announce records that a device is connected, and whether it listens for
// downlinks. Each announcement that it listens prompts the owner to send.
func (c *Client) Announce(grant Grant, listening bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	q, p := c.queue(grant.Shard), presence{grant.Slot, grant.Serial, listening, grant.Mark}
	q.devices[grant.Slot] = p
	q.tell(p)
}

// Withdraw records that a device's last connection has closed.
func (c *Client) Withdraw(grant Grant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	q := c.queue(grant.Shard)
	delete(q.devices, grant.Slot)
	q.tell(presence{Slot: grant.Slot, Serial: grant.Serial, Mark: grant.Mark})
}

// Report queues an encoded report for the device's owner, and returns false if it was dropped.
func (c *Client) Report(grant Grant, payload []byte, urgent bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	q := c.queue(grant.Shard)
	lane, limit := &q.routine, maxRoutineBytes
	if urgent {
		lane, limit = &q.urgent, maxUrgentBytes
	}
	switch {
	case q.ownerless() > maxOwnerlessWait:
		c.drops.Add(DropNoOwner, 1)
		return false
	case len(*lane) >= limit:
		c.drops.Add(shed(urgent), 1)
		return false
	}
	*lane = lane.with(grant, payload)
	if server := q.owner.server; server != nil {
		server.hasRoutine = true
		server.hasUrgent = server.hasUrgent || urgent || len(*lane) >= eagerFlushBytes
	}
	return true
}

// Flush starts sending to each server for which announcements or urgent reports
// are queued, or, with telemetry set, anything at all. What is never flushed leaves with the next heartbeat.
func (c *Client) Flush(telemetry bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, server := range c.servers {
		if server.hasUrgent || telemetry && server.hasRoutine {
			server.flush()
		}
	}
}

// Ownerless returns for how long a shard has had no owner within reach.
func (c *Client) Ownerless(shard grid.Shard) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.queue(shard).ownerless()
}
