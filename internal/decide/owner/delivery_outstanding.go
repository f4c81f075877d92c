package owner

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// InForceWithin is how long a change may take to reach a home that is in touch, before that is an alarm.
const InForceWithin = 5 * protocol.OneMinute

// outstanding counts the homes in which some change is not yet in force.
func (o *Owner) outstanding(q schema.OutstandingQuery) (count schema.Outstanding) {
	transformers := o.markable()
	if home := o.state.FindHome(q.Home); home != nil {
		transformers = []int32{home.Behind()}
	} else if t, known := o.state.FindTransformer(q.Transformer); known {
		transformers = []int32{t}
	} else if q.Home != "" || q.Transformer != "" {
		return count
	}
	for _, t := range transformers {
		reachable, silent := o.markedHomes(slices.Concat(o.possibleMarks(t), o.plannedMarks(t)), func(m mark) bool {
			return (q.Event == 0 || slices.Contains(m.Events, q.Event)) && (q.Home == "" || o.state.Devices[m.Slot].Home == q.Home)
		})
		count.Reachable, count.Silent = count.Reachable+len(reachable), count.Silent+silent
	}
	return count
}

// markable lists the transformers that may have marks.
func (o *Owner) markable() (transformers []int32) {
	if !o.unwitnessed && !o.easingOut() && !o.endingOrders() {
		return o.backlog
	}
	for t := range o.transformers {
		transformers = append(transformers, int32(t))
	}
	return transformers
}

// markedHomes finds the homes of those of a transformer's marks that pass a test. One is silent if all such devices in it are.
func (o *Owner) markedHomes(marks []mark, test func(mark) bool) (reachable []string, silent int) {
	var inTouch, all []string
	for _, m := range marks {
		if home := o.state.Devices[m.Slot].Home; !m.Unasked && test(m) {
			if all = append(all, home); !o.silent(m.Slot) {
				inTouch = append(inTouch, home)
			}
		}
	}
	distinct := func(homes []string) []string {
		slices.Sort(homes)
		return slices.Compact(homes)
	}
	reachable = distinct(inTouch)
	return reachable, len(distinct(all)) - len(reachable)
}

// possibleMarks is marksOf, but on an unwitnessed time it looks at transformers that are not listed too.
func (o *Owner) possibleMarks(index int32) (marks []mark) {
	if !o.unwitnessed {
		return o.marksOf(index)
	}
	for _, found := range o.reconciler.Outstanding(nil, o.street(index)) {
		marks = append(marks, mark{Mark: found, since: o.now})
	}
	return marks
}

// plannedMarks returns a transformer's marks for devices that are to leave their plans as room allows.
func (o *Owner) plannedMarks(index int32) []mark {
	marks, known := slices.Concat(o.easingMarks(index), o.overstayMarks(index)), o.transformers[index].planned
	for i := range marks {
		marks[i] = mark{Mark: marks[i].Mark, since: min(o.now, o.markedSince(known, marks[i].Slot)), planned: true}
		if marks[i].Events == nil && o.protects(index) {
			marks[i].since = o.now // a new owner also ends turns that an order which stands no longer needs
		}
	}
	return marks
}

// datePlannedMarks runs once a minute. Such marks come and go with no command, on transformers that need not be listed.
func (o *Owner) datePlannedMarks() {
	possible := o.easingOut() || o.endingOrders()
	for index := range o.transformers {
		if t := &o.transformers[index]; possible {
			t.planned = o.plannedMarks(int32(index))
		} else {
			t.planned = nil
		}
	}
}

// markedSince returns since when a device that is marked now has been so while in touch, given the marks before.
func (o *Owner) markedSince(known []mark, slot grid.Slot) protocol.Instant {
	if i := slices.IndexFunc(known, func(m mark) bool { return m.Slot == slot }); i >= 0 && !o.silent(slot) {
		return known[i].since
	}
	return o.now
}

// overdueAlarms raises one for each transformer on which a change has not taken effect in time, in homes that are in touch.
// It is only a warning if every such home's wait is planned.
func (o *Owner) overdueAlarms() (alarms []schema.Alarm) {
	for _, index := range o.markable() {
		soft := &o.transformers[index]
		if !soft.listed && len(soft.planned) == 0 {
			continue
		}
		late := func(m mark) bool { return o.now.Sub(m.since) >= InForceWithin }
		marks := o.possibleMarks(index)
		if slices.ContainsFunc(soft.planned, late) { // planned marks take their dates from those
			marks = slices.Concat(marks, o.plannedMarks(index))
		}
		overdue := func(planned bool) []string {
			homes, _ := o.markedHomes(marks, func(m mark) bool { return m.planned == planned && late(m) })
			return homes
		}
		homes, severity := overdue(false), schema.Critical
		why := "Either their devices take no new plans, or the transformer or the feeder's ceiling has no room to let them go."
		waiting := slices.DeleteFunc(overdue(true), func(home string) bool { return slices.Contains(homes, home) })
		if len(homes) == 0 {
			homes, severity, why = waiting, schema.Warning, "They take turns until the transformer and the feeder have room to let them go."
		} else if len(waiting) > 0 {
			why += fmt.Sprintf(" Others take turns until there is room: %s.", schema.Some(waiting))
		}
		if t := o.state.Transformers[index]; len(homes) > 0 {
			alarms = append(alarms, schema.Alarm{
				ID: "not_in_force:" + t.ID, Code: "not_in_force", Severity: severity, Feeder: t.Feeder, Transformer: t.ID,
				Message: fmt.Sprintf("A confirmed change has not taken effect after %d minutes, in %s in touch: %s. %s",
					InForceWithin/protocol.OneMinute, schema.Count(len(homes), "home"), schema.Some(homes), why),
			})
		}
	}
	return alarms
}
