package owner

import (
	"fmt"
	"slices"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// InForceWithin is how long a change may take to reach a home that is in touch, before that is an alarm.
const InForceWithin = 5 * protocol.OneMinute

// outstanding counts the homes in which some change is not yet in force.
func (o *Owner) outstanding(q schema.OutstandingQuery) (count schema.Outstanding) {
	transformers := o.backlog
	if o.unwitnessed || o.easingOut() || o.endingOrders() {
		transformers = nil
		for t := range o.transformers {
			transformers = append(transformers, int32(t))
		}
	}
	if home := o.state.FindHome(q.Home); home != nil {
		transformers = []int32{home.Behind()}
	} else if t, known := o.state.FindTransformer(q.Transformer); known {
		transformers = []int32{t}
	} else if q.Home != "" || q.Transformer != "" {
		return count
	}
	for _, t := range transformers {
		reachable, silent := o.markedHomes(t, func(m mark) bool {
			return (q.Event == 0 || slices.Contains(m.Events, q.Event)) && (q.Home == "" || o.state.Devices[m.Slot].Home == q.Home)
		})
		count.Reachable, count.Silent = count.Reachable+len(reachable), count.Silent+silent
	}
	return count
}

// markedHomes finds a transformer's homes that have a mark which passes a test. One is silent if all such devices in it are.
func (o *Owner) markedHomes(index int32, test func(mark) bool) (reachable []string, silent int) {
	var inTouch, all []string
	for _, m := range slices.Concat(o.possibleMarks(index), o.easingMarks(index), o.overstayMarks(index)) {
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
		marks = append(marks, mark{found, o.now})
	}
	return marks
}

// overdueAlarms raises one for each transformer on which a change has not taken effect in time, in homes that are in touch.
func (o *Owner) overdueAlarms() (alarms []schema.Alarm) {
	for _, index := range o.backlog {
		if overdue, _ := o.markedHomes(index, func(m mark) bool { return o.now.Sub(m.since) >= InForceWithin }); len(overdue) > 0 {
			t := o.state.Transformers[index]
			alarms = append(alarms, schema.Alarm{
				ID: "not_in_force:" + t.ID, Code: "not_in_force", Severity: schema.Critical, Feeder: t.Feeder, Transformer: t.ID,
				Message: fmt.Sprintf("A confirmed change has not taken effect after %d minutes, in %s in touch: %s. "+
					"Either their devices take no new plans, or the transformer or the feeder's ceiling has no room to let them go.", InForceWithin/protocol.OneMinute, schema.Count(len(overdue), "home"), schema.Some(overdue)),
			})
		}
	}
	return alarms
}
