package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/schema"
)

// complete asks for an outlook until all of it has been worked out.
func complete[T any](s *session, ask func() (T, error), progressOf func(T) schema.Progress) (T, error) {
	const mostFailures = 10
	for asked, failures := 0, 0; ; asked++ {
		outlook, err := ask()
		progress := progressOf(outlook)
		if err != nil || progress.Pending == 0 {
			return outlook, err
		}
		if failures++; progress.Problem == "" {
			failures = 0
		} else if failures == mostFailures {
			return outlook, errors.New(progress.Problem)
		}
		if asked%10 == 2 {
			fmt.Fprintf(s.command.ErrOrStderr(), "Working out %s more.\n", schema.Count(progress.Pending, "figure"))
		}
		if !clock.Sleep(s.ctx, time.Second) {
			return outlook, s.ctx.Err()
		}
	}
}

func (p page) sampled(progress schema.Progress) {
	if progress.SampledHomes < progress.Homes {
		p.line("These are estimates, scaled from %d of the %d homes. 'rebound preview' simulates them all.", progress.SampledHomes, progress.Homes)
	}
}

func newWeekCommand() *cobra.Command {
	var query schema.WeekQuery
	var length string
	command := timed(&cobra.Command{Use: "week", Short: "Show the load, what could be cut and what is promised, for each hour of the next seven days"}, func(s *session, _ []string) (err error) {
		if query.DurationMin, err = parseMinutes(length); err != nil {
			return err
		}
		week, err := complete(s, func() (schema.Week, error) { return s.Week(s.ctx, query) }, func(w schema.Week) schema.Progress { return w.Progress })
		return s.show(week, err, func(p page) {
			p.line("Firm is what a cut of %s from that hour could be promised, on top of what is booked. Hours are alternatives, and do not add up.", length)
			p.sampled(week.Progress)
			p.gap()
			p.heading("FROM", "OUTDOOR °C", "LOAD", "FIRM", "PROMISED", "EVENTS")
			for _, hour := range week.Hours {
				var outdoor any = "no forecast"
				if hour.OutdoorC != nil {
					outdoor = *hour.OutdoorC
				}
				p.row(s.local(hour.Start), outdoor, power(*hour.LoadKW), power(*hour.FirmKW), power(hour.PromisedKW), strings.Trim(fmt.Sprint(hour.Events), "[]"))
			}
		})
	})
	scopeFlag(command, &query.Scope)
	command.Flags().StringVar(&length, "for", "4h", "the `length` of the cuts")
	return command
}

func newCapacityCommand() *cobra.Command {
	var query schema.CapacityQuery
	var lengths []string
	command := remote(&cobra.Command{Use: "capacity", Short: "Show what one cut could be promised, by temperature, hour and length"}, func(s *session, _ []string) error {
		for _, length := range lengths {
			minutes, err := parseMinutes(length)
			if err != nil {
				return err
			}
			query.DurationsMin = append(query.DurationsMin, minutes)
		}
		capacity, err := complete(s, func() (schema.Capacity, error) { return s.Capacity(s.ctx, query) }, func(c schema.Capacity) schema.Progress { return c.Progress })
		return s.show(capacity, err, func(p page) {
			p.line("Each is one cut on a weekday that stays at that temperature, with no other event near it.")
			p.sampled(capacity.Progress)
			p.gap()
			p.heading("OUTDOOR °C", "FROM", "MINUTES", "FIRM", "KW A HOME")
			for _, cell := range capacity.Cells {
				p.row(cell.OutdoorC, fmt.Sprintf("%02d:00", cell.Hour), cell.DurationMin, power(*cell.FirmKW), perHome(*cell.FirmKW/float64(capacity.Homes)))
			}
		})
	})
	scopeFlag(command, &query.Scope)
	command.Flags().Float64SliceVar(&query.OutdoorC, "outdoor-c", nil, "`temperatures` (default -5,-15,-25)")
	command.Flags().IntSliceVar(&query.Hours, "hour", nil, "local `hours` at which the cut starts (default 6,16)")
	command.Flags().StringSliceVar(&lengths, "for", nil, "`lengths` (default 1h,2h,3h,4h)")
	return command
}
