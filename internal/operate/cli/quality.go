package cli

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"northmere.example/rebound/schema"
)

func newQualityCommand() *cobra.Command {
	var query schema.QualityQuery
	command := timed(&cobra.Command{Use: "quality", Short: "List the meters, histories, forecasts and devices whose data is doubted"},
		func(s *session, _ []string) error { return showQuality(s, query) })
	scopeFlag(command, &query.Scope)
	command.Flags().StringVar((*string)(&query.Kind), "kind", "", "list only meter, history, house_meters, weather or device")
	command.Flags().IntVar(&query.Limit, "limit", 100, "how many to list, the costliest first")
	return command
}

func showQuality(s *session, query schema.QualityQuery) error {
	quality, err := s.Quality(s.ctx, query)
	return s.show(quality, err, func(p page) {
		p.heading("KIND", "TRUSTED", "SUSPECT", "SET ASIDE", "COST")
		for _, kind := range quality.Kinds {
			p.row(kind.Kind, kind.Trusted, kind.Suspect, kind.SetAside, power(kind.CostKW))
		}
		if p.gap(); len(quality.Sources) == 0 {
			p.line("No source is doubted.")
		} else {
			p.heading("KIND", "SOURCE", "FEEDER", "STATE", "SINCE", "COST", "WHY")
		}
		for _, source := range quality.Sources {
			state := strings.ReplaceAll(string(source.State), "_", " ")
			p.row(source.Kind, source.ID, cmp.Or(source.Feeder, "-"), state, s.local(source.Since), power(source.CostKW), source.Message+" "+source.NextStep)
		}
		p.stopsAt(len(quality.Sources), cmp.Or(query.Limit, usuallyListed))
		p.missing(quality.Incomplete)
	})
}

func writeUnused(p page, accepted schema.Accepted) {
	if len(accepted.Unused) == 0 {
		return
	}
	p.line("Not used: %d.", accepted.Skipped)
	p.gap()
	p.heading("SOURCE", "READINGS", "WHY")
	for _, unused := range accepted.Unused {
		p.row(unused.ID, unused.Readings, unused.Message)
	}
}
