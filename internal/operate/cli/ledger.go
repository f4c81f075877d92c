package cli

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func newLedgerCommand() *cobra.Command {
	command := timed(&cobra.Command{Use: "ledger TRANSFORMER", Short: "Show a transformer's bookings by minute, and each device's turns"},
		func(s *session, args []string) error {
			span, err := s.span()
			if err != nil {
				return err
			}
			ledger, err := s.Ledger(s.ctx, args[0], span)
			return s.show(ledger, err, func(p page) { s.writeLedger(p, ledger) })
		})
	command.Flags().String("from", "", "`time`, such as 'yesterday 16:00' (default an hour ago)")
	command.Flags().String("until", "", "`time` (default the end of the last plan)")
	return command
}

func (s *session) span() (schema.Span, error) {
	first, fromErr := s.moment("from")
	last, untilErr := s.moment("until")
	return schema.Span{From: first, Until: last}, errors.Join(fromErr, untilErr)
}

func (s *session) writeLedger(p page, ledger schema.Ledger) {
	s.writeTransformers(p, ledger.Transformer)
	p.gap()
	p.line("From %s until %s.", s.local(ledger.From), s.local(ledger.Until))
	for _, limit := range ledger.Limits {
		p.line("The limit is %g kW from %s.", limit.LimitKW, s.local(limit.From))
	}
	for _, event := range ledger.Events {
		part := "is in"
		if event.Shed != "" {
			part = "has an emergency cut as"
		}
		p.line("It %s event %s, from %s to %s.", part, eventTitle(event), s.local(event.Call.Start), s.local(event.End))
	}
	for _, gap := range ledger.NotKept {
		p.line("What was booked from %s until %s is not kept.", s.local(gap.From), s.local(gap.Until))
	}
	if len(ledger.Minutes) > 0 {
		s.writeMinutes(p, ledger.Minutes)
	} else if len(ledger.NotKept) == 0 {
		p.line("Nothing is booked or metered in that time.")
	}
	if len(ledger.Forecast) > 0 {
		p.gap()
		p.heading("FROM", "FORECAST KW, WITH NO EVENT")
	}
	for _, step := range ledger.Forecast {
		p.row(s.local(step.From), step.LoadKW)
	}
	if ledger.Until.After(ledger.AsOf) {
		p.gap()
		s.writeDevices(p, ledger.Devices)
	}
}

func (s *session) writeMinutes(p page, minutes []schema.LedgerMinute) {
	p.line("In kW. A minute that is the same as the one before is left out.")
	p.heading("FROM", "LIMIT", "OTHER", "RESERVE", "ALLOWANCE", "HEADROOM", "GRANTED", "AT RISK", "METER")
	var previous []any
	for i, m := range minutes {
		cells := []any{m.LimitKW, "-", "-", "-", "-", "-", "-", "-"}
		if m.Booked {
			cells = []any{m.LimitKW, m.OtherKW, m.ReserveKW, m.AllowanceKW, m.HeadroomKW - m.AtRiskKW, m.GrantedKW, m.AtRiskKW, "-"}
		}
		if m.MeterKW != nil {
			cells[len(cells)-1] = *m.MeterKW
		}
		if !slices.Equal(cells, previous) || m.At.Sub(minutes[i-1].At) > time.Minute {
			p.row(append([]any{s.local(m.At)}, cells...)...)
		}
		previous = cells
	}
}

var modeNames = map[protocol.Mode]string{
	protocol.ModeNormal: "normal", protocol.ModePlan: "under a plan", protocol.ModeFloor: "at the floor",
	protocol.ModeOverride: "overridden", protocol.ModeFallback: "no clock",
}

func (s *session) writeDevices(p page, devices []schema.DeviceState) {
	p.heading("DEVICE", "HOME", "KIND", "HEARD", "MODE", "KW", "READING", "TURNS AHEAD, IN THE PLAN THAT IT HOLDS")
	for _, d := range devices {
		indoor := cmp.Or(d.Reading, "-")
		var mode, draw any = modeNames[d.Mode], d.PowerKW
		switch {
		case d.LastReport.IsZero():
			mode, draw = "-", "-"
		case d.Silent:
			mode, draw, indoor = "silent", "-", "-"
		case d.Withheld:
			mode, draw = "withheld", "-"
		}
		p.row(d.ID, d.Home, d.Kind, s.age(d.LastReport), mode, draw, indoor, s.turns(d))
	}
}

func (s *session) turns(device schema.DeviceState) string {
	if device.Withheld {
		return "withheld until the cut ends"
	}
	if device.PlanUnknown {
		return "unknown since the restore"
	}
	clock := func(m protocol.Minute) string { return s.format(m.Start().Time(), "15:04") }
	var turns []string
	for _, plan := range device.Plans {
		// A turn lasts until the next hold, whatever caps it has, or none.
		var from protocol.Minute
		for i, step := range plan.Caps {
			if step.Watts != 0 && i+1 < len(plan.Caps) {
				from = cmp.Or(from, step.From)
				continue
			}
			if plan.Version == device.Held && from != 0 && step.From.Start().Time().After(s.now) {
				turns = append(turns, clock(from)+"-"+clock(step.From))
			}
			from = 0
		}
	}
	if device.Course == (schema.Course{}) {
		turns = []string{"no plan"}
	} else {
		turns = append(turns, "free from "+s.format(device.Course.FreeFrom, "Mon 15:04"))
	}
	if n := len(device.Plans); n > 0 && device.Plans[n-1].Version != device.Held {
		turns = append(turns, "(a newer plan is not acknowledged)")
	}
	if device.Outstanding {
		turns = append(turns, "(a change is not in force)")
	}
	return strings.Join(turns, " ")
}
