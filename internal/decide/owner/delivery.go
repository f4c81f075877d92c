package owner

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// A plan is repeated after firstRetry, and then after twice as long each time, up to longestRetry.
	firstRetry   = 4 * protocol.Second
	longestRetry = 256 * protocol.Second
	// shedRetry takes the place of firstRetry for a shed's plans, which are few and cannot wait.
	shedRetry = protocol.Second
	// answerGap spares a device that sends a backlog of reports from getting its plan once for each.
	answerGap = 2 * protocol.Second
	// While a longQueue of unanswered plans shrinks by one in drainingShare each second, they are more likely
	// queued than lost. Repeats would only lengthen the queue, so a plan waits up to queueTime for its first.
	drainingShare = 10
	longQueue     = 1000
	queueTime     = 16 * protocol.Second
	// armingTime is how long after a call reaches a large shard its other work gives way.
	armingTime = 5 * protocol.Second
)

// ownerDelivery is the part of an Owner that sends plans to devices and takes their reports.
type ownerDelivery struct {
	contacts []contact // by slot
	ahead    generationsAhead
	mail     mailbag
	// reportGap is the usual time between a device's reports.
	reportGap protocol.Millis
	// absencesAt is when it last compared who is unavailable with what the state says.
	absencesAt protocol.Instant
}

// delivery is the state of one device's offered plan.
type delivery struct {
	// owedSince is when it was sent the first of the plans that it has yet to answer.
	owedSince protocol.Instant
	// answered is the last offered plan that a report has named, whether or not that is committed.
	answered protocol.Version

	issuedAt, sentAt, answeredAt protocol.Instant
	retry                        protocol.Millis
	listed                       bool // in mailbag.waiting
}

// offer pushes a device's newest issued plan, if the device has not answered it and it is new to this owner.
// Only committed state is read here, which is why no plan can leave before its booking is durable.
func (o *Owner) offer(slot grid.Slot) {
	c := &o.contacts[slot]
	c.held, c.acknowledged = unseen, nil
	var plan *protocol.Plan
	if account := o.state.Account(slot); account != nil {
		c.acknowledged = account.Acknowledged()
		if plan = account.Newest(); plan != nil && (plan.Version <= account.Held || o.state.TakenBack(account, o.now.Minute())) {
			plan = nil
		}
	}
	if plan == c.offered {
		return
	}
	if c.offered == nil {
		c.owedSince = o.now
	}
	c.offered = plan
	if plan != nil {
		c.issuedAt = o.now
		o.push(slot)
	}
}

// offerLapsed offers a plan that was held back once it is too late to adopt, since only the device's refusal can free its minutes.
func (o *Owner) offerLapsed(slot grid.Slot) {
	account := o.state.Account(slot)
	if account != nil && o.contacts[slot].offered == nil && len(account.Unanswered()) > 0 && !o.state.TakenBack(account, o.now.Minute()) {
		o.offer(slot)
	}
}

// Reachable says that a device has begun to listen. It is sent any plan that it has yet to answer.
func (o *Owner) Reachable(now protocol.Instant, slot grid.Slot) {
	if int(slot) < len(o.contacts) && o.contacts[slot].offered != nil {
		o.now = now
		o.push(slot)
	}
}

// push sends a device's offered plan, and starts its back-off afresh.
func (o *Owner) push(slot grid.Slot) {
	c := &o.contacts[slot]
	c.sentAt, c.answeredAt, c.retry = o.now, o.now, firstRetry
	if o.servesShed(c.offered) {
		c.retry = shedRetry
	}
	o.send(slot, protocol.Downlink{Plan: c.offered})
	if !c.listed {
		c.listed, o.mail.waiting = true, append(o.mail.waiting, slot)
	}
}

// planFor returns the plan with which to answer a report, if the report is behind.
func (o *Owner) planFor(c *contact, r *protocol.Report) *protocol.Plan {
	if c.offered == nil || max(r.Held, r.Declined) >= c.offered.Version || !o.elapsed(c.answeredAt, answerGap) || o.queued(c) {
		return nil
	}
	c.sentAt, c.answeredAt = o.now, o.now
	return c.offered
}

// resend repeats plans that are still unanswered. It repeats one that is too
// late to adopt as well, because only the device's refusal can free its minutes.
func (o *Owner) resend() {
	m, listed := &o.mail, len(o.mail.waiting)
	m.waiting = slices.DeleteFunc(m.waiting, func(slot grid.Slot) bool {
		c := &o.contacts[slot]
		c.listed = c.offered != nil
		return !c.listed
	})
	m.draining = len(m.waiting) >= longQueue && (listed-len(m.waiting))*drainingShare >= listed
	for _, slot := range m.waiting {
		if c := &o.contacts[slot]; o.elapsed(c.sentAt, c.retry) && !o.queued(c) {
			c.sentAt, c.retry = o.now, min(2*c.retry, longestRetry)
			o.send(slot, protocol.Downlink{Plan: c.offered})
		}
	}
}

// arming reports whether a call is probably being booked or delivered, in a shard large enough for that to take time.
func (o *Owner) arming() bool {
	return len(o.contacts) >= longQueue && !o.elapsed(o.calledAt, armingTime)
}

// queued reports whether a device's plan, or its answer, is probably still waiting its turn on the way, and may wait for that.
func (o *Owner) queued(c *contact) bool {
	return o.mail.draining && !o.elapsed(c.issuedAt, queueTime) && !o.servesShed(c.offered)
}

func (o *Owner) send(slot grid.Slot, d protocol.Downlink) {
	if d.Plan != nil {
		o.stats.PlansSent++
	}
	o.effects.Downlinks = append(o.effects.Downlinks, Downlink{slot, d})
}
