package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/client"
	"northmere.example/rebound/schema"
)

// changing makes command one that makes one change. If its outcome is unknown, it prints the flags that
// rebuild the same request: its id, when it was first sent, and each time that was worked out from the clock.
func changing(command *cobra.Command, run func(s *session, args []string) error) *cobra.Command {
	var id, sent string
	command.Flags().StringVar(&id, "request-id", "", "repeat an earlier request without it taking effect twice")
	command.Flags().StringVar(&sent, "first-sent", "", "with --request-id, the `time` that was printed, so that the repeat undoes no later change")
	return remote(command, func(s *session, args []string) (err error) {
		if sent != "" {
			if s.firstSent, err = time.Parse(time.RFC3339, sent); err != nil || id == "" {
				return exitError{2, errors.New("give --first-sent exactly as it was printed, with its --request-id")}
			}
		}
		s.requestID = cmp.Or(id, client.NewRequestID())
		s.Client = s.WithRequestID(s.requestID)
		err = run(s, args)
		if s.firstSent.IsZero() || schema.CodeOf(err) != schema.Unavailable && !errors.Is(err, context.Canceled) {
			return err
		}
		flags := append([]string{"--request-id", s.requestID, "--first-sent", s.firstSent.Format("2006-01-02T15:04:05.000Z07:00")}, s.resolved...)
		return fmt.Errorf("%w\nThe request may have taken effect. Repeat it with %s", err, strings.Join(flags, " "))
	})
}

// change returns the client for the command's change, which is about to be sent.
func (s *session) change() *client.Client {
	s.firstSent = cmp.Or(s.firstSent, time.Now())
	return s.FirstSent(s.firstSent).Expecting(s.shown)
}

// madeAlready reports whether the command repeats a call or a change that an event has. There is then nothing to preview or to ask.
func (s *session) madeAlready() (bool, error) {
	if !s.command.Flags().Changed("request-id") {
		return false, nil
	}
	events, err := s.Events(s.ctx)
	return slices.ContainsFunc(events, func(event schema.Event) bool { return event.Call.RequestID == s.requestID || s.changed(event) }), err
}

// changed reports whether an event has a change with the command's request id.
func (s *session) changed(event schema.Event) bool {
	return s.requestID != "" && slices.ContainsFunc(event.Changes, func(made schema.Change) bool { return made.RequestID == s.requestID })
}

// confirmOnEvents is confirm for a command that makes or changes an event.
func (s *session) confirmOnEvents(consequences func(w io.Writer) error) error {
	if s.yes() {
		return nil
	}
	if made, err := s.madeAlready(); made || err != nil {
		return err
	}
	return s.confirm(consequences)
}
