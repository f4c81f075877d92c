package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func newWatchCommand() *cobra.Command {
	var every time.Duration
	command := onEvent(&cobra.Command{Use: "watch EVENT", Short: "Print an event's progress until its homes have recovered"},
		func(s *session, id protocol.EventID, _ []string) error {
			if !s.json {
				fmt.Fprintf(s.out, watchLayout, "TIME", "PHASE", "ADMITTED", "EXPECTED", "DELIVERED", "ARMED", "SILENT", "OVERRODE", "HELD", "AT RISK")
			}
			for {
				ended, err := s.watchOnce(id)
				switch {
				case s.ctx.Err() != nil:
					return nil //nolint:nilerr // an interrupt is how watching ends
				case schema.CodeOf(err) == schema.Unavailable:
					fmt.Fprintln(s.command.ErrOrStderr(), "Devices go on following their plans, but", err)
				case err != nil || ended:
					return err
				}
				clock.Sleep(s.ctx, every)
			}
		})
	command.Flags().DurationVar(&every, "every", 10*time.Second, "time between lines")
	return command
}

const watchLayout = "%-13v %-11v %-10v %-10v %-10v %-16v %-7v %-11v %-7v %v\n"

func (s *session) watchOnce(id protocol.EventID) (ended bool, err error) {
	status, err := s.EventStatus(s.ctx, id)
	if err != nil {
		return false, err
	}
	reduction, err := s.Reduction(s.ctx, id, schema.ReductionQuery{})
	if err != nil {
		return false, err
	}
	ended = status.Event.Phase == schema.Ended
	if s.json {
		return ended, json.NewEncoder(s.out).Encode(map[string]any{"status": status, "reduction": reduction})
	}
	promised, delivered, homes := "-", "-", status.Homes
	if event := status.Event; event.Phase == schema.Scheduled {
		promised = admitted(event)
	} else if event.Phase == schema.Cutting {
		promised = power(event.AdmittedAt(status.AsOf))
	}
	if n := len(reduction.Points); n > 0 {
		delivered = power(reduction.Points[n-1].ReductionKW)
	}
	if status.Event.Phase == schema.Cutting && delivered != "-" {
		delivered = power(reduction.LatestKW)
	}
	_, err = fmt.Fprintf(s.out, watchLayout, s.format(status.AsOf, "15:04:05 MST"), status.Event.Phase,
		promised, expected(status.Event), delivered,
		fmt.Sprintf("%d/%d", homes.Armed, homes.Planned), homes.Silent, homes.Overriding, homes.Held, power(status.AtRiskKW))
	return ended, cmp.Or(err, writePage(s.out, func(p page) {
		p.missing(status.MissingShards)
		p.lagging(reduction.MissingShards)
	}))
}
