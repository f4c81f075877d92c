package cli

import (
	"github.com/spf13/cobra"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func newConfirmCommand() *cobra.Command {
	return confirming(changingEvent(&cobra.Command{Use: "confirm EVENT", Short: "Call what is left of an event that a restore suspended, as a new event"},
		func(s *session, id protocol.EventID, _ []string) error {
			look := func() error {
				status, err := s.EventStatus(s.ctx, id)
				s.shown = schema.Version(status.Event.Revision)
				return err
			}
			if err := s.confirmOnEvents(saying(look, "What is left of event %d will be called again, and homes will be cut.", id)); err != nil {
				return err
			}
			result, err := s.change().Change(s.ctx, id, schema.ChangeRequest{Confirm: true})
			return s.showDecision(result.Event, err)
		}))
}
