package command

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/hub"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

var (
	modes = map[protocol.Mode]string{
		protocol.ModeNormal: "normal", protocol.ModePlan: "following its plan", protocol.ModeFloor: "at its floor",
		protocol.ModeOverride: "overridden", protocol.ModeFallback: "taking turns after a restart",
	}
	cars = map[protocol.CarState]string{
		protocol.CarAway: "no car", protocol.CarWants: "its car wants power", protocol.CarFull: "its car wants no more", protocol.CarAsleep: "its car ignored a turn, and is left free",
	}
	faults = map[protocol.Fault]string{
		protocol.FaultCannotSave: "the hub cannot save its plans; check the disk",
		protocol.FaultMemoryLost: "its stored plans are damaged; delete its .memory file, and have the utility reset its credential",
		protocol.FaultDisobeys:   "it does not do as it is told",
	}
)

func newStatus() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use: "status", Short: "Show what each paired device is doing", Args: cobra.NoArgs,
		Long: "Show what each paired device is doing. The exit status is 1 if anything is wrong.",
		RunE: func(command *cobra.Command, _ []string) error {
			all, err := dirOf(command).Status(command.Context())
			if err != nil {
				return err
			}
			rows := [][]string{{"ID", "NAME", "DOING", "KW", "STATE", "PLAN"}}
			var wrong error
			for _, s := range all {
				rows, wrong = append(rows, statusRow(&s)), errors.Join(wrong, troubles(&s))
			}
			if asJSON {
				return errors.Join(json.NewEncoder(command.OutOrStdout()).Encode(all), wrong)
			}
			err = printTable(command.OutOrStdout(), rows)
			for _, s := range all {
				if s.RefusedCard != "" {
					command.Printf("%s refused the card %.64q. If it is the household's, list it beside %.300q with the command cards.\n", s.ID, s.RefusedCard, s.Cards)
				}
			}
			return errors.Join(err, wrong)
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func statusRow(s *hub.Status) []string {
	plan := "none"
	if s.PlanEnd != 0 {
		plan = "until " + s.PlanEnd.Start().Time().Local().Format("Mon 15:04 MST")
	}
	if s.Report == nil {
		return []string{s.ID, s.Name, "out of reach", "", "", plan}
	}
	return []string{s.ID, s.Name, modes[s.Report.Mode], fmt.Sprintf("%.2f", s.Report.Power.KW()), state(s.Kind, s.Report), plan}
}

func state(kind driver.Kind, r *protocol.Report) string {
	switch kind {
	case driver.Charger:
		return cars[r.Car.State]
	case driver.Tank, driver.Battery:
		return fmt.Sprintf("%.1f kWh stored", float64(r.Stored)/1000)
	}
	return fmt.Sprintf("%.1f °C, resident's setpoint %.1f °C", r.Indoor.C(), r.Setpoint.C())
}

func troubles(s *hub.Status) (wrong error) {
	add := func(is bool, format string, cause string) {
		if is {
			wrong = errors.Join(wrong, fmt.Errorf("%s: "+format, s.ID, cause))
		}
	}
	add(s.Trouble != "", "%s", s.Trouble)
	add(s.Offline != "", "no link to the dispatcher: %s", s.Offline)
	add(s.Misrated != "", "%s", s.Misrated)
	if s.Report != nil {
		add(s.Report.Fault != 0, "%s", faults[s.Report.Fault])
	}
	return wrong
}

func newOverride() *cobra.Command {
	return &cobra.Command{
		Use: "override ID", Short: "Free a device from its plan, as its resident asks", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			dir, id := dirOf(command), args[0]
			all, err := dir.Status(command.Context())
			if err != nil {
				return err
			}
			if !slices.ContainsFunc(all, func(s hub.Status) bool { return s.ID == id }) {
				return fmt.Errorf("no device is paired as %q", id)
			}
			overrode, err := dir.Override(command.Context(), id)
			if overrode {
				command.Printf("%s is overridden.\n", id)
			} else if err == nil {
				command.Printf("%s is free already.\n", id)
			}
			return err
		},
	}
}
