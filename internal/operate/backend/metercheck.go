package backend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// MeterCheck implements api.Events.
func (b *Backend) MeterCheck(ctx context.Context, id protocol.EventID) (schema.MeterCheck, error) {
	report, err := b.Reduction(ctx, id, schema.ReductionQuery{})
	if err != nil {
		return schema.MeterCheck{}, err
	}
	_, shards, err := b.event(ctx, id)
	if err != nil {
		return schema.MeterCheck{}, err
	}
	replies, err := b.gatherAll(ctx, shards, owner.Request{Query: &owner.Query{HouseChecks: id}})
	if err != nil {
		return schema.MeterCheck{}, err
	}
	hours := forecast.Cut{Span: grid.Span{From: protocol.InstantOf(report.Start).Minute(), Until: protocol.InstantOf(report.End).Minute()}}.Hours()
	errs := make([]error, len(replies))
	sched.Each(b.Host, len(replies), func(i int) {
		if view := replies[i].View; view.Archived && len(view.HouseChecks) > 0 {
			var book *settle.Book
			if book, errs[i] = b.archive(ctx, replies[i].shard, id); errs[i] == nil {
				owner.AddReports(view.HouseChecks, book, hours, nil)
			}
		}
	})
	var parts []owner.HouseCheck
	for _, r := range replies {
		parts = append(parts, r.View.HouseChecks...)
	}
	if ruling := b.rulings(id).On(schema.DoubtLostPlans, ""); ruling != nil {
		for i := range parts {
			parts[i].Release(ruling.PaidShare())
		}
	}
	return compareWithMeters(&report, hours, parts), errors.Join(errs...)
}

func compareWithMeters(report *schema.Reduction, hours grid.Span, parts []owner.HouseCheck) schema.MeterCheck {
	check := schema.MeterCheck{Event: report.Event, From: hours.From.Start().Time(), Until: hours.Until.Start().Time(), Feeders: []schema.FeederCheck{}}
	slices.SortFunc(parts, func(a, b owner.HouseCheck) int { return cmp.Compare(a.Feeder, b.Feeder) })
	for i, part := range parts {
		comparison, _ := compare(parts[i:i+1], int(part.Homes), check.From)
		check.Feeders = append(check.Feeders, schema.FeederCheck{Feeder: part.Feeder, MeterComparison: comparison})
	}
	check.MeterComparison, check.Hours = compare(parts, report.Homes, check.From)
	check.Message = map[schema.MeterVerdict]string{
		schema.MetersWaiting:    "House meters have yet to be read for the hours of this cut.",
		schema.MetersNoBaseline: "House meters have been read for this cut, but for fewer than four days with no event to compare it with.",
		schema.MetersAgree:      "House meters bear the report out.",
		schema.MetersUnclear:    "House meters do not contradict the report, but the cut is too small to show in them.",
		schema.MetersShowLess:   "House meters show less than was reported. Check the devices' watts before paying on it.",
		schema.MetersShowMore:   "House meters show more than was reported.",
	}[check.Verdict]
	if check.HomesRead > 0 && check.HomesRead < check.Homes {
		check.Message += fmt.Sprintf(" That is of %d homes in %d.", check.HomesRead, check.Homes)
	}
	return check
}

func compare(parts []owner.HouseCheck, homes int, from time.Time) (schema.MeterComparison, []schema.MeterHour) {
	c, hours := schema.MeterComparison{Verdict: schema.MetersWaiting, Homes: homes}, []schema.MeterHour{}
	var misses [2*grid.HouseDays + 1]float64
	var reportError float64
	for _, part := range parts {
		if c.Verdict = schema.MetersNoBaseline; len(part.Baseline) == 0 || len(part.Reported) != len(part.Baseline) {
			continue
		}
		share := float64(part.Read) / float64(max(part.Homes, 1))
		c.HomesRead, reportError = c.HomesRead+int(part.Read), reportError+share*part.ReportErrorKW
		for i, baseline := range part.Baseline {
			if i == len(hours) {
				hours = append(hours, schema.MeterHour{At: from.Add(time.Duration(i) * time.Hour)})
			}
			h := &hours[i]
			h.BaselineKW, h.LoadKW, h.ReportedKW = h.BaselineKW+float64(baseline)/1000, h.LoadKW+float64(part.Metered[i])/1000, h.ReportedKW+share*part.Reported[i]
			h.MeteredKW = h.BaselineKW - h.LoadKW
		}
		for _, held := range part.Held {
			c.HeldKW += share * held / float64(len(part.Held))
		}
		for day, miss := range part.Misses {
			misses[day] += float64(miss) / 1000
		}
	}
	for _, h := range hours {
		c.MeteredKW, c.ReportedKW = c.MeteredKW+h.MeteredKW/float64(len(hours)), c.ReportedKW+h.ReportedKW/float64(len(hours))
	}
	c.Homes, c.ErrorKW = max(c.Homes, c.HomesRead), reportError
	for _, miss := range misses {
		c.ErrorKW = math.Hypot(c.ErrorKW, 2*miss)
	}
	switch {
	case len(hours) == 0:
	case c.MeteredKW < c.ReportedKW-c.ErrorKW:
		c.Verdict = schema.MetersShowLess
	case c.MeteredKW > c.ReportedKW+c.ErrorKW:
		c.Verdict = schema.MetersShowMore
	case c.MeteredKW <= c.ErrorKW:
		c.Verdict = schema.MetersUnclear
	default:
		c.Verdict = schema.MetersAgree
	}
	return c, hours
}
