package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/conform"
)

func newDeviceCommand() *cobra.Command {
	return family("device", "Tools for those who build devices", newConformCommand())
}

type conformFlags struct {
	dir, listen, kind string
	hosts             []string
	handsOn           bool
}

func newConformCommand() *cobra.Command {
	var flags conformFlags
	command := &cobra.Command{
		Use: "conform", Short: "Test a device by acting as its dispatcher", Args: cobra.NoArgs,
		Long: "Test a device by acting as its dispatcher, in four to ten minutes. It needs no cluster.\n" +
			"The device is held off during the test. The exit status is 1 if a check fails.",
		RunE: func(command *cobra.Command, _ []string) error { return runConform(command, flags) },
	}
	command.Flags().StringVar(&flags.dir, "dir", "rebound-conform", "where to keep the certificate authority and the password between runs")
	command.Flags().StringVar(&flags.listen, "listen", "127.0.0.1:8883", "address for the device to connect to")
	command.Flags().StringSliceVar(&flags.hosts, "host", []string{"localhost", "127.0.0.1"}, "names and addresses by which the device knows this machine")
	command.Flags().StringVar(&flags.kind, "kind", "", "what the device is, as in an import; a water heater must be named, since its reports look like a battery's")
	command.Flags().BoolVar(&flags.handsOn, "hands-on", false, "also ask for an outage and an override, which a person performs")
	return command
}

func runConform(command *cobra.Command, flags conformFlags) error {
	ctx, out := command.Context(), command.OutOrStdout()
	kind := grid.KindNamed(flags.kind)
	if kind == 0 && flags.kind != "" {
		return fmt.Errorf("--kind is %q; write one of %s", flags.kind, strings.Join(grid.KindNames(), ", "))
	}
	bench, err := conform.Listen(ctx, flags.dir, flags.listen, flags.hosts)
	if err != nil {
		return err
	}
	defer bench.Close()
	fmt.Fprintf(out, "Start the device now, with:\n  gateway    %s\n  authority  %s\n  device id  %s\n  password   %s\n\n",
		bench.Addr(), filepath.Join(flags.dir, identity.AuthorityFile), conform.DeviceID, bench.Password)

	options := conform.Options{Kind: kind, Progress: func(r conform.Result) {
		if ctx.Err() == nil {
			fmt.Fprintln(out, r)
		}
	}}
	if flags.handsOn {
		options.Ask = func(action string) { fmt.Fprintf(out, "  Now %s.\n", action) }
	}
	if conform.Run(bench, options) {
		return nil
	}
	if ctx.Err() != nil {
		return errors.New("stopped before the last check")
	}
	if drops := bench.Drops(); len(drops) > 0 {
		fmt.Fprintf(out, "\nThe gateway refused or closed: %v\n", drops)
	}
	return errors.New("the device does not conform")
}
