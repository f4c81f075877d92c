package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/schema"
)

func writeTimeStatus(p page, t schema.TimeStatus) {
	state := "known"
	switch {
	case !t.Known:
		state = "not known, since " + t.Doubt
	case t.ByWord:
		state = "set by an administrator"
	}
	trusted := map[schema.ClockTrust]string{schema.TrustHosts: "the hosts' own, synchronised or not", schema.TrustSynchronised: "only synchronised ones"}
	if t.Unchosen {
		trusted[t.Trust] = "the hosts' own; while plans may be in force, only if they are synchronised or devices confirm them"
	}
	p.line("Time: %s", state)
	p.line("Clocks trusted after a restart of all servers: %s", trusted[t.Trust])
}

func newSetTimeCommand() *cobra.Command {
	var word schema.TimeWord
	var typed string
	command := timed(&cobra.Command{Use: "set-time", Short: "Set the cluster's time, overruling clocks and devices"}, func(s *session, _ []string) error {
		began, says := time.Now(), "the clock of server "+word.Server
		if word.Server == "" {
			var err error
			if word.Now = began.Round(0); typed != "now" {
				if word.Now, err = time.Parse(time.RFC3339, typed); err != nil {
					return exitError{2, fmt.Errorf("--to %q is not a time in full; write it as 2027-01-18T17:30:00-05:00, or as now", typed)}
				}
			}
			says = "the time that you gave, " + s.format(word.Now, "Mon 2 Jan 2006 15:04:05 MST")
		}
		if err := s.confirmThat("The cluster and every device will go by %s. The cluster has %s.", says, s.format(s.now, "Mon 2 Jan 2006 15:04:05 MST")); err != nil {
			return err
		}
		if word.Server == "" {
			word.Now = word.Now.Add(time.Since(began))
		}
		return s.done(s.SetTime(s.ctx, word), "The cluster goes by %s.", says)
	})
	flags := command.Flags()
	flags.StringVar(&word.Server, "from", "", "a `server` whose clock is right")
	flags.StringVar(&typed, "to", "", "the `time`, such as 2027-01-18T17:30:00-05:00, or now for this machine's")
	flags.BoolVar(&word.Force, "force", false, "move a known time though plans are in force")
	command.MarkFlagsOneRequired("from", "to")
	command.MarkFlagsMutuallyExclusive("from", "to")
	return confirming(command)
}

func newTrustClocksCommand() *cobra.Command {
	kinds := []string{string(schema.TrustHosts), string(schema.TrustSynchronised)}
	command := &cobra.Command{Use: "trust-clocks WHICH", Short: "Say which clocks can give the time after a restart: 'synchronised', or 'hosts' for any", ValidArgs: kinds}
	return remote(command, func(s *session, args []string) error {
		return s.done(s.TrustClocks(s.ctx, schema.TimeTrust{Trust: schema.ClockTrust(args[0])}), "The choice is recorded.")
	})
}
