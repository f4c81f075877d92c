package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A device follows one of its schedules until that ends or a plan takes over, or else a restart has put it back on its caps.
// That last is left out in the three minutes before a known pickup is taken over. The twin lives through each of those ways, a minute at a time.
func TestADeviceInAPickupIsChargedForEveryWayThatItMayGo(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 71))
		upTo := func(most int) protocol.Minute { return protocol.Minute(random.IntN(most + 1)) }
		schedule := func() protocol.Fallback {
			return protocol.Fallback{Wait: upTo(40), On: upTo(40), Period: 40, Until: 60 + upTo(200)}
		}
		pickup := ledger.Pickup{Lost: now - 30, Back: now - upTo(20), Turns: schedule(), Told: upTo(1) * now, FullDebt: true}
		for range upTo(2) {
			pickup.Others = append(pickup.Others, ledger.Rota{Back: pickup.Back - upTo(1)*40, Turns: schedule()})
		}
		plan := &protocol.Plan{Version: 1, Pickup: &protocol.Pickup{Standby: now + 2000, TakesOver: upTo(1) * (now + 1 + upTo(2) + upTo(1)*upTo(60)), Cut: now}}
		from := now - 20 + upTo(400)
		for range 1 + upTo(4) {
			plan.Caps, from = plan.Caps.Then(from, pump*protocol.Watts(upTo(1))), from+1+upTo(40)
		}
		plan.Caps = plan.Caps.Then(from, protocol.Free)

		d := twinDevice{Nameplate: ledger.Nameplate{Rated: pump, Kind: grid.HeatPump}}
		l := ledger.Ledger{Accounts: []ledger.Account{{Nameplate: d.Nameplate, Normal: protocol.Watts(upTo(2500)), Held: 1, Issued: 1, Plans: []*protocol.Plan{plan}, OwedAt: now}}}
		a := &l.Accounts[0]
		a.PickUp(pickup, now)
		var draft ledger.Draft
		draft.Open(&l, ledger.Headroom{}, nil, now, now+protocol.Horizon)
		charged := draft.AppendCharge(nil, 0)

		ways := slices.Collect(a.Pickup.Rotas)
		if pickup.Presumed() || plan.Pickup.TakesOver == 0 || plan.Pickup.TakesOver > now+3 {
			ways = append(ways, ledger.Rota{})
		}
		for _, r := range ways {
			followed, owed := protocol.Plan{}, int(a.Owes(now))
			for m := now - 1; m <= draft.Until(); m++ {
				limit := plan.Caps.At(m)
				if m < r.Back+r.Turns.Until && (plan.Pickup.TakesOver == 0 || m < plan.Pickup.TakesOver) {
					if limit = 0; r.Turns.Heats(m - r.Back) {
						limit = pump
					}
				}
				followed.Caps = followed.Caps.Then(m, limit)
			}
			for _, span := range charged {
				for m := span.From; m < span.Until; m++ {
					var catchUp protocol.Watts
					if owed, catchUp = d.live(&followed, a.Normal, owed, m); m+1 == plan.Caps[0].From {
						owed = max(owed, 45*int(max(pump-d.believed(a.Normal)*7/8, pump/8)))
					}
					if limit := followed.Caps.At(m); limit > span.Granted || catchUp > span.CatchUp {
						t.Fatalf("seed %d: in minute %d it may have a turn of %d W or catch up at %d W, and is charged %+v", seed, m-now, limit, catchUp, span)
					}
				}
			}
		}
	}
}
