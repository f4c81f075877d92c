package cli

import (
	"fmt"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func showMeterCheck(s *session, id protocol.EventID, _ []string) error {
	check, err := s.MeterCheck(s.ctx, id)
	return s.show(check, err, func(p page) {
		if p.line("%s", check.Message); len(check.Hours) == 0 {
			return
		}
		p.gap()
		p.row("Reported", power(check.ReportedKW))
		p.row("By the meters", fmt.Sprintf("%s ± %s", power(check.MeteredKW), power(check.ErrorKW)))
		p.gap()
		p.heading("HOUR FROM", "BASELINE", "LOAD", "BY THE METERS", "REPORTED")
		for _, h := range check.Hours {
			p.row(s.local(h.At), power(h.BaselineKW), power(h.LoadKW), power(h.MeteredKW), power(h.ReportedKW))
		}
		p.gap()
		p.heading("FEEDER", "HOMES READ", "BY THE METERS", "±", "REPORTED", "METERS")
		for _, f := range check.Feeders {
			if f.Verdict == schema.MetersNoBaseline {
				p.row(f.Feeder, f.HomesRead, "-", "-", "-", "no baseline")
			} else {
				p.row(f.Feeder, f.HomesRead, power(f.MeteredKW), power(f.ErrorKW), power(f.ReportedKW), string(f.Verdict))
			}
		}
	})
}
