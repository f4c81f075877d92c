package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"northmere.example/rebound/client"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func newRuleCommand() *cobra.Command {
	var request schema.RulingRequest
	var command *cobra.Command
	command = confirming(changingEvent(&cobra.Command{
		Use: "rule EVENT ANSWER", Short: "Answer the doubt for which settlement rows are held: made, cancelled, two_meters, one_meter, electric or gas",
	}, func(s *session, id protocol.EventID, args []string) error {
		request.Answer = schema.Answer(args[0])
		if _, known := request.Answer.Question(); !known {
			return fmt.Errorf("%q is not an answer; give made, cancelled, two_meters, one_meter, electric or gas", args[0])
		}
		if command.Flags().Changed("kwh") && request.KWh == 0 {
			return errors.New("if the held rows gave nothing, answer cancelled; to pay the estimate, leave out --kwh")
		}
		err := s.confirm(func(w io.Writer) error {
			foreseen, err := s.WithRequestID(client.NewRequestID()).Rule(s.ctx, id, request, true)
			if err != nil {
				return err
			}
			request.ShownKWh = &foreseen.PaidKWh
			_, err = fmt.Fprintf(w, "%s\nA ruling can never be changed.\n", describeRuling(foreseen))
			return err
		})
		if err != nil {
			return err
		}
		ruling, err := s.change().Rule(s.ctx, id, request, false)
		return s.show(ruling, err, func(p page) { p.line("%s", describeRuling(ruling)) })
	}))
	command.Flags().StringSliceVar(&request.Homes, "home", nil, "only this home's row; repeat it for more")
	command.Flags().Float64Var(&request.KWh, "kwh", 0, "with made: what the held rows gave in all, if you know (default by house meters, or else the estimate)")
	return command
}

func describeRuling(r schema.Ruling) string {
	text := grouped.Sprintf("The answer %s pays %.1f of the %.1f kWh held in %s", r.Answer, tenths(r.PaidKWh), tenths(r.HeldKWh), schema.Count(r.Rows, "row"))
	if r.SizedBy != "" {
		text += ", " + r.SizedBy.Explain()
	}
	if r.Holdouts > 0 {
		text += grouped.Sprintf(". Of that, %.1f kWh go to %s left out", tenths(r.HoldoutKWh), schema.Count(r.Holdouts, "home"))
	}
	return text + "."
}
