package cluster

import (
	"context"
	"maps"
	"math"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

func apart(a, b, within float64) bool { return !(math.Abs(a-b) <= within) }

func (p *payroll) reread() {
	p.send(func(ctx context.Context, b *backend.Backend) error {
		_, err := p.readRows(ctx, b)
		return err
	}, func(error) {})
}

// readRows requires every row that was final before it began to be listed as it was, and each home to be listed once.
func (p *payroll) readRows(ctx context.Context, b *backend.Backend) (map[string]schema.Settlement, error) {
	known, rows := maps.Clone(p.final), map[string]schema.Settlement{}
	err := b.Settlement(ctx, p.event, func(row schema.Settlement) error {
		if earlier, twice := rows[row.Home]; twice && (row.Final || earlier.Final) {
			fail("a home has two rows: %+v and %+v", earlier, row)
		}
		rows[row.Home] = row
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, home := range p.rows.Homes {
		row, first := rows[home.ID], p.final[home.ID]
		if (known[home.ID].Final || row.Final && first.Final) && row != first {
			fail("a final row has changed: it was %+v, and is %+v", first, row)
		}
		if row.Final {
			p.final[home.ID] = row
		}
	}
	p.counts["final row read again"] += len(known)
	return rows, nil
}

// checkRuling gives one, and requires the rows to gain what it says. One that is given early pays nothing.
func (p *payroll) checkRuling(ctx context.Context, b *backend.Backend, request schema.RulingRequest) error {
	before, err := p.readRows(ctx, b)
	if err != nil {
		return err
	}
	ruling, err := b.Rule(ctx, operatorName, p.event, request, false)
	if err != nil {
		return err
	}
	after, err := p.readRows(ctx, b)
	var paid float64
	var rows, concluded int
	for home, row := range after {
		if was := before[home]; was.HeldFor != "" && row.HeldFor == "" {
			rows, paid = rows+1, paid+row.ReductionKWh-was.ReductionKWh
		} else if was.Final {
			concluded++
		}
	}
	if err != nil || rows == 0 || rows+concluded < len(after) { // it was a repeat, or the rows were read too soon to tell
		return err
	}
	if p.note("ruled " + string(ruling.Answer)); rows != ruling.Rows && ruling.PaidKWh > 0 || apart(paid, ruling.PaidKWh, 1e-6) {
		fail("%d rows gained %.3f kWh by the ruling %+v", rows, paid, ruling)
	}
	if request.KWh > 0 && apart(ruling.PaidKWh-ruling.HoldoutKWh, request.KWh, 0.01*request.KWh) {
		fail("%.3f kWh were ruled, and the ruling is %+v", request.KWh, ruling)
	}
	return nil
}

// payslips is all that is said of a closed event.
type payslips struct {
	rows     map[string]schema.Settlement
	total    schema.SettlementTotal
	report   schema.Reduction
	evidence []schema.Evidence
	season   schema.SeasonReport
	lines    []schema.StatementLine
}

func (p *payroll) conclude() {
	var s payslips
	for s.season.Pending = 1; s.season.Pending > 0; {
		if p.clock() == p.world.End {
			fail("the event never became final")
		}
		p.rule()
		p.insist("closing", func(ctx context.Context, b *backend.Backend) error {
			_ = b.CloseEvents(ctx) // the report says whether it could
			season, err := b.SeasonReport(ctx, "winter", schema.Period{})
			if err == nil {
				s.season = season
			}
			return err
		})
		p.pass(second)
	}
	if p.clock().Minute() > p.minute(morningEnd+6*60) {
		p.note("final only after a wait")
	}
	p.insist("the figures", func(ctx context.Context, b *backend.Backend) error {
		read, err := p.readPayslips(ctx, b)
		if read.season = s.season; err == nil {
			s = read
		}
		return err
	})
	p.checkRoll(&s)
	p.checkSums(&s)
	p.checkExport(&s)
}

func (p *payroll) readPayslips(ctx context.Context, b *backend.Backend) (s payslips, err error) {
	if s.rows, err = p.readRows(ctx, b); err == nil {
		s.total, err = b.SettlementTotal(ctx, p.event)
	}
	if err == nil {
		s.report, err = b.Reduction(ctx, p.event, schema.ReductionQuery{})
	}
	if err == nil && s.report.End.After(s.report.Start) {
		err = b.Evidence(ctx, p.event, gather(&s.evidence))
	}
	if err == nil {
		err = b.DraftLines(ctx, "winter", schema.Period{}, gather(&s.lines))
	}
	return s, err
}

// checkRoll requires a row for each home that took a plan for the cut or was left out of it.
func (p *payroll) checkRoll(s *payslips) {
	h := pick(p.simulation, p.processes()...).server.host
	for number := grid.Shard(1); number <= shardCount; number++ {
		h.PeekShard(number, func(state *shard.State) {
			e := state.Event(p.event)
			for slot := grid.Slot(0); e != nil && !e.Cut().Empty() && !e.Void() && int(slot) < len(state.Devices); slot++ {
				d, line := &state.Devices[slot], state.Line(e, slot)
				if _, has := s.rows[d.Home]; !has && d.Standing == shard.Enrolled && (line.Armed || line.Place == shard.LeftOut) {
					fail("%s has the line %+v on the roll, and no row", d.Home, line)
				}
			}
		})
	}
}

func (p *payroll) checkSums(s *payslips) {
	var all, leftOut schema.SettledSum
	var paid, inLines float64
	for _, r := range s.rows {
		if !r.Final || apart(r.BaselineKWh-r.ActualKWh-r.OtherEventsKWh-r.UnearnedKWh-r.PooledKWh+r.HoldoutKWh, r.ReductionKWh, 1e-3) {
			fail("the event is closed, and %+v is not final or does not add up", r)
		}
		if all, paid = all.Plus(r.Sum()), paid+max(r.Sum().SettledKWh, 0); r.RestsOn == schema.RestsOnStratumMean {
			leftOut = leftOut.Plus(r.Sum())
		}
	}
	for _, line := range s.lines {
		inLines += line.PaidKWh
	}
	for _, other := range s.season.Events { // one that a restore suspended may have been confirmed as a new one
		if other.Event != p.event {
			inLines, s.season.DeliveredKWh = inLines-other.PaidKWh, s.season.DeliveredKWh-other.DeliveredKWh
		}
	}
	if t := &s.total; all.Homes != t.Homes || t.Provisional > 0 || leftOut.Homes != t.Holdouts || apart(all.SettledKWh, t.SettledKWh, 1e-6) || apart(paid, inLines, 1e-6) {
		fail("the rows are %+v, their total is %+v, and the statement pays %.3f kWh", all, *t, inLines)
	}
	if apart(s.total.CutKWh, s.report.CutKWh, 1e-6) || apart(s.season.DeliveredKWh, s.report.CutKWh, 1e-6) || s.report.HeldKWh > 0 && len(s.total.Rulings) > 0 {
		fail("the report has %.3f kWh and %.3f held, the total %.3f and the season %.3f", s.report.CutKWh, s.report.HeldKWh, s.total.CutKWh, s.season.DeliveredKWh)
	}
	if by := s.total.ScaledBy; by > 0.5 && by < 2 && apart(s.total.UnsettledKWh, 0, 0.5+0.02*s.report.CutKWh) {
		fail("the rows are scaled to the report, and their total is %+v", s.total)
	}
	if leftOut.Homes == 0 || p.foundLevel != 0 { // what was concluded before the upgrade has the former means
		return
	}
	// Every home that was drawn from should have about the same mean. Those of the third feeder were not.
	p.note("holdout paid")
	theirs, others := leftOut.SettledKWh/float64(leftOut.Homes), (paid-leftOut.SettledKWh)/float64(len(p.rows.Homes)-3-leftOut.Homes)
	if apart(theirs, others, 0.002+0.1*others) {
		fail("the %d homes that were left out earn %.3f kWh each, and the others %.3f", leftOut.Homes, theirs, others)
	}
}

func (p *payroll) checkExport(s *payslips) {
	exported := map[string]bool{}
	for _, e := range s.evidence {
		row, has := s.rows[e.Home]
		group := map[bool]schema.Group{true: schema.GroupHoldout, false: schema.GroupHeld}[row.RestsOn == schema.RestsOnStratumMean]
		if exported[e.Home] || !e.Final || has && (e.Group != group || e.Transformer != row.Transformer || e.Feeder != row.Feeder) || !has && e.Group == schema.GroupHoldout {
			e.DevicesKWh, e.MeterKWh = nil, nil
			fail("the export has %+v, and the settlement %+v", e, row)
		}
		exported[e.Home] = true
	}
	for _, home := range p.rows.Homes {
		if row, has := s.rows[home.ID]; has && !exported[home.ID] {
			fail("the export lacks the home of %+v", row)
		}
	}
}
