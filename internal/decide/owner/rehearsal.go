package owner

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/reconcile"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

const (
	// A rehearsal looks this far ahead, and has this many waves in each minute.
	rehearsedMinutes protocol.Minute = 5
	rehearsedWaves                   = briskWaves
	// rehearsedTransformers bounds its time. Those of a section that the event holds longest stand for the rest.
	rehearsedTransformers = 16
)

// rehearsal carries out a shortening or a cancel on a copy of the shard, as the reconciler would with no planner.
// Every device in touch answers at once. It shares nothing with the owner, so it can run aside.
type rehearsal struct {
	now    protocol.Instant
	order  shard.Order
	silent []bool // by slot
	// encoded is the state, until it is first needed.
	encoded []byte
	state   *shard.State

	reconciler reconcile.Reconciler
}

func (o *Owner) newRehearsal(order *shard.Order) *rehearsal {
	r := &rehearsal{now: o.now, order: *order, encoded: wire.Append(nil, o.state), silent: make([]bool, len(o.contacts))}
	for slot := range r.silent {
		r.silent[slot] = o.silent(grid.Slot(slot))
	}
	return r
}

// run withdraws what it can in one section, and returns the plans that its devices in touch are left with.
func (r *rehearsal) run(section int32, outlook *forecast.Outlook) map[grid.Slot]*protocol.Plan {
	if r.state == nil {
		r.state = new(shard.State)
		if err := wire.Decode(r.encoded, r.state); err != nil {
			panic("owner: a shard's state does not read back: " + err.Error())
		}
		r.apply(r.now, &shard.Verdict{Stage: shard.Admitted, Order: r.order})
	}
	if int(section) >= len(r.state.Sections) {
		return nil
	}
	members := r.state.Sections[section].Transformers
	held := map[int32]protocol.Minute{}
	for _, t := range members {
		held[t] = r.heldUntil(t)
	}
	chosen := slices.SortedStableFunc(slices.Values(members), func(a, b int32) int { return int(held[b] - held[a]) })
	chosen = chosen[:min(len(members), rehearsedTransformers)]
	slices.Sort(chosen)
	for m := range rehearsedMinutes {
		at := r.now.Add(protocol.Millis(m) * protocol.OneMinute)
		room := reconcile.NewFeeder(r.state, section, outlook, at.Minute())
		for wave := 0; wave < rehearsedWaves && r.wave(at, section, chosen, room); wave++ {
		}
	}
	plans := map[grid.Slot]*protocol.Plan{}
	for _, t := range members {
		for _, account := range r.state.Transformers[t].Ledger.Accounts {
			switch {
			case account.Departed || r.silent[account.Slot]:
			case slices.Contains(chosen, t) && account.Newest() != nil:
				plans[account.Slot] = account.Newest()
			default:
				plans[account.Slot] = new(protocol.Plan)
			}
		}
	}
	return plans
}

// heldUntil returns when the event lets go of a transformer's last home, under the plans that it has.
func (r *rehearsal) heldUntil(transformer int32) protocol.Minute {
	return (&Owner{state: r.state, now: r.now}).recoveredBy(&r.order, transformer, nil)
}

// wave books one, has it answered, and reports whether it had any plan.
func (r *rehearsal) wave(at protocol.Instant, section int32, transformers []int32, room *reconcile.Feeder) bool {
	book, answers := &shard.Book{Section: section, Withdrawal: true}, new(shard.Reports)
	for _, index := range transformers {
		t := r.state.Transformers[index]
		street := reconcile.Street{
			State: r.state, Transformer: t, Now: at.Minute(),
			Silent: func(slot grid.Slot) bool { return r.silent[slot] }, Feeder: func() *reconcile.Feeder { return room },
		}
		if !(&Owner{state: r.state, now: at}).anyUnsettled(t) && len(r.reconciler.Outstanding(nil, street)) == 0 {
			continue
		}
		part := shard.Part{Transformer: index, Basis: t.Basis}
		part.Booking.SpendsReserve, part.Booking.Grants = true, r.reconciler.Withdraw(street)
		for _, g := range part.Booking.Grants {
			account := &t.Ledger.Accounts[g.Account]
			if g.Plan.Version = r.state.NextVersion(account); !r.silent[account.Slot] {
				answers.Statements = append(answers.Statements, shard.Statement{Slot: account.Slot, Serial: r.state.Devices[account.Slot].Serial, Held: g.Plan.Version})
			}
		}
		book.Needed = appendNewest(book.Needed, &t.Ledger, part.Booking.Grants, r.reconciler.Needed())
		if len(part.Booking.Grants) > 0 {
			book.Parts = append(book.Parts, part)
		}
	}
	r.apply(at, book)
	r.apply(at, answers)
	return len(answers.Statements) > 0
}

func (r *rehearsal) apply(at protocol.Instant, change shard.Change) {
	r.state.Apply(&shard.Command{At: at, Change: change}, 0, 0)
}
