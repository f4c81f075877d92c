package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
)

const devStartPatience = 2 * time.Minute

func newDevCommand() *cobra.Command {
	var options local.Options
	command := &cobra.Command{
		Use: "dev", Short: "Run a whole cluster on this machine, until interrupted", Args: cobra.NoArgs,
		Long: "Run a whole cluster on this machine, on loopback, until interrupted.\nIf the directory already holds one, that one is started again, with its data.",
		RunE: func(command *cobra.Command, _ []string) error {
			starting, cancel := context.WithTimeout(command.Context(), devStartPatience)
			defer cancel()
			cluster, err := local.Start(starting, options)
			if err != nil {
				return err
			}
			defer cluster.Close()
			out := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(out, "NODE\tPID\tCONSOLE AND API\tMQTT\tLOG")
			for _, p := range cluster.Nodes() {
				fmt.Fprintf(out, "%s\t%d\t%s\t%s\t%s\n", p.Name, p.PID(), p.URL(), cmp.Or(p.MQTT, "-"), p.LogPath())
			}
			fmt.Fprintf(out, "\nDevices and browsers should trust %s. In another terminal:\n  export REBOUND_PROFILE=%s\n  rebound status\n",
				filepath.Join(options.Dir, identity.AuthorityFile), cluster.ProfilePath())
			if err := out.Flush(); err != nil {
				return err
			}
			<-command.Context().Done()
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Dir, "dir", defaultClusterDir, "the `directory` for data, logs and the admin's profile")
	flags.IntVar(&options.Servers, "servers", 3, "the number of servers")
	flags.IntVar(&options.Gateways, "gateways", 0, "the number of gateways on their own")
	flags.IntVar(&options.Workers, "workers", 0, "the number of workers on their own")
	flags.IntVar(&options.Shards, "shards", setup.DefaultShards, "the number of shards")
	flags.IntVar(&options.FirstPort, "port", setup.DefaultPort, "the first node's first port, with ten to a node; 0 picks free ones")
	flags.StringVar(&options.TimeZone, "time-zone", "UTC", "the IANA `zone` in which operators see times")
	return command
}
