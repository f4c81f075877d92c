package owner_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// evenings is an event on twoShards in which things go wrong at random, with what a checker that trusts no server knows of it.
type evenings struct {
	*twoShards
	chance *rand.Rand
	due    map[protocol.Minute][]func()
	// overrode and freed have the homes whose residents overrode in the cut and before it, and odd those that may earn less for other reasons.
	overrode, freed, odd map[*home]bool
	final                map[string]schema.Settlement
	inRecovery           int // overrides, which count on the event's page and in no row
	successor            *home
	mishaps              map[*home]int
}

func (e *evenings) at(m protocol.Minute, do func()) { e.due[m] = append(e.due[m], do) }

func (e *evenings) between(from, until protocol.Minute) protocol.Minute {
	return from + protocol.Minute(e.chance.IntN(int(until-from)))
}

func (e *evenings) offline(h *home, from, until protocol.Minute) {
	e.at(from, func() { h.mute, h.deaf = true, true })
	e.at(until, func() { h.mute, h.deaf = false, false })
}

// befall gives each of the event's homes a mishap of its own.
func (e *evenings) befall(h *home, mishap int) {
	start, end := e.order.Start, e.order.End
	inCut, back := e.between(start+3, end-10), e.between(end+20, end+settle.Recovery+90)
	move := func() {
		if to := e.chance.IntN(3); to == 0 {
			e.emigrate(h)
		} else {
			e.change(e.update(h, fmt.Sprint("t", to)))
		}
	}
	override := func(in map[*home]bool) func() { return func() { in[h] = h.heater.Override(e.timer(), 0) } }
	switch e.mishaps[h] = mishap; mishap {
	case 0:
		e.offline(h, start-3, back)
	case 1:
		e.offline(h, start-3, back)
		e.at(inCut, override(e.overrode))
	case 2:
		e.offline(h, start-3, back)
		e.at(start-2, override(e.freed))
	case 3:
		e.offline(h, start-3, back)
		e.at(inCut, override(e.overrode))
		e.at(e.between(start, end+15), move)
	case 4:
		e.at(inCut, override(e.overrode))
		e.at(inCut+3, move)
	case 5:
		e.offline(h, start-3, back)
		e.at(e.between(start-2, end+15), move)
	case 6:
		e.at(inCut, func() {
			h.store.Memory, e.odd[h] = device.Memory{Lost: true}, true
			e.boot(h)
		})
	case 7: // it never returns, and keeps its section provisional
		e.at(end+5, func() { h.mute, h.deaf = true, true })
	case 8:
		e.at(inCut, func() {
			e.change(&shard.FreeHome{Home: h.id, Force: true})
			e.overrode[h] = true
		})
	case 9:
		e.at(e.between(start-5, start-3), func() { e.successor, e.odd[h] = e.replace(h), true })
	case 10:
		h.lag = 100 * protocol.Second
	case 11: // in the later event, or if that has left it out, in this one's recovery
		e.at(end+215, func() {
			if plan := h.heater.Plan(); h.heater.Override(e.timer(), 0) && !slices.Contains(plan.Events, 3) {
				e.inRecovery++
			}
		})
	}
}

// callAnother calls a second event for the same minutes, once some homes are out of its reach.
func (e *evenings) callAnother() {
	second := e.order
	second.Event, second.Feeders, second.AskPerHome = 2, nil, 300
	e.decide(second)
}

// callLater calls an event for every home, in the first one's recovery. None of it belongs to the first.
func (e *evenings) callLater() { e.decide(e.rig.order(3)) }

// checkCounts holds the event's page to what the homes did.
func (e *evenings) checkCounts(planned int) {
	here, there := e.took(1), e.other.took(1)
	if overrode := len(e.overrode) + len(e.freed) + e.inRecovery; here[0]+there[0] != planned || here[2]+there[2] != overrode {
		e.Errorf("the shards count %v and %v; %d homes had plans, and %d overrode", here, there, planned, overrode)
	}
}

func (e *evenings) failOverBoth() {
	e.failOver()
	e.other.failOver()
}

// checkFinals holds each final row to its first reading.
func (e *evenings) checkFinals() {
	_, rows := e.figures()
	seen := 0
	for _, row := range rows {
		if first, was := e.final[row.Home]; was {
			if seen++; row != first {
				e.Fatalf("the final row %+v became %+v", first, row)
			}
		} else if row.Final {
			e.final[row.Home], seen = row, seen+1
		}
	}
	if seen != len(e.final) {
		e.Fatalf("%d of %d final rows are left", seen, len(e.final))
	}
}

