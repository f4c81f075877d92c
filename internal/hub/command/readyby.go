package command

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/hub/steward"
)

func newReadyBy() *cobra.Command {
	return &cobra.Command{
		Use: "ready-by ID HH:MM", Short: "Say by what time of day a charger's car must be charged", Args: cobra.ExactArgs(2),
		Long: "Say by what time of day a charger's car must be charged, in this computer's time zone. No plan keeps it from that.\n" +
			"With 'none' for the time, a car is due ten hours after it is plugged in.",
		RunE: func(command *cobra.Command, args []string) error {
			dir, id, readyBy, due := dirOf(command), args[0], "", "ten hours after it is plugged in"
			config, done, err := dir.Edit()
			defer done()
			if err != nil {
				return err
			}
			p, err := pairedCharger(&config, id)
			if err != nil {
				return err
			}
			if args[1] != "none" {
				if _, err := time.Parse(steward.TimeOfDay, args[1]); err != nil {
					return fmt.Errorf("%q is not a time like 07:00, or none", args[1])
				}
				readyBy, due = args[1], "at "+args[1]+time.Now().Format(" MST")
			}
			p.ReadyBy = readyBy
			if err := dir.Save(&config); err != nil {
				return err
			}
			command.Printf("The car at %s is due %s.\n", id, due)
			return nil
		},
	}
}
