package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/schema"
)

func newPickupCommand() *cobra.Command {
	var request schema.PickupRequest
	command := timed(&cobra.Command{
		Use: "pickup FEEDER...", Short: "Show what feeders will draw when their power returns",
		Long:    "Show what feeders will draw when their power returns. Regions and transformers can be named too.",
		Example: "  rebound protect pickup elm --at 20:00\n  rebound protect pickup elm oak --out-for 45m",
	}, func(s *session, names []string) (err error) {
		if request.At, err = s.moment("at"); err != nil {
			return err
		}
		if length, _ := s.command.Flags().GetString("out-for"); length != "" {
			if request.OutMin, err = parseMinutes(length); err != nil {
				return err
			}
		}
		request.Scope = names
		forecast, err := s.Pickup(s.ctx, request)
		return s.show(forecast, err, func(p page) {
			s.writePickup(p, forecast)
			p.stopsAt(len(forecast.List), cmp.Or(request.Limit, usuallyListed))
		})
	})
	command.Flags().String("at", "", "`time` at which the power returns: "+timeForms+" (default now)")
	command.Flags().String("out-for", "", "take them to have had no power for this `length` by then (default as meters and devices show)")
	command.Flags().IntVar(&request.Limit, "limit", 10, "how many transformers to list")
	return command
}

func (s *session) writePickup(p page, f schema.PickupForecast) {
	defer p.missing(f.MissingShards)
	clock := func(t time.Time) string { return s.format(t, "Mon 15:04") }
	if f.Out == 0 {
		p.line("Of %s, none seems to be without power. To suppose an outage, give --out-for.", schema.Count(f.Transformers, "transformer"))
		return
	}
	p.line("Without power: %d of %s, since %s. Of their %s, %d will take turns.",
		f.Out, schema.Count(f.Transformers, "transformer"), clock(f.OutSince), schema.Count(f.Devices, "device"), f.TakingTurns)
	p.line("If it returns at %s, the load is %.0f kW at first, and peaks at %.0f kW from %s. With no turns it would reach %.0f kW.",
		clock(f.At), f.Load[0].LoadKW, f.PeakKW, clock(f.PeakAt), f.UncontrolledPeakKW)
	p.line("If no plan took over, %s would pass a limit.", schema.Count(f.OverLimit, "transformer"))
	for _, r := range f.Ratings {
		if r.PeakKW > r.LimitKW {
			p.line("%s would reach %.0f kW from %s, and pass its rating of %g kW.", r.Name, r.PeakKW, clock(r.PeakAt), r.LimitKW)
		}
	}
	p.gap()
	whole := func(kW float64) string { return fmt.Sprintf("%.0f", kW) }
	p.heading("FROM", "LOAD KW", "NO TURNS KW", "USUAL KW")
	for _, step := range f.Load {
		p.row(clock(step.From), whole(step.LoadKW), whole(step.UncontrolledKW), whole(step.UsualKW))
	}
	p.gap()
	p.heading("TRANSFORMER", "FEEDER", "LIMIT KW", "PEAK KW", "AT", "NO TURNS KW")
	for _, t := range f.List {
		p.row(t.Transformer, t.Feeder, t.LimitKW, t.PeakKW, clock(t.PeakAt), t.UncontrolledPeakKW)
	}
}
