package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"northmere.example/rebound/schema"
)

func newStatusCommand() *cobra.Command {
	return remote(&cobra.Command{Use: "status", Short: "Show the fleet and the cluster at a glance"}, showStatus)
}

func newConsoleCommand() *cobra.Command {
	return remote(&cobra.Command{Use: "console", Short: "Print a link that opens the web console as you, once, within five minutes"}, revealing(showConsoleLink))
}

func newAlarmCommand() *cobra.Command {
	return family("alarm", "List and acknowledge alarms",
		timed(&cobra.Command{Use: "list", Short: "List the present alarms, by feeder"}, listAlarms), newAcknowledgeCommand())
}

func newFreezeCommand() *cobra.Command {
	return freezeCommand(true, "freeze", "Plan no new cuts; cancellations, exclusions and releases still reach homes", "New plans are frozen. Withdrawals still go out.")
}

func newUnfreezeCommand() *cobra.Command {
	return freezeCommand(false, "unfreeze", "Issue plans again", "Plans are being issued again.")
}

func showStatus(s *session, _ []string) error {
	status, err := s.readClock()
	return s.show(status, err, func(p page) {
		now := s.local(status.Now)
		if status.Speed != 0 {
			now += fmt.Sprintf(" (simulated, at %g times real speed)", status.Speed)
		}
		if status.TimeUnsure {
			now += ", by a clock that is in doubt"
		}
		p.row("Time", now)
		writeHealth(p, status.Health)
		p.row("Fleet", schema.Count(status.Homes, "home")+" behind "+schema.Count(status.Transformers, "transformer"))
		if status.Freeze.Unknown {
			p.row("Frozen", "unknown, since no server that answers can reach the cluster")
		} else if status.Freeze.Frozen {
			p.row("Frozen", cmp.Or(status.Freeze.Reason, "no new cuts are planned"))
		}
		p.outstanding(status.Outstanding)
		if status.AsOf.IsZero() {
			p.row("Load", "unknown")
			return
		}
		p.row("Devices", grouped.Sprintf("%d of %d reporting", status.Reporting, status.Devices))
		if status.Awaited > 0 {
			p.row("Awaited", grouped.Sprintf("%d more, whose first report to their server is not yet due", status.Awaited))
		}
		p.row("Load", s.fleetLoad(status))
		p.row("At risk", power(status.AtRiskKW))
	})
}

func (s *session) fleetLoad(status schema.Status) string {
	load := power(status.LoadKW) + ", " + s.age(status.AsOf)
	switch {
	case status.Unheard == 0:
		return load
	case status.Unheard >= status.Transformers:
		return "unknown, since no meter or device is heard"
	}
	return load + "; only forecast for " + schema.Count(status.Unheard, "transformer")
}

func writeHealth(p page, health schema.Health) {
	p.row("Cluster", fmt.Sprintf("%s, %d of %d servers up, as %s sees it", health.State, health.ServersUp, health.Servers, health.Server))
	for _, problem := range health.Problems {
		p.row("Problem", problem)
	}
}

func showConsoleLink(s *session, _ []string) error {
	link, err := s.ConsoleLink(s.ctx)
	return s.show(map[string]string{"url": link}, err, func(p page) { p.row(link) })
}

func listAlarms(s *session, _ []string) error {
	alarms, err := s.Alarms(s.ctx)
	slices.SortStableFunc(alarms, func(a, b schema.Alarm) int { return cmp.Compare(a.Feeder, b.Feeder) })
	return s.show(alarms, err, func(p page) {
		if len(alarms) == 0 {
			p.line("There are no alarms.")
			return
		}
		s.writeAlarms(p, alarms)
	})
}

func (s *session) writeAlarms(p page, alarms []schema.Alarm) {
	p.heading("FEEDER", "ALARM", "SEVERITY", "SINCE", "SEEN BY", "MESSAGE")
	for _, alarm := range alarms {
		p.row(cmp.Or(alarm.Feeder, "-"), alarm.ID, alarm.Severity, s.local(alarm.Since), cmp.Or(alarm.AcknowledgedBy, "-"), alarm.Message)
	}
}

func newAcknowledgeCommand() *cobra.Command {
	var feeder string
	command := timed(&cobra.Command{Use: "ack [ALARM...]", Short: "Mark alarms as seen, and show them"}, func(s *session, named []string) error {
		alarms, err := s.Alarms(s.ctx)
		if err != nil {
			return err
		}
		alarms = slices.DeleteFunc(alarms, func(a schema.Alarm) bool {
			return !slices.Contains(named, a.ID) && (feeder == "" || a.Feeder != feeder)
		})
		if len(alarms) == 0 && len(named) == 0 {
			return errors.New("name alarms from 'rebound alarm list', or with --feeder a feeder that has some")
		}
		ids := make([]string, len(alarms))
		for i, alarm := range alarms {
			ids[i] = alarm.ID
		}
		return s.show(map[string]bool{"done": true}, s.AcknowledgeAlarms(s.ctx, ids), func(p page) {
			if len(alarms) > 0 {
				s.writeAlarms(p, alarms)
			}
			for _, id := range named {
				if !slices.Contains(ids, id) {
					p.line("There is no alarm %s. It may have ended.", id)
				}
			}
			p.line("Alarms acknowledged: %d.", len(ids))
		})
	})
	command.Flags().StringVar(&feeder, "feeder", "", "all of this feeder's")
	return command
}

func freezeCommand(frozen bool, use, short, outcome string) *cobra.Command {
	freeze := schema.Freeze{Frozen: frozen}
	command := changing(&cobra.Command{Use: use, Short: short}, func(s *session, _ []string) error {
		return s.done(s.change().SetFreeze(s.ctx, freeze), "%s", outcome)
	})
	command.Flags().StringVar(&freeze.Reason, "reason", "", "for the record")
	return command
}
