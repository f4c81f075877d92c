package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// payScenario takes the transformers of each of two feeders, and their homes.
const payScenario = `
name: pay
run: {start: d1 17:40, end: d5 00:00}
grid:
  limit_x_nameplate: 1.5
  feeders:
  - {name: oak, weather_zone: default, home_mix: heat_pumps, transformers: [{count: %[1]d, kva: 75, homes_each: %[2]d}]}
  - {name: elm, weather_zone: default, home_mix: heat_pumps, transformers: [{count: %[1]d, kva: 75, homes_each: %[2]d}]}
  - {name: ash, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 1, kva: 150, homes_each: 3}]}
weather:
  outdoor_c_by_zone: {default: [{at: d1 12:00, c: -10}]}
links: {report_interval_s: 60}
`

// The parts of a run, in the homes' minutes. The servers are down for the night, which keeps a run short.
const (
	cutFrom    millis = 20
	cutUntil   millis = 50
	nightFrom  millis = 62
	nightUntil        = cutUntil + millis(commitment.Rebound) - 10
	morningEnd        = nightUntil + 50
)

// RunPay takes one event from its call to its statement, amid moves, renames, unenrolments, house meters, rulings, takeovers,
// restores and the end of an upgrade. It reads the rows after every step, and none that is final may change.
// One seed in eight has enough homes for a holdout.
func RunPay(seed uint64, options *Options) (Result, error) {
	return run(seed, options, func(s *simulation) {
		// A revoked device is waited for all day, which is too slow for a large fleet.
		transformers, homes, passwords := 3, 6, map[string]bool{}
		if seed%8 == 1 {
			transformers, homes, passwords = 30, 20, nil
		}
		f := newFleet(s, fmt.Appendf(nil, payScenario, transformers, homes))
		f.watch = newInForce(f)
		if s.chance(0.15) {
			f.foundLevel = wire.OldestRunning
		}
		p := &payroll{
			disasters: &disasters{office: &f.office, passwords: passwords, writtenOff: map[lostPlan]bool{}},
			rows:      f.world.Fleet(f.world.TransformersIn(nil)), final: map[string]schema.Settlement{}, drawn: map[reading]protocol.WattHours{},
			terse: pick(s, 0, 0.02, 0.02, 0.5),
		}
		f.homes = f.world.NewPartition(f.world.TransformersIn(nil), world.Host{Network: tap{&f.gateway, p}, Log: func(judge.Entry) {}, Grain: protocol.Second})
		s.wallClock = func() time.Time { return f.clock().Time() }
		s.assemble(p, 3)
		s.faults = faults{simulation: s}
		end := p.start()
		s.runUntil(func() bool { return s.now >= end })
	})
}

// payroll is the workload of those who pay for an event.
type payroll struct {
	*disasters
	rows   grid.Fleet
	event  protocol.EventID
	called bool
	// final has each row as it was when it was first read as final.
	final map[string]schema.Settlement
	// drawn has each device's total at the end of each quarter hour in which it was heard.
	drawn map[reading]protocol.WattHours
	// terse is the share of devices that do not send their plans back, so that a restore leaves their rows held.
	terse float64
	// batches has the house meters so far, which are sent again after a restore.
	batches [][]grid.HouseReadings
}

type reading struct {
	port    world.Port
	quarter protocol.Minute
}

// tap passes the homes' reports on to their gateway.
type tap struct {
	*gateway
	payroll *payroll
}

// Uplink implements world.Network.
func (t tap) Uplink(at protocol.Instant, from world.Port, report *protocol.Report) bool {
	t.payroll.drawn[reading{from, at.Minute() / 15}] = report.Drawn
	if passed := *report; float64(from%50) < 50*t.payroll.terse {
		passed.Plan, report = nil, &passed
	}
	return t.gateway.Uplink(at, from, report)
}

