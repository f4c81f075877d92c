package cli

import (
	"github.com/spf13/cobra"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func newConfirmCommand() *cobra.Command {
	var requestID string
	command := onEvent(&cobra.Command{Use: "confirm EVENT", Short: "Call what is left of an event that a restore suspended, as a new event"},
		func(s *session, id protocol.EventID, _ []string) error {
			if err := s.confirmThat("What is left of event %d will be called again, and homes will be cut.", id); err != nil {
				return err
			}
			result, err := s.Change(s.ctx, id, schema.ChangeRequest{RequestID: requestID, Confirm: true})
			return s.showDecision(result.Event, err)
		})
	command.Flags().StringVar(&requestID, "request-id", "", "an `id` under which a repeat makes no second call")
	return confirming(command)
}
