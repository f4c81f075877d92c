package audit

import (
	"slices"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// ledger replays one transformer's record. checkDevices shows separately that
// the record has every plan that was sent, and no answer that was not given.
type ledger struct {
	headroom map[protocol.Minute]protocol.Watts
	mayHold  map[string][]*protocol.Plan
	held     map[string]protocol.Version
	issued   map[string]protocol.Version
}

func newLedger() *ledger {
	return &ledger{
		headroom: map[protocol.Minute]protocol.Watts{},
		mayHold:  map[string][]*protocol.Plan{},
		held:     map[string]protocol.Version{},
		issued:   map[string]protocol.Version{},
	}
}

func (v *Verdict) checkLedger(h *History, t *Transformer, records map[string][]schema.Entry, planned map[protocol.Minute]planDraws) {
	l := newLedger()
	rated, highestLimit := map[string]protocol.Watts{}, t.Limit
	var committed protocol.Schedule
	for i, entry := range t.Record {
		if len(entry.Headroom) > 0 { // a later rise must not cover what was drawn before it
			m := entry.Headroom[0].From
			v.checkDrawn(t, m, planned[m].sum(func(d planDraw) bool { return d.plan <= l.issued[d.device] }), l.headroom[m])
		}
		l.apply(entry)
		l.dropMoved(t, records, entry.At)
		if entry.Kind == schema.EntryHeadroom {
			peak := newPeak(entry, committed)
			committed = entry.Headroom
			// Headroom covers a plan that may be lost at its device's rated power. Known plans must still fit under the limit.
			v.expect(peak <= t.Limit || peak <= t.Limit+h.doubtedPower(t, i), Headroom, "%s: entry %d commits %d W of headroom, over the limit of %d W", t.ID, i, peak, t.Limit)
			for m, watts := range l.headroom {
				l.headroom[m] = min(watts, t.Limit)
			}
		}
		if f := entry.Figures; f != nil {
			highestLimit = max(highestLimit, f.Limit)
			for _, d := range f.Devices {
				rated[d.Device], highestLimit = d.Rated, max(highestLimit, d.Rated+d.Strips)
			}
		}
		// A further plan only adds, so a run of plans is checked at its end.
		morePlans := i+1 < len(t.Record) && t.Record[i+1].Kind == schema.EntryPlan
		if entry.Kind != schema.EntryHeadroom && (entry.Kind != schema.EntryPlan || morePlans) {
			continue
		}
		now := minuteOf(entry.At)
		if entry.Kind == schema.EntryPlan {
			m, freed := l.mostFreed(rated, now)
			v.expect(freed <= highestLimit, Headroom, "%s: after entry %d, plans free %d W of devices in the quarter of an hour to %s, and the limit is %d W",
				t.ID, i, freed, clockFace(m), highestLimit)
		}
		for offset, granted := range l.granted(now) {
			m := now + protocol.Minute(offset)
			if granted > 0 && !v.expect(granted <= l.headroom[m], Headroom,
				"%s: after entry %d (%s at %s), %d W is granted at %s against %d W of headroom",
				t.ID, i, entry.Kind, clockFace(now), granted, clockFace(m), l.headroom[m]) {
				break
			}
		}
	}
	for m := range planned {
		v.checkDrawn(t, m, planned[m].total(), l.headroom[m])
	}
	v.checkTrueLoad(t, planned)
}

// newPeak returns the most headroom that an entry commits. The running minute keeps what it had, which was judged when it was committed.
func newPeak(entry schema.Entry, former protocol.Schedule) protocol.Watts {
	steps, now := entry.Headroom, minuteOf(entry.At)
	if len(steps) > 1 && steps[0].From == now && steps[1].From == now+1 && steps[0].Watts <= valueAt(former, now) {
		steps = steps[1:]
	}
	return peakOf(steps)
}

// doubtOutlastsCalm is ample time for every device to say what it holds, once all are connected over perfect links.
const doubtOutlastsCalm = 5 * time.Minute

// doubtedPower bounds what may be charged, at an entry, for devices that have given no answer since a gate was forced.
func (h *History) doubtedPower(t *Transformer, entry int) (watts protocol.Watts) {
	forced := h.lastForced(t.Record[entry].At)
	if forced.IsZero() || t.Record[entry].At.After(h.Calm.Add(doubtOutlastsCalm)) {
		return 0
	}
	doubted := h.ratingsOn(t)
	before := generationBy(t, forced)
	for _, e := range t.Record[:entry] {
		// The fault is noted as it begins, so only a plan of a later generation shows that it has passed.
		if e.Kind == schema.EntryAck && e.Version.Generation() > before {
			delete(doubted, e.Device)
		}
	}
	for _, rated := range doubted {
		watts += rated
	}
	return watts
}

// ratingsOn returns those of the devices that are truly behind a transformer, or were enrolled on it.
func (h *History) ratingsOn(t *Transformer) map[string]protocol.Watts {
	ratings := map[string]protocol.Watts{}
	for _, truly := range h.Transformers {
		for _, home := range truly.Homes {
			for i := 0; (truly == t || home.MappedTo == t.ID) && i < len(home.Devices); i++ {
				ratings[home.Devices[i].ID] = home.Devices[i].Rated
			}
		}
	}
	return ratings
}

func generationBy(t *Transformer, moment time.Time) (latest uint32) {
	for _, e := range t.Record {
		if e.Kind == schema.EntryPlan && !e.At.After(moment) {
			latest = max(latest, e.Plan.Version.Generation())
		}
	}
	return latest
}

// dropMoved applies the answers that a device has given since its home moved away, which are in another transformer's record.
func (l *ledger) dropMoved(t *Transformer, records map[string][]schema.Entry, now time.Time) {
	for device := range l.mayHold {
		record := records[device]
		if record[len(record)-1].Transformer == t.ID {
			continue
		}
		for _, entry := range record {
			if answer := entry.Kind == schema.EntryAck || entry.Kind == schema.EntryDecline; answer && entry.Transformer != t.ID && !entry.At.After(now) {
				l.apply(entry)
			}
		}
	}
}

func (l *ledger) apply(entry schema.Entry) {
	plans := l.mayHold[entry.Device]
	switch entry.Kind {
	case schema.EntryHeadroom:
		l.commit(entry.Headroom)
	case schema.EntryPlan:
		l.mayHold[entry.Device] = append(plans, entry.Plan)
		l.issued[entry.Device] = entry.Plan.Version
	case schema.EntryAck:
		l.mayHold[entry.Device] = slices.DeleteFunc(plans, func(p *protocol.Plan) bool { return p.Version < entry.Version })
		l.held[entry.Device] = entry.Version
	case schema.EntryDecline:
		l.mayHold[entry.Device] = slices.DeleteFunc(plans, func(p *protocol.Plan) bool {
			return p.Version <= entry.Version && p.Version != l.held[entry.Device]
		})
	}
}

// commit replaces the headroom from the schedule's first step on.
func (l *ledger) commit(schedule protocol.Schedule) {
	if len(schedule) == 0 {
		return
	}
	for m := range l.headroom {
		if m >= schedule[0].From {
			delete(l.headroom, m)
		}
	}
	for i, step := range schedule[:len(schedule)-1] {
		for m := step.From; m < schedule[i+1].From; m++ {
			l.headroom[m] = max(0, step.Watts)
		}
	}
}

// granted returns what the devices might draw in each minute from now on.
func (l *ledger) granted(now protocol.Minute) []protocol.Watts {
	var sum []protocol.Watts
	for _, plans := range l.mayHold {
		for offset, watts := range charge(plans, now) {
			if offset == len(sum) {
				sum = append(sum, 0)
			}
			sum[offset] += watts
		}
	}
	return sum
}

// mostFreed returns the most rated power that is let go within a quarter of an hour, and when. All of it may then run at once.
func (l *ledger) mostFreed(rated map[string]protocol.Watts, now protocol.Minute) (at protocol.Minute, most protocol.Watts) {
	running := map[protocol.Minute]protocol.Watts{}
	for device, plans := range l.mayHold {
		if len(plans) == 0 {
			continue
		}
		end := endOf(plans[len(plans)-1].Caps)
		for m := max(now, end); m < end+15; m++ {
			if running[m] += rated[device]; running[m] > most {
				at, most = m, running[m]
			}
		}
	}
	return at, most
}

// charge returns one device's part: the largest cap among the plans that it may
// hold, and its full load from the earliest restart slot through the latest of each episode.
func charge(plans []*protocol.Plan, now protocol.Minute) []protocol.Watts {
	var byMinute []protocol.Watts
	raise := func(from, until protocol.Minute, watts protocol.Watts) {
		for int(until-now) > len(byMinute) {
			byMinute = append(byMinute, 0)
		}
		for m := max(from, now); m < until; m++ {
			byMinute[m-now] = max(byMinute[m-now], watts)
		}
	}
	var ends []protocol.Minute // of the earlier episodes, which divide the cuts
	for _, plan := range plans {
		for _, e := range plan.Earlier {
			ends = append(ends, e.End)
		}
	}
	slices.Sort(ends)
	slots, full := make([][]protocol.Minute, len(ends)+1), make([]protocol.Watts, len(ends)+1)
	for _, plan := range plans {
		if endOf(plan.Caps) <= now {
			continue
		}
		for i, step := range plan.Caps[:len(plan.Caps)-1] {
			raise(step.From, plan.Caps[i+1].From, step.Watts)
		}
		for _, e := range append(slices.Clip(plan.Earlier), protocol.Episode{CutEnd: plan.CutEnd, Restart: plan.Restart, End: endOf(plan.Caps)}) {
			if i, _ := slices.BinarySearch(ends, e.CutEnd); e.End > now && (e.CutEnd != 0 || e.Restart != 0) {
				slots[i], full[i] = append(slots[i], e.Restart), max(full[i], peakOf(plan.Caps))
			}
		}
	}
	for i, named := range slots {
		if len(named) > 0 && slices.Min(named) < slices.Max(named) {
			raise(slices.Min(named), slices.Max(named)+1, full[i])
		}
	}
	return byMinute
}

func peakOf(schedule protocol.Schedule) protocol.Watts {
	var peak protocol.Watts
	for _, step := range schedule {
		peak = max(peak, step.Watts)
	}
	return peak
}