// tolerance is in watt-hours. When a house that was overridden unseen drew its energy is known only from a model, here with minutes of history.
func (e *evenings) tolerance(h *home) float64 {
	if mishap := e.mishaps[h]; mishap >= 1 && mishap <= 3 {
		return 1000
	}
	return 100
}

func (e *evenings) checkRow(h *home, others []schema.Settlement) {
	row, found := e.final[h.id]
	if i := slices.IndexFunc(others, func(other schema.Settlement) bool { return other.Home == h.id }); i >= 0 {
		row.ReductionKWh += others[i].ReductionKWh
	}
	if e.mishaps[h] == 9 {
		e.drawn[h] = e.drawn[e.successor]
	}
	own := row.BaselineKWh - row.ActualKWh
	switch {
	case !found:
		e.Errorf("%s has no final row", h.id)
	case math.Abs(1000*row.ActualKWh-e.drawn[h]) > e.tolerance(h):
		e.Errorf("%s (mishap %d) drew %.0f Wh, and has the row %+v", h.id, e.mishaps[h], e.drawn[h], row)
	case row.BaselineKWh < 0.5 || row.BaselineKWh > 1.9 || row.Unconfirmed:
		e.Errorf("%s (mishap %d) has the row %+v", h.id, e.mishaps[h], row)
	case row.Overrode != (e.overrode[h] || e.freed[h]):
		e.Errorf("%s overrode: %v, and has the row %+v", h.id, e.overrode[h], row)
	case e.freed[h] && row.ReductionKWh != 0, e.overrode[h] && math.Abs(row.ReductionKWh-own) > 0.001:
		e.Errorf("%s, which overrode before the cut: %v, has the row %+v", h.id, e.freed[h], row)
	case !row.Overrode && (row.ReductionKWh < 0 || row.ReductionKWh > max(own, 0)+0.001 || !e.odd[h] && row.ReductionKWh < 0.8*own):
		e.Errorf("%s obeyed, and has the row %+v", h.id, row)
	}
}

// settleEvenings runs a seed's mishaps until every row is final, and returns the homes that had plans.
func settleEvenings(t *testing.T, seed uint64) (*evenings, []*home) {
	e := &evenings{
		twoShards: newTwoShards(t), chance: rand.New(rand.NewPCG(seed, 7)), due: map[protocol.Minute][]func(){},
		overrode: map[*home]bool{}, freed: map[*home]bool{}, odd: map[*home]bool{}, mishaps: map[*home]int{}, final: map[string]schema.Settlement{},
	}
	e.runUntil(e.minute(2))
	held := slices.DeleteFunc(slices.Clone(e.all), func(h *home) bool { return h.heater.Plan() == nil })
	for i, mishap := range e.chance.Perm(len(held)) {
		e.befall(held[i], mishap)
	}
	start, last := e.order.Start, e.order.End+settle.Recovery
	for _, span := range [][2]protocol.Minute{{start, start + 70}, {start + 70, last}, {last, last + 100}, {last + 100, last + 800}} {
		e.at(e.between(span[0], span[1]), e.failOverBoth)
	}
	for i, when := range []protocol.Minute{e.between(start, last), e.between(last, last+100), last + 200} {
		e.at(when, func() {
			row := e.state.Transformers[e.chance.IntN(3)].Transformer
			row.Feeder = []string{"oak", fmt.Sprint("new", i)}[e.chance.IntN(2)]
			e.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
		})
	}
	if seed%2 == 1 {
		e.at(start-3, e.callAnother)
	}
	e.at(e.order.End+200, e.callLater)
	for e.minute(0) < last+settle.Patience+100 {
		for _, do := range e.due[e.minute(0)] {
			do()
		}
		if e.runUntil(e.minute(1)); e.minute(0) >= last {
			before := len(e.final)
			if e.checkFinals(); len(e.final) > before {
				e.failOverBoth()
				e.checkFinals()
			}
		}
	}
	return e, held
}

func TestRowsAreWhatHomesDidWhateverBefallsThem(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	// In these an offline overrider ran for most of the cut and little after it, or the other way round.
	hardest := []uint64{208, 348, 375}
	for seed := range max(uint64(*paymentSeeds), slices.Max(hardest)+1) {
		if seed >= uint64(*paymentSeeds) && !slices.Contains(hardest, seed) {
			continue
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			e, held := settleEvenings(t, seed)
			_, others := e.figuresOf(2)
			for _, h := range held {
				e.checkRow(h, others)
			}
			e.checkCounts(len(held))
		})
	}
}

var paymentSeeds = flag.Int("payment-seeds", 10, "how many seeds of mishaps to hold the settlement to")
