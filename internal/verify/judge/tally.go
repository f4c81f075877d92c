package judge

import (
	"fmt"
	"slices"

	"northmere.example/rebound/protocol"
)

// maxFindings bounds the violations that are described. All are counted.
const maxFindings = 40

// Violations counts the broken promises.
type Violations struct {
	OverbookedMinutes int `json:"overbooked_minutes"`
	LostAcknowledged  int `json:"lost_acknowledged"`
	StalePlanActions  int `json:"stale_plan_actions"`
	LateReports       int `json:"late_reports"`
	RecordGaps        int `json:"record_gaps"`
	ComfortBreaches   int `json:"comfort_breaches"`
}

// ByName returns each count under its name in result.json.
func (v Violations) ByName() map[string]int {
	return map[string]int{
		"overbooked_minutes": v.OverbookedMinutes, "lost_acknowledged": v.LostAcknowledged, "stale_plan_actions": v.StalePlanActions,
		"late_reports": v.LateReports, "record_gaps": v.RecordGaps, "comfort_breaches": v.ComfortBreaches,
	}
}

// Tally is what judges have found. It can be saved as JSON, and merged in any order.
type Tally struct {
	Violations   Violations                    `json:"violations"`
	Findings     []string                      `json:"findings"`
	Devices      int                           `json:"devices"`
	Plans        int                           `json:"plans"`
	Truths       []*Truth                      `json:"truths"`
	LastPlanEnds map[string]protocol.Minute    `json:"last_plan_ends"` // by true transformer
	Armings      map[protocol.EventID][]Arming `json:"armings"`
	Reconnects   []protocol.Millis             `json:"reconnects"`

	// skew is how far the dispatcher's and the devices' clocks may be from the judge's. See [Judge.AllowSkew].
	skew protocol.Millis
}

func newTally() Tally {
	return Tally{LastPlanEnds: map[string]protocol.Minute{}, Armings: map[protocol.EventID][]Arming{}}
}

// Unread returns the findings on transformers whose record could not be read. Each is a gap, whatever it might have held.
func Unread(at protocol.Instant, transformers int, cause error) *Tally {
	finding := fmt.Sprintf("%s the record of %d transformers could not be read: %v", stamp(at), transformers, cause)
	return &Tally{Violations: Violations{RecordGaps: transformers}, Findings: []string{finding}}
}

// Merge returns the sum of the tallies.
func Merge(tallies ...*Tally) *Tally {
	sum := newTally()
	for _, t := range tallies {
		v, add := &sum.Violations, t.Violations
		v.OverbookedMinutes += add.OverbookedMinutes
		v.LostAcknowledged += add.LostAcknowledged
		v.StalePlanActions += add.StalePlanActions
		v.LateReports += add.LateReports
		v.RecordGaps += add.RecordGaps
		v.ComfortBreaches += add.ComfortBreaches
		sum.describe(t.Findings...)
		sum.Devices, sum.Plans = sum.Devices+t.Devices, sum.Plans+t.Plans
		sum.Truths = append(sum.Truths, t.Truths...)
		sum.Reconnects = append(sum.Reconnects, t.Reconnects...)
		for transformer, end := range t.LastPlanEnds {
			sum.LastPlanEnds[transformer] = max(sum.LastPlanEnds[transformer], end)
		}
		for event, armings := range t.Armings {
			sum.Armings[event] = append(sum.Armings[event], armings...)
		}
	}
	return &sum
}

func (t *Tally) violate(counter *int, at protocol.Instant, format string, args ...any) {
	*counter++
	t.describe(stamp(at) + " " + fmt.Sprintf(format, args...))
}

// describe keeps the earliest findings, which begin with their time.
func (t *Tally) describe(findings ...string) {
	t.Findings = append(t.Findings, findings...)
	slices.Sort(t.Findings)
	t.Findings = t.Findings[:min(len(t.Findings), maxFindings)]
}

func stamp(t protocol.Instant) string { return t.Time().Format("2006-01-02T15:04:05Z") }
