package owner_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

var newsSeeds = flag.Uint64("news-seeds", 9, "how many drawn changes are played with and without waiting for answers")

// playWaves changes a cut on a tight street with slow links, and upsets its waves at random. It returns the plans that
// had been sent by the end of each minute, and how many of the planner's turns left the street unread.
func playWaves(t *testing.T, seed uint64, eachTick func(*owner.Owner)) (sent []map[string][]protocol.Plan, unread int) {
	const homes = 24
	dice := rand.New(rand.NewPCG(seed, 92))
	r := newSilentRig(t, 1, homes, func(f *grid.Fleet) { f.Transformers[0].Limit = homes * 3000 })
	r.addAppliances(grid.WaterHeater, r.homes[:homes/3])
	r.run(20)
	if seed%2 == 1 {
		r.setLimit(homes * 4000)
		r.protect(r.standingOrder())
	}
	order := r.order(1)
	order.End, order.AskPerHome = r.minute(190), 500
	r.reserve(order)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.run(1 + dice.IntN(70))
	r.each(func(h *home) { h.lag = tick * protocol.Millis(dice.IntN(2+int(seed%3))) })
	r.beforeTick = eachTick
	r.owner.SetAside(func(e *owner.Errand) {
		if e.Begin(r.now); r.owner.LeavesUnread(e) {
			unread++
		}
		(&slowHost{r: r}).work(e)
	})
	order.Revision, order.End = 2, max(order.Start, r.minute(protocol.Minute(dice.IntN(2)*20)))
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	upsets := []func(*home){
		func(h *home) { r.edit(h, func(row *grid.Home) { row.Medical = true }) },
		func(h *home) { r.edit(h, func(row *grid.Home) { row.FloorBelow = 100 }) },
		func(h *home) { h.heater.Override(r.timer(), 0) },
		func(h *home) { h.deaf, h.mute = true, true },
		func(h *home) { h.deaf = true },
		func(*home) { r.each(func(h *home) { h.deaf, h.mute = false, false }) },
		func(*home) { r.setLimit(homes * protocol.Watts(2400+dice.IntN(900))) },
	}
	for range 15 {
		upset, h, wait := upsets[dice.IntN(len(upsets))], r.homes[dice.IntN(homes)], dice.IntN(9)
		for i := range int(protocol.OneMinute / tick) {
			if r.step(); i == wait {
				upset(h)
			}
		}
		plans := map[string][]protocol.Plan{}
		for device, all := range r.sent {
			for _, plan := range all {
				plans[device] = append(plans[device], *plan)
			}
		}
		sent = append(sent, plans)
	}
	return sent, unread
}

func TestWaitingForAnswersDelaysNoPlan(t *testing.T) {
	var spared int
	for seed := range *newsSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			got, unread := playWaves(t, seed, func(o *owner.Owner) {
				if err := o.StaleFinding(); err != nil {
					t.Fatal(err)
				}
			})
			want, always := playWaves(t, seed, (*owner.Owner).UpsetAll)
			for minute := range want {
				if !reflect.DeepEqual(got[minute], want[minute]) {
					t.Fatalf("after %d minutes, the plans sent are not those of an owner that takes everything for an upset", minute+1)
				}
			}
			spared += unread - always
		})
	}
	if spared <= 0 {
		t.Error("waiting spared no reading")
	}
}

// A shard with a long queue of unanswered plans tries no wave for each answer.
func TestGatheringAnswersEndsWithAnUpsetOrInTime(t *testing.T) {
	r := newRig(t, 60, 20)
	r.reserve(r.order(1))
	r.each(func(h *home) { h.deaf = true })
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: r.order(1)})
	gathers := func(transformer int32) bool {
		r.owner.ListTransformer(transformer)
		r.settle()
		return r.owner.GathersAnswers(r.now, transformer)
	}
	if !gathers(0) || !gathers(1) || !gathers(2) {
		t.Fatal("a wave would be tried for each answer")
	}
	excluded := r.homes[0]
	before := len(r.sent[excluded.device])
	r.edit(excluded, func(row *grid.Home) { row.OptOuts = grid.Spans{{From: r.minute(0), Until: r.minute(600)}} })
	if len(r.sent[excluded.device]) == before || gathers(0) {
		t.Error("an exclusion waits for its neighbours' answers")
	}
	row := r.state.Transformers[1].Transformer
	row.Limit /= 2
	if r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}}); gathers(1) {
		t.Error("a derating waits for answers")
	}
	if !gathers(2) {
		t.Fatal("the queue has gone")
	}
	r.now = r.now.Add(15 * protocol.Second)
	if r.owner.GathersAnswers(r.now, 2) {
		t.Error("the wait has no end")
	}
}

func TestOnlyALaterWaveWaitsForAnOfferAndNotForLong(t *testing.T) {
	r := newRig(t, 60, 20)
	first := r.call(1)
	r.each(func(h *home) { h.deaf = true })
	r.endCut(first)
	r.holdErrands(owner.Call)
	second := r.order(2)
	r.send(owner.Request{Reserve: &second})
	r.step()
	if !r.owner.SparesOffer(0) || !r.owner.SparesOffer(2) {
		t.Fatal("a wave could spoil the offer")
	}
	r.edit(r.homes[0], func(row *grid.Home) { row.Medical = true })
	if r.owner.SparesOffer(0) {
		t.Error("an exclusion waits for the offer")
	}
	r.step()
	if r.step(); r.owner.SparesOffer(2) {
		t.Error("a wave waits for as long as the offer takes")
	}
}

func TestAnswersToACancelDoNotHaveTheNextOfferMadeTwice(t *testing.T) {
	r := newRig(t, 1, 20)
	first := r.call(1)
	r.run(1)
	r.each(func(h *home) { h.lag = 2 * tick })
	r.endCut(first)
	slow := r.holdErrands(owner.Call)
	second := r.order(2)
	second.End += 20
	request := r.send(owner.Request{Reserve: &second})
	r.step()
	if len(slow.held) != 1 {
		t.Fatalf("%d offers have begun", len(slow.held))
	}
	r.step()
	r.step()
	slow.finish(1)
	if offer := r.replies[request].Offer; offer == nil || offer.Firm <= 0 || len(r.refused) > 0 {
		t.Errorf("the first try offered %+v, and the ledger refused %v", offer, r.refused)
	}
}
