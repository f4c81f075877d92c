package cli

import (
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/protocol"
)

const (
	defaultClusterDir  = "rebound-data"
	defaultServerName  = "server1"
	maxInvitationBytes = 1 << 20
	listenUsage        = "`host` to listen on in place of each address's own, such as 0.0.0.0 behind a NAT"
)

func newInitCommand() *cobra.Command {
	var cluster setup.Cluster
	var start time.Time
	command := &cobra.Command{
		Use: "init", Short: "Found a cluster: make its keys, and a directory for each server", Args: cobra.NoArgs,
		Example: "  rebound init --time-zone America/New_York --server a=10.0.0.1 --server b=10.0.0.2 --server c=10.0.0.3",
	}
	founding(command, func(dir string, founders []setup.Founder, _ []string) error {
		if cluster.Clock.Speed < 0 || cluster.Clock.Simulated() == start.IsZero() {
			return exitError{2, fmt.Errorf("a simulation needs both --simulate-from and a --speed above zero")}
		}
		if cluster.Clock.Simulated() {
			cluster.Clock = clock.Clock{Start: protocol.InstantOf(start), Speed: cluster.Clock.Speed}
		}
		_, err := setup.Found(dir, cluster, founders)
		return err
	})
	flags := command.Flags()
	flags.IntVar(&cluster.Shards, "shards", setup.DefaultShards, "the number of shards, which can never change")
	flags.StringVar(&cluster.TimeZone, "time-zone", "UTC", "the IANA `zone` in which operators see times, and by whose clocks homes keep their habits")
	flags.Float64Var(&cluster.Clock.Speed, "speed", 0, "how many `times` as fast a simulation's clock runs")
	flags.TimeVar(&start, "simulate-from", time.Time{}, []string{time.RFC3339}, "found it for simulation only, with a clock that stands at this RFC 3339 `time` until started")
	return command
}

// founding makes command one that writes a new cluster's directories.
func founding(command *cobra.Command, found func(dir string, founders []setup.Founder, args []string) error) {
	flags := command.Flags()
	dir := flags.String("dir", defaultClusterDir, "an empty `directory` to write to")
	servers := flags.StringArray("server", []string{defaultServerName + "=127.0.0.1"},
		fmt.Sprintf("`name=host[:port]` of a server, which takes four ports from %d or the one given; repeat for each", setup.DefaultPort))
	listen := flags.String("listen", "", listenUsage)
	sites := flags.StringToString("site", nil, "`server=site` names the data centre that a server is in; repeat for each")
	command.RunE = func(command *cobra.Command, args []string) error {
		var founders []setup.Founder
		for _, server := range *servers {
			name, address, _ := strings.Cut(server, "=")
			addresses, err := setup.AddressesFrom(address)
			if err != nil {
				return exitError{2, fmt.Errorf("--server %s is not name=host[:port]: %w", server, err)}
			}
			founders = append(founders, setup.Founder{Name: name, Addresses: addresses, ListenHost: *listen, Site: (*sites)[name]})
			delete(*sites, name)
		}
		if len(*sites) > 0 {
			return exitError{2, fmt.Errorf("--site: no --server is named %s", slices.Sorted(maps.Keys(*sites))[0])}
		}
		if err := found(*dir, founders, args); err != nil {
			return err
		}
		out := command.OutOrStdout()
		fmt.Fprintln(out, "Move each server's directory to its host, and start them all:")
		for _, f := range founders {
			fmt.Fprintf(out, "  rebound server --dir %s    # operators https://%s, devices %s\n", filepath.Join(*dir, f.Name), f.API, f.MQTT)
		}
		fmt.Fprintf(out, "The admin's profile is %s. It is secret, and so are the servers' directories.\nDevices and browsers should trust %s.\n",
			filepath.Join(*dir, setup.ProfileFile), filepath.Join(*dir, identity.AuthorityFile))
		return nil
	}
}

func newJoinCommand() *cobra.Command {
	var dir, listen, site string
	command := &cobra.Command{
		Use: "join INVITATION-FILE", Short: "Make a new node's directory from an invitation; - reads standard input", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			node, err := readInvitation(command.InOrStdin(), args[0])
			if err != nil {
				return err
			}
			if err := setup.CheckSite(site); err != nil {
				return exitError{2, err}
			}
			node.Config.ListenHost, node.Config.Site = listen, site
			if err := node.Join(dir); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Start %s, and delete the invitation, which holds its keys:\n  rebound %s --dir %s\n", node.Config.Name, node.Config.Role, dir)
			return nil
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "the `directory` to make")
	command.Flags().StringVar(&listen, "listen", "", listenUsage)
	command.Flags().StringVar(&site, "site", "", "the `name` of the data centre that it is in")
	return required(command, "dir")
}

func readInvitation(input io.Reader, path string) (setup.Node, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return setup.Node{}, err
		}
		defer file.Close()
		input = file
	}
	text, err := io.ReadAll(io.LimitReader(input, maxInvitationBytes))
	if err != nil {
		return setup.Node{}, err
	}
	return setup.ParseInvitation(string(text))
}
