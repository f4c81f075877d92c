package cluster

import (
	"context"
	_ "embed"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

//go:embed protection.yaml
var protectionScenario []byte

// RunProtection is Run with a protection order, and power cuts in the homes. The judge requires that
// no booking adds to a minute that is full, with the pickups that devices have told of counted in.
func RunProtection(seed uint64, options *Options) (Result, error) {
	return run(seed, options, func(s *simulation) {
		p := &protected{newFleet(s, withPowerCuts(s, protectionScenario))}
		if s.assemble(p, pick(s, 3, 3, 5)); s.chance(0.3) {
			s.storm()
			return
		}
		until := p.start()
		s.faults, p.outages = faults{simulation: s}, new(outages)
		p.outages.start(s, until)
		s.runUntil(func() bool { return s.now >= p.outages.until })
	})
}

// withPowerCuts adds one or two to a scenario's timeline, from a flicker to most of an hour.
func withPowerCuts(s *simulation, file []byte) []byte {
	file = slices.Clone(file)
	add := func(at int, format string, args ...any) {
		file = fmt.Appendf(file, "- {at: d1 %02d:%02d:%02d, scope: all, do: %s}\n", at/60, at%60, s.random.IntN(60), fmt.Sprintf(format, args...))
	}
	at := 17*60 + s.random.IntN(20)
	for range pick(s, 1, 1, 2) {
		length := pick(s, 1, 5, 20, 50)
		add(at, "grid_outage, for_min: %d, links_return_after_s: {uniform: [20, %d]}", length, pick(s, 60, 300, 3600))
		add(at+length+s.random.IntN(30), "cut_links, pct_of_devices: %d, for_min: %d", pick(s, 15, 15, 40), pick(s, 60, 120))
		add(at+length+s.random.IntN(60), "lose_device_acks, pct_of_devices: %d, for_min: 30", pick(s, 10, 30))
		at += length + pick(s, 4, 15, 62)
	}
	return file
}

// protected is the fleet with an office that protects it, and may call an event on top or end the order.
type protected struct{ *fleet }

func (p *protected) start() millis {
	o := &p.office
	p.beat()
	o.load()
	var order schema.Protection
	o.insist("the order", func(ctx context.Context, b *backend.Backend) (err error) {
		order, err = b.Protect(ctx, operatorName, schema.Protect{RequestID: "protect"})
		return err
	})
	p.origin = p.now
	if p.chance(0.3) {
		o.at(20, 170, func() { o.call("on top", 30, nil) })
	}
	if p.chance(0.2) {
		o.at(40, 200, func() {
			o.submit("its end", func(ctx context.Context, b *backend.Backend) error {
				_, err := b.EndProtection(ctx, operatorName, order.ID)
				return err
			}, nil)
		})
	}
	return p.now + p.between(40*second, 100*second)
}

// countPickups notes how far a run has gone into them.
func (f *fleet) countPickups(entry *judge.Entry) {
	switch {
	case entry.Kind == judge.Noted && entry.Note.Kind == protocol.NotePowerCut:
		f.counts["home's power cut"]++
	case entry.Kind == judge.Sent && entry.Plan.Pickup != nil && entry.Plan.Pickup.TakesOver != 0:
		f.counts["take-over"]++
	}
}
