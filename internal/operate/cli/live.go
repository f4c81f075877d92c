package cli

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/schema"
)

const liveLayout = "%-13v %-14v %-10v %-10v %-10v %-10v %-10v %-10v %v\n"

func newLiveCommand() *cobra.Command {
	var query schema.LiveQuery
	command := timed(&cobra.Command{Use: "live", Short: "Print the fleet's load, target and reduction every five seconds"},
		func(s *session, _ []string) error {
			query.FleetOnly = len(query.Feeders) == 0 && !s.json
			if !s.json {
				fmt.Fprintf(s.out, liveLayout, "TIME", "OF", "LOAD", "TARGET", "REDUCTION", "GIVE/TAKE", "ROOM UP", "ROOM DOWN", "QUALITY")
			}
			err := s.FollowLive(s.ctx, query, time.Time{}, s.writeLive, func(err error) {
				fmt.Fprintln(s.command.ErrOrStderr(), "Devices go on following their plans, but", err)
			})
			if s.ctx.Err() != nil {
				return nil //nolint:nilerr // an interrupt is how following ends
			}
			return err
		})
	command.Flags().StringArrayVar(&query.Feeders, "feeder", nil, "also print this feeder; may be repeated")
	return command
}

func (s *session) writeLive(sample schema.LiveSample) error {
	if s.json {
		return json.NewEncoder(s.out).Encode(sample)
	}
	for _, f := range append([]schema.LiveFeeder{{Feeder: "the fleet", LiveFigures: sample.Fleet}}, sample.Feeders...) {
		_, err := fmt.Fprintf(s.out, liveLayout, s.format(sample.At, "15:04:05 MST"), f.Feeder,
			power(f.LoadKW), power(f.TargetKW), power(f.ReductionKW), power(f.ErrorKW), power(f.RoomUpKW), power(f.RoomDownKW), f.Quality)
		if err != nil {
			return err
		}
	}
	return nil
}
