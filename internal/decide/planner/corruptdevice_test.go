package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func corruptDevice(random *rand.Rand) (string, func(*protocol.Report)) {
	stuck, step := protocol.CentiC(500+random.IntN(2500)), protocol.WattHours(200+random.IntN(800))
	flaws := []struct {
		name  string
		apply func(*protocol.Report)
	}{
		{"stuck", func(r *protocol.Report) { r.Indoor = stuck }},
		{"no temperature", func(r *protocol.Report) { r.Indoor = -32768 }},
		{"Fahrenheit", func(r *protocol.Report) { r.Indoor, r.Setpoint = r.Indoor*9/5+3200, r.Setpoint*9/5+3200 }},
		{"coarse counter", func(r *protocol.Report) { r.Drawn -= r.Drawn % step }},
		{"random watts", func(r *protocol.Report) { r.Power = protocol.Watts(random.IntN(50_000)) }},
		{"random totals", func(r *protocol.Report) { r.Drawn = protocol.WattHours(random.Int64()) }},
		{"all random", func(r *protocol.Report) {
			r.Power, r.Drawn, r.Indoor = protocol.Watts(random.Int32()), protocol.WattHours(random.Int64()), protocol.CentiC(random.Int32())
		}},
	}
	flaw := flaws[random.IntN(len(flaws))]
	return flaw.name, flaw.apply
}

// garble passes each report of a home's heater through a flaw. Its sequence is higher, so the true ones are taken for late.
func (s *street) garble(tr *testTransformer, home *testHome, flaw func(*protocol.Report)) {
	meter, d := s.meter, &home.heater
	s.meter = func(r grid.MeterReading) []grid.MeterReading {
		if r.Transformer == tr.id {
			report := d.report
			report.Sequence += 1 << 20
			flaw(&report)
			s.models.Observe(tr.ledger.Accounts[d.account].Slot, report.At, &report)
		}
		return meter(r)
	}
}

// Each seed runs twin streets, and corrupts one heater behind each transformer of one.
func TestACorruptDeviceIsNamedAndCostsOnlyItsOwnKW(t *testing.T) {
	short.Skip(t)
	const rated, watched = 3000, 300 // watts; minutes, which hold a whole cycle of any thermostat
	for seed := range uint64(*corruptionSeeds / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 24))
			clean, corrupt := noisyStreet(t, seed, 70_000), noisyStreet(t, seed, 70_000)
			flaws, named := map[string]string{}, map[string]bool{}
			for _, tr := range corrupt.transformers {
				home := tr.homes[random.IntN(len(tr.homes))]
				name, flaw := corruptDevice(random)
				flaws[home.heater.nameplate.ID] = name
				corrupt.garble(tr, home, flaw)
			}
			for range watched / 10 {
				clean.coastUntil(clean.now + 10)
				corrupt.coastUntil(clean.now)
				for id, doubted := range corrupt.doubted() {
					named[id] = named[id] || doubted
				}
			}
			for id, doubted := range named {
				if doubted != (flaws[id] != "") {
					t.Errorf("%s has the flaw %q, and doubted is %v", id, flaws[id], doubted)
				}
			}
			trueRoom, trueFirm := clean.prospect()
			room, firm := corrupt.prospect()
			var lost protocol.Watts
			for i, tr := range corrupt.transformers {
				lost += trueFirm[i] - firm[i]
				for m := corrupt.now; m < corrupt.now+6*60; m += ledger.Block {
					if _, reserve, booked := trueRoom[i].Parts(m); booked && room[i].Available(m)-trueRoom[i].Available(m) > reserve {
						t.Fatalf("%s: headroom has risen from %d W to %d W", tr.id, trueRoom[i].Available(m), room[i].Available(m))
					}
				}
			}
			if most := protocol.Watts(rated * len(flaws)); lost > most || lost < -most/10 {
				t.Errorf("%d corrupt devices cost %d W", len(flaws), lost)
			}
		})
	}
}
