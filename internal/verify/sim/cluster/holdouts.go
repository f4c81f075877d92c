package cluster

import (
	"context"
	_ "embed"
	"math"
	"slices"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

//go:embed holdouts.yaml
var holdoutsScenario []byte

// RunHoldouts is Run for a fleet that is large enough for a holdout. Amid the other faults, a home of that moves to the
// other feeder, and on half of the seeds the cluster is lost in the cut and restored.
func RunHoldouts(seed uint64, options *Options) (Result, error) {
	return run(seed, options, func(s *simulation) {
		f := newFleet(s, holdoutsScenario)
		f.watch = newInForce(f)
		h := &holdouts{disasters: &disasters{office: &f.office, passwords: map[string]bool{}, writtenOff: map[lostPlan]bool{}}, restoring: seed%2 == 0}
		f.homes = f.world.NewPartition(f.world.TransformersIn(nil), world.Host{Network: &f.gateway, Log: h.log, Grain: protocol.Second})
		s.wallClock = func() time.Time { return f.clock().Time() }
		s.assemble(h, 3)
		s.storm()
	})
}

// holdouts is a workload with one event. It requires that
//
//   - every replica that has the event leaves out the homes that were drawn, and no others;
//   - none of those is ever sent a plan for it;
//   - its report goes by them, and is within twice its band of what the homes gave.
type holdouts struct {
	*disasters
	restoring bool
	event     protocol.EventID
	// drawn is sorted.
	drawn []string
}

func (h *holdouts) start() millis {
	h.beat()
	h.load()
	h.origin = h.now
	h.demand("the first reports", func() bool { return h.clock().Sub(h.world.Start) > 8*protocol.OneMinute })
	call := schema.Call{RequestID: "call", Start: (h.clock().Minute() + 12).Start().Time(), DurationMin: 45, AskKWPerHome: 0.3}
	h.insist("the call", func(ctx context.Context, b *backend.Backend) error {
		event, err := b.Call(ctx, operatorName, call)
		h.event = event.ID
		return err
	})
	h.demand("the holdout", func() bool {
		h.drawn = h.leftOut(pick(h.simulation, h.processes()...))
		return len(h.drawn) > schema.FewestLeftOut
	})
	h.every(second/2, h.checkDraws)
	h.at(10, 40, h.moveOne)
	if h.restoring {
		h.at(22, 40, func() { h.backUp(func(b *backup) { h.within(10, func() { h.restore(b) }) }) })
	}
	return h.now + h.between(15*second, 25*second)
}

// leftOut returns the homes that a server's replicas leave out.
func (h *holdouts) leftOut(p *process) (homes []string) {
	for number := grid.Shard(1); number <= shardCount; number++ {
		p.server.host.PeekShard(number, func(s *shard.State) {
			if e := s.Event(h.event); e != nil {
				homes = append(homes, e.LeftOut...)
			}
		})
	}
	slices.Sort(homes)
	return slices.Compact(homes)
}

func (h *holdouts) checkDraws() {
	for _, p := range h.processes() {
		homes := h.leftOut(p)
		if i := slices.IndexFunc(homes, func(home string) bool { return !slices.Contains(h.drawn, home) }); i >= 0 {
			fail("%s leaves out %s, which was not drawn", p.name, homes[i])
		}
	}
}

func (h *holdouts) moveOne() {
	home := pick(h.simulation, h.drawn...)
	to := world.TransformerID(0)
	if i := slices.IndexFunc(h.watch.devices, func(d *device) bool { return d.home == home }); i < len(h.watch.devices)/2 {
		to = world.TransformerID(len(h.world.Transformers) - 1)
	}
	h.submit("the move", func(ctx context.Context, b *backend.Backend) error {
		return b.MoveHome(ctx, operatorName, home, schema.Move{Transformer: to})
	}, must)
}

func (h *holdouts) conclude() {
	h.audit()
	homes := h.leftOut(pick(h.simulation, h.processes()...))
	for _, d := range h.watch.devices {
		if slices.Contains(homes, d.home) && slices.ContainsFunc(d.sent, func(p sentPlan) bool { return slices.Contains(p.Events, h.event) }) {
			fail("%s is in the holdout, and was sent a plan for the event", d.home)
		}
	}
	var report schema.Reduction
	h.insist("the report", func(ctx context.Context, b *backend.Backend) (err error) {
		report, err = b.Reduction(ctx, h.event, schema.ReductionQuery{})
		return err
	})
	switch given := h.givenKWh(&report); {
	case !slices.Equal(homes, h.drawn):
		fail("%d homes were drawn, and %d are left out", len(h.drawn), len(homes))
	case report.HeldKWh != 0:
		h.note("rows held")
	case report.Holdout == nil || report.Holdout.Homes < len(homes)-1: // the home that moved need not count
		fail("%d homes are left out, and the report goes by %+v", len(homes), report.Holdout)
	case math.Abs(report.CutKWh-given) > 2*report.Holdout.CutErrorKWh:
		fail("the homes gave %.0f kWh, and the report has %.0f: %+v", given, report.CutKWh, report.Holdout)
	default:
		h.note("report by holdout")
	}
}

// givenKWh returns what the homes drew less than their own twins in a report's cut. It ends their logs.
func (h *holdouts) givenKWh(report *schema.Reduction) (kWh float64) {
	h.homes.Advance(h.world.End)
	h.homes.Finish()
	tally, err := h.judge.Finish()
	must(err)
	began := h.world.Start.Minute()
	for _, truth := range tally.Truths {
		for m := protocol.InstantOf(report.Start).Minute(); m < protocol.InstantOf(report.End).Minute(); m++ {
			kWh += (truth.Twins[0][m-began] - truth.Load[m-began]).KW() / 60
		}
	}
	return kWh
}