func (p *payroll) minute(m millis) protocol.Minute {
	return p.world.Start.Minute() + protocol.Minute(m)
}

func (p *payroll) finished() bool { return p.office.finished() }

// tick is beat with no judge, since these runs are about pay.
func (p *payroll) tick() {
	if p.after(pulse, p.tick); p.origin != 0 {
		p.homes.Advance(p.clock())
	}
}

func (p *payroll) start() millis {
	p.tick()
	p.load()
	p.insist("the programme", setTerms(schema.Programme{Name: "winter", From: p.world.Start.Time(), Until: p.world.End.Time(), Currency: "USD", RatePerKWh: "1"}))
	p.origin = p.now
	metered := p.chance(0.5)
	length := pick[protocol.Minute](p.simulation, 15, 30, 60)
	offset := pick[protocol.Minute](p.simulation, 0, 30, 45) % length
	if metered {
		p.at(1, 2, func() { p.sendMeters(p.readMeters(p.minute(-24*60), p.minute(-60), length, offset)) })
	}
	p.at(6, 8, p.call)
	steps := []func(){p.move, p.move, p.move, p.rename, p.unenrol, p.faults.kill, p.faults.transfer, p.faults.blackOut}
	for range 6 {
		p.step(10, nightFrom-2, pick(p.simulation, steps...))
	}
	if p.chance(0.5) {
		p.at(10, cutFrom+10, func() { p.loseCluster(cutUntil - cutFrom) })
	}
	p.at(nightFrom, nightFrom, p.sleep)
	for range 12 {
		p.step(nightUntil, morningEnd, pick(p.simulation, slices.Concat(steps, []func(){p.rule, p.rule, p.rule, p.closeEvents})...))
	}
	if p.foundLevel != 0 {
		earliest := pick(p.simulation, 10, nightUntil)
		p.step(earliest, earliest+45, func() { p.submit("the raising of the level", raiseLevel, must) })
	}
	if p.chance(0.3) {
		p.at(nightUntil+5, morningEnd-15, func() { p.loseCluster(10) })
	}
	for _, hours := range [][2]millis{{-60, 120}, {120, 300}, {300, nightUntil - 60}} {
		if metered {
			p.step(nightUntil, nightUntil+25, func() { p.sendMeters(p.readMeters(p.minute(hours[0]), p.minute(hours[1]), length, offset)) })
		}
	}
	return p.origin + morningEnd*protocol.OneMinute/speedUp
}

// step does something between two minutes, and reads the rows just before it and a little after.
func (p *payroll) step(earliest, latest millis, do func()) {
	p.at(earliest, latest, func() {
		p.reread()
		do()
		p.after(p.between(0, second), p.reread)
	})
}

func (p *payroll) call() {
	call := schema.Call{RequestID: "call", Start: p.minute(cutFrom).Start().Time(), DurationMin: int(cutUntil - cutFrom), AskKWPerHome: 0.3, Scope: schema.Scope{"oak", "elm"}}
	p.submit("the call", func(ctx context.Context, b *backend.Backend) error {
		event, err := b.Call(ctx, operatorName, call)
		p.event = max(p.event, event.ID)
		return err
	}, func(err error) {
		must(err)
		p.called = true
	})
}

func (p *payroll) sleep() {
	for _, m := range p.inService() {
		p.after(6*second, func() { m.halt(false) }) // once those that were killed are back
		p.at(nightUntil, nightUntil, m.boot)
	}
}

func (p *payroll) move() {
	for range pick(p.simulation, 1, 1, 8) {
		home, to := pick(p.simulation, p.rows.Homes...).ID, schema.Move{Transformer: pick(p.simulation, p.rows.Transformers...).ID}
		p.submit("move "+home, func(ctx context.Context, b *backend.Backend) error { return b.MoveHome(ctx, operatorName, home, to) }, nil)
	}
}

