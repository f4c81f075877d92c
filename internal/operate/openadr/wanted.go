package openadr

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	jsonv2 "github.com/go-json-experiment/json"

	"northmere.example/rebound/schema"
)

// aggregated is the standard's name for a resource that sums others.
const aggregated = "AGGREGATED_REPORT"

// wanted is a report descriptor: what an event asks of its report.
type wanted struct {
	PayloadType     string   `json:"payloadType"`
	ReadingType     *string  `json:"readingType"`
	Units           *string  `json:"units"`
	Targets         []string `json:"targets"`
	Aggregate       bool     `json:"aggregate"`
	Historical      *bool    `json:"historical"`
	StartInterval   int32    `json:"startInterval"`
	NumIntervals    int32    `json:"numIntervals"`
	Frequency       int32    `json:"frequency"`
	Repeat          int32    `json:"repeat"`
	ReportIntervals *string  `json:"reportIntervals"`
}

func wantedIn(raw json.RawMessage) (w wanted, err error) {
	if err = jsonv2.Unmarshal(raw, &w, anyCase); err != nil {
		err = invalid("reportDescriptors does not match the standard: %.300v", err)
	}
	return w, err
}

func absentOrOneOf(given *string, choices ...string) bool {
	return given == nil || slices.Contains(choices, *given)
}

// check refuses what the report cannot give. That holds every minute so far whenever it is read, so any timing is met.
func (w wanted) check(intervals int) error {
	at := slices.IndexFunc(reported, func(d descriptor) bool {
		return d.PayloadType == w.PayloadType && (w.Units == nil || strings.EqualFold(*w.Units, d.Units))
	})
	whole := w.NumIntervals <= 0 || w.Repeat < 0 || int(w.NumIntervals)*int(max(w.Repeat, 1)) >= intervals
	switch {
	case at < 0:
		return invalid("reports hold BASELINE and DEMAND in KW, and DELTA_USAGE in KWH; no other can be asked for")
	case !absentOrOneOf(w.ReadingType, reported[at].ReadingType, "DIRECT_READ", "SUMMED"):
		return invalid("the readingType of %s is %s; ask for that, or leave it out", w.PayloadType, reported[at].ReadingType)
	case !absentOrOneOf(w.ReportIntervals, "INTERVALS", "SUB_INTERVALS", "OPEN_INTERVALS"):
		return invalid("reportIntervals must be INTERVALS, SUB_INTERVALS or OPEN_INTERVALS")
	case w.Historical != nil && !*w.Historical:
		return invalid("a report holds what was measured, and no forecast; leave historical true")
	case !whole || w.StartInterval > 0 && w.Repeat >= 0 && int(w.StartInterval)+int(max(w.Repeat, 1)) < intervals:
		return invalid("a report covers every interval of its event; leave startInterval and numIntervals at -1")
	}
	return nil
}

// part is one resource of a report. With no targets it is the whole event.
type part struct {
	name    string
	targets schema.Scope
}

// partsOfReport lists the resources that an event's descriptors ask for: a sum, or each of their targets. A name may be there twice.
func partsOfReport(e eventRequest) (parts []part) {
	add := func(p part) {
		if !slices.ContainsFunc(parts, func(q part) bool { return p.name == q.name && slices.Equal(p.targets, q.targets) }) {
			parts = append(parts, p)
		}
	}
	for _, raw := range e.ReportDescriptors {
		w, _ := wantedIn(raw) // it was checked before it was stored
		if w.Aggregate || len(w.Targets) == 0 {
			add(part{aggregated, scopeOf(w.Targets, nil)})
			continue
		}
		for _, target := range w.Targets {
			add(part{target, schema.Scope{target}})
		}
	}
	if len(parts) == 0 {
		add(part{name: aggregated})
	}
	return parts
}

// checkReports refuses an event whose report would not be what it asks for.
func checkReports(e eventRequest, scope schema.Scope, fleet schema.Fleet) error {
	cut := feedersIn(fleet, scope)
	for _, raw := range e.ReportDescriptors {
		w, err := wantedIn(raw)
		if err := cmp.Or(err, w.check(len(e.Intervals)), checkTargets(fleet, w.Targets)); err != nil {
			return err
		}
		for _, target := range w.Targets {
			if !slices.ContainsFunc(feedersIn(fleet, schema.Scope{target}), func(feeder string) bool { return slices.Contains(cut, feeder) }) {
				return invalid("a report is asked for of %q, which is not among the event's targets", target)
			}
		}
	}
	sums := slices.DeleteFunc(partsOfReport(e), func(p part) bool { return p.name != aggregated })
	sums = slices.CompactFunc(sums, func(a, b part) bool {
		return slices.Equal(feedersIn(fleet, scopeOf(a.targets, scope)), feedersIn(fleet, scopeOf(b.targets, scope)))
	})
	if len(sums) > 1 {
		return invalid("an event has one report, with one sum; give the descriptors that aggregate the same targets")
	}
	return nil
}

// reportFeeders returns an event's feeders in each target of its report. Those that are known already stay as they were.
func reportFeeders(e eventRequest, scope schema.Scope, fleet schema.Fleet, known map[string][]string) map[string][]string {
	all, cut := map[string][]string{}, feedersIn(fleet, scope)
	maps.Copy(all, known)
	for _, p := range partsOfReport(e) {
		for _, target := range p.targets {
			if all[target] == nil {
				all[target] = slices.DeleteFunc(feedersIn(fleet, schema.Scope{target}), func(feeder string) bool { return !slices.Contains(cut, feeder) })
			}
		}
	}
	return all
}

func feedersIn(fleet schema.Fleet, scope schema.Scope) (names []string) {
	for _, feeder := range fleet.Feeders {
		if feeder.Homes > 0 && fleet.Selects(scope, feeder) {
			names = append(names, feeder.Name)
		}
	}
	return names
}
