package backend

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const mostCapacityCells = 400

// beginSurvey returns a survey of a scope, with no cuts yet.
func (b *Backend) beginSurvey(s *control.State, name string, scope schema.Scope, progress *schema.Progress) (*survey, control.Reach, error) {
	reach, err := s.Directory.Resolve(scope)
	if err == nil && reach.Homes == 0 {
		err = schema.Errorf(schema.Invalid, "no enrolled home is in scope; import a fleet, or widen the scope")
	}
	wanted := &survey{name: fmt.Sprintf("%s of %q", name, reach.Feeders), scope: scope, sample: s.Directory.Sample(reach, cmp.Or(b.SampledHomes, sampledHomes)), basis: fmt.Sprint(s.ImportBasis(), s.LimitsBasis())}
	progress.Homes, progress.SampledHomes = reach.Homes, reach.Homes
	if err == nil && wanted.sample != nil {
		var sampled control.Reach
		sampled, err = s.Directory.Resolve(wanted.sample)
		progress.SampledHomes = sampled.Homes
	}
	return wanted, reach, err
}

// Week implements api.Outlooks.
func (b *Backend) Week(ctx context.Context, query schema.WeekQuery) (schema.Week, error) {
	week, now, zone := schema.Week{DurationMin: cmp.Or(query.DurationMin, 240), Events: []schema.Event{}}, b.Host.Clock.Now(), b.zone()
	first := (now.Minute() + 2*shard.Notice).Start().Time()
	first = first.Add(time.Duration(60-first.In(zone).Minute()) * time.Minute)
	wanted, err := read(ctx, b, func(s *control.State) (*survey, error) {
		wanted, reach, err := b.beginSurvey(s, fmt.Sprint("week ", week.DurationMin), query.Scope, &week.Progress)
		if err != nil {
			return nil, err
		}
		wanted.basis += fmt.Sprint(s.Programmes(), s.FreezeVersion())
		for _, e := range s.ScopedEvents(now) {
			if len(e.Promises) > 0 && (len(e.Feeders) == 0 || slices.ContainsFunc(e.Feeders, reach.Covers)) {
				if wanted.basis += fmt.Sprint(" ", e.ID, e.Revision); e.End.After(now.Time()) {
					week.Events = append(week.Events, e.Event)
				}
			}
		}
		climate := s.Climate(reach)
		for start := first; start.Sub(now.Time()) <= schema.MaxNotice-time.Minute; start = start.Add(time.Hour) {
			week.Hours = append(week.Hours, schema.WeekHour{Start: start, OutdoorC: climate.At(minuteOf(start) + 30)})
			wanted.cuts = append(wanted.cuts, cut{start: minuteOf(start), minutes: week.DurationMin})
		}
		return wanted, nil
	})
	if err != nil {
		return week, err
	}
	slices.SortStableFunc(week.Events, func(a, b schema.Event) int { return a.Call.Start.Compare(b.Call.Start) })
	slices.SortStableFunc(wanted.cuts, func(a, b cut) int { return cmp.Compare(urgency(a, zone), urgency(b, zone)) })
	var known map[cut]reading
	if known, week.Problem, err = b.consult(wanted); err != nil {
		return schema.Week{}, err
	}
	for i := range week.Hours {
		hour := &week.Hours[i]
		for back := hoursOfLoad - 1; back >= 0; back-- { // the hour's own reading comes last
			if r, found := known[cut{start: minuteOf(hour.Start) - protocol.Minute(60*back), minutes: week.DurationMin}]; found {
				if hour.LoadKW = &r.load[back]; back == 0 {
					hour.FirmKW, hour.AsOf = &r.firm, r.at.Time()
				}
			}
		}
		if addPromises(hour, week.Events); hour.FirmKW == nil {
			week.Pending++
		}
	}
	return week, nil
}

// urgency puts the usual peaks first, and then enough hours to give the load in all.
func urgency(c cut, zone *time.Location) int {
	switch c.start.Start().Time().In(zone).Hour() {
	case 6, 16:
		return 0
	case 14, 22:
		return 1
	}
	return 2
}

func addPromises(hour *schema.WeekHour, events []schema.Event) {
	for _, e := range events {
		for _, p := range e.Promises {
			if overlap := min(p.Until.Sub(hour.Start), time.Hour) - max(p.From.Sub(hour.Start), 0); overlap > 0 {
				hour.PromisedKW, hour.Events = hour.PromisedKW+p.AdmittedKW*overlap.Hours(), slices.Compact(append(hour.Events, e.ID))
			}
		}
	}
}

func or[T any](given []T, usual ...T) []T {
	if len(given) == 0 {
		return usual
	}
	return given
}

// Capacity implements api.Outlooks.
func (b *Backend) Capacity(ctx context.Context, query schema.CapacityQuery) (capacity schema.Capacity, err error) {
	for _, outdoor := range or(query.OutdoorC, -5, -15, -25) {
		for _, hour := range or(query.Hours, 6, 16) {
			for _, minutes := range or(query.DurationsMin, 60, 120, 180, 240) {
				if !(outdoor >= -60 && outdoor <= 30) || hour < 0 || hour > 23 || minutes < 1 || minutes > 720 {
					return capacity, schema.Errorf(schema.Invalid, "give temperatures from -60 to 30 °C, hours from 0 to 23, and lengths from 1 to 720 minutes")
				}
				capacity.Cells = append(capacity.Cells, schema.CapacityCell{OutdoorC: outdoor, Hour: hour, DurationMin: minutes})
			}
		}
	}
	if len(capacity.Cells) > mostCapacityCells {
		return schema.Capacity{}, schema.Errorf(schema.Invalid, "that is %d combinations, and the limit is %d", len(capacity.Cells), mostCapacityCells)
	}
	wanted, err := read(ctx, b, func(s *control.State) (*survey, error) {
		wanted, _, err := b.beginSurvey(s, fmt.Sprint("capacity ", query.OutdoorC, query.Hours, query.DurationsMin), query.Scope, &capacity.Progress)
		return wanted, err
	})
	if err != nil {
		return capacity, err
	}
	// Three days on, no present plan or temperature counts.
	day := b.Now().In(b.zone()).AddDate(0, 0, 3)
	for day.Weekday() == time.Saturday || day.Weekday() == time.Sunday {
		day = day.AddDate(0, 0, 1)
	}
	for _, cell := range capacity.Cells {
		start := time.Date(day.Year(), day.Month(), day.Day(), cell.Hour, 0, 0, 0, day.Location())
		wanted.cuts = append(wanted.cuts, cut{minuteOf(start), cell.DurationMin, true, protocol.CentiC(math.Round(100 * cell.OutdoorC))})
	}
	var known map[cut]reading
	if known, capacity.Problem, err = b.consult(wanted); err != nil {
		return schema.Capacity{}, err
	}
	for i, c := range wanted.cuts {
		if r, found := known[c]; found {
			capacity.Cells[i].FirmKW = &r.firm
		} else {
			capacity.Pending++
		}
	}
	return capacity, nil
}