// rename gives a feeder a new name, or merges it into another.
func (p *payroll) rename() {
	from, to := pick(p.simulation, "oak", "elm"), pick(p.simulation, "oak", "elm", "ash", "yew")
	rows := grid.Rows{Transformers: slices.DeleteFunc(p.rows.Rows().Transformers, func(t grid.TransformerRow) bool { return t.Feeder != from })}
	for i := range rows.Transformers {
		rows.Transformers[i].Feeder = to
	}
	p.submit("rename "+from+" "+to, func(ctx context.Context, b *backend.Backend) error {
		_, err := b.ImportFleet(ctx, operatorName, rows, schema.ImportOptions{Confirm: true})
		return err
	}, nil)
}

func (p *payroll) unenrol() {
	home := pick(p.simulation, p.rows.Homes...).ID
	p.submit("unenrol "+home, func(ctx context.Context, b *backend.Backend) error { return b.UnenrolHome(ctx, operatorName, home) }, nil)
}

// loseCluster restores a backup within so many minutes of taking it. Only the rows that were final in it must stay as they are.
func (p *payroll) loseCluster(minutes millis) {
	p.backUp(func(b *backup) {
		if b.salvaged || !p.called { // it may lack what has been confirmed
			p.soon(func() { p.loseCluster(minutes) })
			return
		}
		kept := maps.Clone(p.final)
		if p.clock().Minute() < p.minute(cutUntil) { // so that there are plans to lose
			p.change(p.event, schema.ChangeRequest{Retarget: &schema.Retarget{AskKWPerHome: 0.4}})
		}
		p.within(minutes, func() {
			p.final = kept
			p.restore(b)
			for _, batch := range p.batches {
				p.submitMeters(batch)
			}
		})
	})
}

// readMeters returns every home's readings of one length, which begin so many minutes after UTC's own.
func (p *payroll) readMeters(from, until, length, offset protocol.Minute) (batch []grid.HouseReadings) {
	from, until = from-(from-offset)%length, until-(until-offset)%length
	for _, d := range p.watch.devices {
		meter := grid.HouseReadings{Meter: d.home, Home: d.home, Start: from, Interval: length}
		for m := from; m < until; m += length {
			load := 1200 + protocol.Watts(p.random.IntN(600))
			before, known := p.drawn[reading{d.port, m/15 - 1}]
			if after := p.drawn[reading{d.port, (m+length)/15 - 1}]; known && after >= before {
				load += protocol.Watts(after-before)*60/protocol.Watts(length) - 700
			}
			meter.Load = append(meter.Load, load)
		}
		batch = append(batch, meter)
	}
	return batch
}

func (p *payroll) sendMeters(batch []grid.HouseReadings) {
	p.batches = append(p.batches, batch)
	p.submitMeters(batch)
}

func (p *payroll) submitMeters(batch []grid.HouseReadings) {
	p.submit("house meters", func(ctx context.Context, b *backend.Backend) error {
		_, err := b.TakeHouses(ctx, slices.Clone(batch), api.Fed)
		return err
	}, nil)
}

func (p *payroll) closeEvents() {
	p.send(func(ctx context.Context, b *backend.Backend) error { return b.CloseEvents(ctx) }, func(error) {})
}

// rule answers a doubt, if any row is held. It may well be too soon.
func (p *payroll) rule() {
	yes, factor := p.chance(0.75), pick(p.simulation, 0, 0.5, 1.3)
	p.submit("a ruling", func(ctx context.Context, b *backend.Backend) error {
		total, err := b.SettlementTotal(ctx, p.event)
		if err != nil || len(total.Held) == 0 {
			return err
		}
		request := schema.RulingRequest{Answer: total.Held[0].No}
		if yes {
			request.Answer = total.Held[0].Yes
		}
		if request.Answer == schema.AnswerMade {
			request.KWh = factor * total.Held[0].KWh
		}
		return p.checkRuling(ctx, b, request)
	}, nil)
}
