package owner

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

const (
	usualReportGap   = 10 * protocol.Second
	longestReportGap = 15 * protocol.OneMinute
	// missedReports is how many a device must miss to count as silent.
	missedReports = 3
	// answerTime is how long a plan may go unanswered before nothing rests on it. Two minutes each way are normal.
	answerTime = 5 * protocol.OneMinute
	// absencesEvery is how often the owner commits who has become unavailable, and who has returned.
	absencesEvery = 10 * protocol.Second
	// A section is reassessed when one in manyAtOnce of its homes does either.
	manyAtOnce = 20
)

// noteGap follows the median time between one device's reports, by stepping a little towards each sample. A sample is the
// shorter of a device's last two gaps, so that the end of a silence is none, however many devices return at once.
func (o *Owner) noteGap(c *contact, latest protocol.Millis) {
	gap := min(c.gap, latest)
	if c.gap = max(latest, 1); gap == 0 {
		return
	}
	if step := o.reportGap / 32; gap > o.reportGap {
		o.reportGap = min(o.reportGap+step, longestReportGap)
	} else {
		o.reportGap = max(o.reportGap-step, usualReportGap)
	}
}

// silentAfter returns how long a device may go unheard before plans stop counting on it.
func (o *Owner) silentAfter() protocol.Millis {
	return max(protocol.OneMinute, missedReports*o.reportGap)
}

// silent reports whether a device is known to be out of touch, or can take no plan. A new owner gives
// each one time to be heard, but less to one that no earlier owner heard either,
// and none if nothing in the shard has ever reported, or if the device is an absentee.
func (o *Owner) silent(slot grid.Slot) bool {
	if heard := o.contacts[slot].heard; heard != 0 {
		return o.now.Sub(heard) >= o.silentAfter() || o.contacts[slot].fault != 0
	}
	if o.models.Latest(slot).Heard != 0 {
		return o.now.Sub(o.started) >= missedReports*o.reportGap || o.contacts[slot].absent
	}
	return !o.reportsSaved || o.state.Unavailable.Has(slot) || o.now.Sub(o.started) >= firstHearing
}

// unanswering reports whether a device has left a plan unanswered for longer than any link delays one, whether or not it reports.
func (o *Owner) unanswering(slot grid.Slot) bool {
	c := &o.contacts[slot]
	// One that was unavailable already gets no fresh time for each plan, or from each owner.
	patience := answerTime
	if c.abilities.Has(protocol.Timed) { // its answer waits for its maker's cloud
		patience += protocol.Millis(c.leeway.Lead(2)) * protocol.OneMinute
	}
	return c.offered != nil && (o.elapsed(c.issuedAt, patience) || o.state.Unavailable.Has(slot))
}

// unavailable reports whether no new plan can be counted on to reach a device.
func (o *Owner) unavailable(slot grid.Slot) bool { return o.silent(slot) || o.unanswering(slot) }

// noteAbsentees marks the devices that a new owner has reason to think out of touch before it could have heard them.
// The last owner said so, or it has let a plan lapse unanswered. Or its model was saved during a silence, and a silence is likely to last as long again.
func (o *Owner) noteAbsentees() {
	saved := make([]protocol.Instant, len(o.transformers))
	for slot := range grid.Slot(len(o.contacts)) {
		t := o.state.Devices[slot].Transformer
		saved[t] = max(saved[t], o.models.Latest(slot).Heard)
	}
	for slot := range grid.Slot(len(o.contacts)) {
		c, savedAt := &o.contacts[slot], saved[o.state.Devices[slot].Transformer]
		lapsed := c.offered != nil && c.offered.AdoptBy <= o.now.Minute()
		c.absent = lapsed || o.state.Unavailable.Has(slot) || savedAt.Sub(o.models.Latest(slot).Heard) >= max(o.silentAfter(), o.now.Sub(savedAt))
	}
}

// commitAbsences keeps the state's list of unavailable devices up to date. A new owner goes by that until it could have
// heard them itself, so it need not choose between promising on silent devices and making every call wait.
func (o *Owner) commitAbsences() {
	if o.suspect || !o.elapsed(o.absencesAt, absencesEvery) {
		return
	}
	o.absencesAt = o.now
	var change shard.Absence
	changed := make([]int, len(o.sections))
	for slot := range grid.Slot(len(o.contacts)) {
		listed := o.state.Unavailable.Has(slot)
		if listed && o.refusesPlans(slot) && o.state.LeftUnanswered(slot, o.now.Minute()) {
			change.Deaf = append(change.Deaf, slot)
		}
		// One that has never been heard is known to be silent without that.
		switch away := o.unavailable(slot) && (listed || o.models.Latest(slot).Heard != 0) && o.state.Account(slot) != nil; {
		case away == listed:
			continue
		case away:
			change.Away = append(change.Away, slot)
		default:
			change.Back = append(change.Back, slot)
		}
		changed[o.state.Transformers[o.state.Devices[slot].Transformer].Section]++
	}
	if len(change.Away)+len(change.Back)+len(change.Deaf) == 0 {
		return
	}
	o.propose(&change, nil)
	o.touchHubs(change.Away)
	for i, s := range o.sections {
		var homes int
		for _, t := range s.members {
			homes += o.transformers[t].enrolled
		}
		if changed[i]*manyAtOnce > homes {
			s.doubtExpectations(o.now.Minute() + protocol.Horizon)
		}
	}
}

// saveFirstReport has the next Tick commit that the shard's devices have begun
// to report. Without that, the next owner would refuse a call until it had heard them itself.
func (o *Owner) saveFirstReport(slot grid.Slot) {
	transformer := o.state.Transformers[o.state.Devices[slot].Transformer]
	o.sections[transformer.Section].modelsDue, o.secondAt = true, 0
}
