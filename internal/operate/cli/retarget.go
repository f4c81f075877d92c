package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func newRetargetCommand() *cobra.Command {
	var ask askFlags
	var dryRun bool
	command := changingEvent(&cobra.Command{
		Use: "retarget EVENT", Short: "Raise or lower the ask for the rest of a running cut",
		Long:    "Raise or lower the ask for the rest of a running cut. It stays the same event.\nA raise may be scaled down. If it is refused the target stays as it was, and the exit status is 3.",
		Example: "  rebound event retarget latest --kw-per-home 1.3",
	}, func(s *session, id protocol.EventID, _ []string) error {
		to := &schema.Retarget{AskKWPerHome: ask.perHome, AskKW: 1000 * ask.mw, MinKWPerHome: ask.minPerHome, MinKW: 1000 * ask.minimumMW}
		return s.retargetEvent(id, schema.ChangeRequest{DryRun: dryRun, Retarget: to})
	})
	flags := command.Flags()
	flags.Float64Var(&ask.perHome, "kw-per-home", 0, "the new ask, over all the event's homes")
	flags.Float64Var(&ask.mw, "mw", 0, "the new ask, in all")
	flags.Float64Var(&ask.minPerHome, "min-kw-per-home", 0, "refuse a raise below this")
	flags.Float64Var(&ask.minimumMW, "min-mw", 0, "refuse a raise below this")
	flags.BoolVar(&dryRun, "dry-run", false, "show the answer and change nothing")
	command.MarkFlagsOneRequired("kw-per-home", "mw")
	command.MarkFlagsMutuallyExclusive("kw-per-home", "mw")
	command.MarkFlagsMutuallyExclusive("min-kw-per-home", "min-mw")
	return confirming(command)
}

func (s *session) retargetEvent(id protocol.EventID, change schema.ChangeRequest) error {
	trial := change
	if trial.DryRun = true; change.DryRun {
		result, err := s.Change(s.ctx, id, trial)
		return s.show(result, err, func(p page) { s.writeTarget(p, result) })
	}
	err := s.confirmOnEvents(func(w io.Writer) error {
		result, err := s.Change(s.ctx, id, trial)
		if err != nil {
			return err
		}
		s.shown, change.ShownKW = schema.Version(result.FormerRevision), &result.Target.AdmittedKW
		return writePage(w, func(p page) { s.writeTarget(p, result) })
	})
	if err != nil {
		return err
	}
	result, err := s.change().Change(s.ctx, id, change)
	if err = s.show(result, err, func(p page) { s.writeTarget(p, result) }); err == nil && result.Target.Decision == schema.Refused {
		return exitError{statusRefused, fmt.Errorf("the new target of event %d was refused, and the old one stays", id)}
	}
	return err
}

func (s *session) writeTarget(p page, result schema.ChangeResult) {
	verb, event, target := "is", result.Event, result.Target
	if result.DryRun {
		verb = "would be"
	}
	if target.Decision == schema.Refused {
		p.line("The new target of event %s %s refused. %s", eventTitle(event), verb, target.Reason)
		return
	}
	admittedKW := target.AdmittedKW
	if result.DryRun && target.Decision == schema.ScaledDown {
		admittedKW = roundedDown(admittedKW)
	}
	p.line("The target of event %s %s %s, from %s to %s.", eventTitle(event), verb, power(admittedKW), s.local(target.From), s.local(event.End))
	p.row("Asked", fmt.Sprintf("%s (%s kW a home)", power(target.AskedKW), perHome(target.AskedKW/float64(max(event.Homes, 1)))))
	if target.Decision == schema.ScaledDown {
		p.row("Scaled down", target.Reason)
	} else if target.Reason != "" {
		p.row("Note", target.Reason)
	}
	if result.Narrowing != nil {
		p.row("Holdout", result.Narrowing.Note)
	}
}

// targetChange words a new target among an event's changes.
func targetChange(target *schema.Target) string {
	if target.Decision == schema.Refused {
		return "a target of " + power(target.AskedKW) + " was refused"
	}
	return fmt.Sprintf("a target of %s, of the %s asked", power(target.AdmittedKW), power(target.AskedKW))
}
