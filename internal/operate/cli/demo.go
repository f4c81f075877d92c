package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/live"
	"northmere.example/rebound/internal/verify/sim/report"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/virtual"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/scenarios"
	"northmere.example/rebound/schema"
)

func newDemoCommand() *cobra.Command {
	var out string
	var stay bool
	var speed float64
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run an event on three servers and 300 simulated homes, and kill the owner as it ends",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("speed") && (!stay || !(speed >= 1 && speed <= 200)) {
				return exitError{2, errors.New("--speed goes with --stay, and is from 1 to 200")}
			}
			if stay {
				return runLivingFleet(command.Context(), command.OutOrStdout(), out, speed)
			}
			return runDemo(command.Context(), command.OutOrStdout(), out)
		},
	}
	command.Flags().StringVar(&out, "out", "rebound-demo", "directory for the report and the servers' logs")
	command.Flags().BoolVar(&stay, "stay", false, "instead, keep a mixed fleet running for you to call events on from the console")
	command.Flags().Float64Var(&speed, "speed", 10, "with --stay, how many times as fast as life; at 100 the first event is final after about eleven minutes")
	return command
}

func builtInWorld(name string) (*world.World, error) {
	text, err := scenarios.Files.ReadFile(name)
	if err != nil {
		return nil, err
	}
	s, err := scenario.Parse(text, "", scenario.Options{})
	if err != nil {
		return nil, err
	}
	return world.New(s), nil
}

func runDemo(ctx context.Context, stdout io.Writer, out string) error {
	w, err := builtInWorld("demo.yaml")
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "A cold evening, %g times as fast as life. It takes about %.0f seconds.\n",
		w.Run.Speedup, live.ClockFor(w).Real(w.End.Sub(w.Start)).Seconds())
	run, tallies, err := live.RunLocal(ctx, w, live.Local{Out: out, Progress: stdout})
	if err != nil {
		return err
	}
	result := judge.Conclude(run, tallies...)
	_, unstaggered, err := virtual.Run(ctx, w, virtual.Options{Strategy: virtual.AllAtOnce})
	if err != nil {
		return err
	}
	if err := report.Write(out, run, result, report.Yardstick{Name: "Released all at once", Result: unstaggered}); err != nil {
		return err
	}
	fmt.Fprintln(stdout)
	report.Summary(stdout, result)
	fmt.Fprintln(stdout)
	report.Compare(stdout, report.Yardstick{Name: "rebound", Result: result}, report.Yardstick{Name: "released all at once", Result: unstaggered})
	fmt.Fprintf(stdout, "\nCharts: %s\n", filepath.Join(out, report.PageName))
	return verdict(result)
}

// furnish gives the practice fleet a programme and account numbers, and returns a link to its console.
func furnish(ctx context.Context, cluster *local.Cluster, w *world.World) (string, error) {
	admin, err := cluster.Client(cluster.Servers()...)
	if err != nil {
		return "", err
	}
	defer admin.Close()
	accounts, number := []byte("home_id,account_number\n"), 100_000
	err = admin.Homes(ctx, func(home schema.HomeRow) error {
		accounts, number = fmt.Appendf(accounts, "%s,%d\n", home.ID, number), number+1
		return nil
	})
	if err == nil {
		_, err = admin.ImportFleet(ctx, map[string][]byte{schema.TableHomes: accounts}, schema.ImportOptions{Confirm: true})
	}
	if err != nil {
		return "", err
	}
	first := localtime.StartOfDay(time.Date(w.Start.Time().Year(), w.Start.Time().Month(), 1, 0, 0, 0, 0, time.UTC), w.Location)
	winter := schema.Programme{
		Name: "winter", From: first, Until: first.AddDate(0, 3, 0), Currency: "USD", RatePerKWh: "0.55",
		MaxEvents: 40, MaxHours: 120, MaxEventsPerDay: 4, MaxHoursPerDay: 12,
	}
	if err := admin.SetProgramme(ctx, winter); err != nil {
		return "", err
	}
	return admin.ConsoleLink(ctx)
}

func runLivingFleet(ctx context.Context, stdout io.Writer, out string, speed float64) error {
	w, err := builtInWorld("living-fleet.yaml")
	if err != nil {
		return err
	}
	w.Run.Speedup = speed
	_, _, err = live.RunLocal(ctx, w, live.Local{Out: out, Progress: stdout, Started: func(cluster *local.Cluster) {
		fmt.Fprintf(stdout, "\nThe clock runs %g times as fast as life. Press Ctrl-C to stop.\n", w.Run.Speedup)
		if link, err := furnish(ctx, cluster, w); err != nil {
			fmt.Fprintln(stdout, "It could not be given its programme:", err)
		} else {
			fmt.Fprintf(stdout, "Console: %s (its certificate is the cluster's own)\n", link)
		}
		fmt.Fprintf(stdout, "A link works once, within five minutes. For another: %s console --profile %s\n", os.Args[0], cluster.ProfilePath())
		fmt.Fprintf(stdout, "CLI:     %s status --profile %s\n\n", os.Args[0], cluster.ProfilePath())
	}})
	if ctx.Err() == nil {
		return err
	}
	return nil
}
