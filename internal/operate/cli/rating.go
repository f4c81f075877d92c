package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

func newRatingCommand() *cobra.Command {
	var limit, substation string
	feeder := changing(&cobra.Command{Use: "feeder FEEDER", Short: "Set a feeder's rating, or its substation"}, func(s *session, args []string) (err error) {
		row := schema.FeederRating{Name: args[0]}
		if substation == "none" {
			row.Substation = new("")
		} else if substation != "" {
			row.Substation = &substation
		}
		if row.LimitKW, err = parseRating(limit); err != nil {
			return err
		}
		return s.rate(schema.Ratings{Feeders: []schema.FeederRating{row}})
	})
	whole := changing(&cobra.Command{Use: "substation SUBSTATION", Short: "Set a substation's rating"}, func(s *session, args []string) error {
		limitKW, err := parseRating(limit)
		if err != nil {
			return err
		}
		return s.rate(schema.Ratings{Substations: []schema.SubstationRating{{Name: args[0], LimitKW: limitKW}}})
	})
	for _, command := range []*cobra.Command{feeder, whole} {
		command.Flags().StringVar(&limit, "limit-kw", "", "the most that its whole load may be, in `kW`, or none")
	}
	feeder.Flags().StringVar(&substation, "substation", "", "the `name` of the substation that supplies it, or none")
	feeder.MarkFlagsOneRequired("limit-kw", "substation")
	whole.MarkFlagsOneRequired("limit-kw")
	return family("rating", "Show and set the ratings of feeders and substations",
		remote(&cobra.Command{Use: "list", Short: "List substations and feeders"}, listRatings),
		confirming(feeder), confirming(whole),
		newImportCommand("import", "Import ratings, all or nothing", fleetcsv.RatingTables, func(s *session, files fleetcsv.Files, options schema.ImportOptions) error {
			if _, err := s.readClock(); err != nil { // cuts that are at stake are shown in the cluster's zone
				return err
			}
			result, err := s.change().ImportRatings(s.ctx, files, options)
			return s.show(result, err, func(p page) { s.writeRated(p, result) })
		}),
	)
}

func parseRating(text string) (*float64, error) {
	switch kw, err := strconv.ParseFloat(text, 64); {
	case text == "":
		return nil, nil //nolint:nilnil // it stays as it is
	case text == "none":
		return new(0.0), nil
	case err == nil && kw > 0 && kw <= schema.MaxFeederKW:
		return &kw, nil
	}
	return nil, errors.New(grouped.Sprintf("--limit-kw must be none, or a plain number above 0 and up to %d", schema.MaxFeederKW))
}

func (s *session) rate(ratings schema.Ratings) error {
	if _, err := s.readClock(); err != nil {
		return err
	}
	err := s.confirm(func(w io.Writer) error {
		result, err := s.Rate(s.ctx, ratings, schema.ImportOptions{DryRun: true})
		if err != nil {
			return err
		}
		s.shown = result.Version
		return saying(nil, "%s\nEvents' recovery will keep to it. Homes take turns for it only under a protection order.", strings.Join(s.describeRated(result), "\n"))(w)
	})
	if err != nil {
		return err
	}
	result, err := s.change().Rate(s.ctx, ratings, schema.ImportOptions{Confirm: true})
	return s.show(result, err, func(p page) { s.writeRated(p, result) })
}

func (s *session) describeRated(result schema.RatingsResult) (lines []string) {
	for _, change := range result.Changes {
		lines = append(lines, fmt.Sprintf("The %s %s: %s.", strings.TrimSuffix(change.Table, "s"), change.ID, change.Change))
	}
	for _, row := range result.NeedsConfirming {
		lines = append(lines, fmt.Sprintf("For %s, %s.", row.ID, row.Message))
	}
	lines = append(lines, s.describeAtStake(result.AtStake, "a lower rating")...)
	return append(lines, fmt.Sprintf("That is %s.", schema.Count(result.Changed, "change")))
}

func (s *session) describeAtStake(cuts []schema.CutAtStake, under string) (lines []string) {
	for _, cut := range cuts {
		lines = append(lines, fmt.Sprintf("Event %s has %s admitted from %s to %s, and may fall short under %s.",
			eventTitle(schema.Event{ID: cut.Event, Call: schema.Call{Name: cut.Name}}), power(cut.AdmittedKW), s.local(cut.Start), s.local(cut.End), under))
	}
	return lines
}

func (s *session) writeRated(p page, result schema.RatingsResult) {
	for _, line := range s.describeRated(result) {
		p.line("%s", line)
	}
	writeImportNotes(p, result.Notes, result.IgnoredColumns, result.DryRun)
}

func listRatings(s *session, _ []string) error {
	ratings, err := s.Ratings(s.ctx)
	shown := func(kw *float64) string {
		if kw == nil {
			return "-"
		}
		return power(*kw)
	}
	return s.show(ratings, err, func(p page) {
		if len(ratings.Substations) > 0 {
			p.heading("SUBSTATION", "RATING")
			for _, row := range ratings.Substations {
				p.row(row.Name, shown(row.LimitKW))
			}
			p.gap()
		}
		p.heading("FEEDER", "SUBSTATION", "RATING")
		for _, row := range ratings.Feeders {
			p.row(row.Name, *cmp.Or(row.Substation, new("-")), shown(row.LimitKW))
		}
	})
}

// writeLimits lists what is expected under the first of some ratings and orders' limits.
func (s *session) writeLimits(p page, limits []schema.LimitOverload, most int) {
	if len(limits) > 0 {
		p.gap()
		p.heading("WHOLE LOAD OF", "LIMIT KW", "PEAK KW", "AT", "MIN OVER", "PEAK IF PROTECTED", "MIN OVER THEN")
	}
	for _, l := range limits[:min(len(limits), most)] {
		name := fmt.Sprint(l.Kind, " ", l.Name)
		if l.Kind == schema.LimitProposed {
			name = "this order"
		}
		p.row(name, l.LimitKW, l.PeakKW, s.format(l.PeakAt, "Mon 15:04"), l.OverMin, l.ProtectedPeakKW, l.ProtectedOverMin)
	}
	p.stopsAt(min(len(limits), most), most)
}
