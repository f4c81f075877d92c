package coordinator

import (
	"maps"
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

// A budget's sections are asked what they need soonestPoll after a move, and then ever less often. Each answer costs a forecast of the section.
const (
	soonestPoll, latestPoll = protocol.OneMinute, 15 * protocol.OneMinute
	// pollPatience is how long a poll waits for its slowest shard.
	pollPatience = 3 * protocol.OneMinute
	// callPatience takes its place while a call waits for a limit to be divided. The call waits twice that at most.
	callPatience = 5 * protocol.Second
)

// sharing is the coordinator's part in dividing budgets.
type sharing struct {
	paces map[budget.Key]pace
	poll  *poll
	// It looks for work when the state has changed or a watchEvery has passed, and at the fleet's sections less often.
	index               uint64
	lookedAt, checkedAt protocol.Instant
	// caller is the last event that waited for shares, from a reading of the timer.
	caller    protocol.EventID
	waitsFrom protocol.Millis
}

// pace says when a budget was last polled, what its limit was then, and how long it rests.
type pace struct {
	polledAt protocol.Instant
	limit    protection.Steps
	rest     protocol.Millis
}

// poll is one round of questions to the shards.
type poll struct {
	at      protocol.Instant
	keys    map[budget.Key]bool
	needs   map[budget.Section]*budget.Need
	waiting int
}

func (k *Coordinator) passed(since protocol.Instant, d protocol.Millis) bool {
	return max(k.now.Sub(since), since.Sub(k.now)) >= d
}

// shareBudgets asks the sections of the budgets that are due what they need, and proposes the moves that their answers call for.
func (k *Coordinator) shareBudgets() {
	sh := &k.sharing
	switch {
	case k.suspect:
		sh.poll = nil
	case sh.poll != nil:
		if sh.poll.waiting == 0 || k.passed(sh.poll.at, pollPatience) {
			k.moveShares(sh.poll)
			sh.poll = nil
		}
	case sh.index != k.state.Index() && len(k.state.Budgets()) > 0 && len(k.state.Behind()) == 0 || k.passed(sh.lookedAt, watchEvery):
		sh.index, sh.lookedAt = k.state.Index(), k.now
		if k.passed(sh.checkedAt, 2*soonestPoll) {
			if sh.checkedAt = k.now; k.state.BudgetsOutdated(k.now.Minute()) {
				k.propose(new(control.MoveShares))
			}
		}
		k.askNeeds()
	}
}

// awaitsShares reports whether a new call should wait for a limit to be divided. Each section would otherwise promise as if it had all of it.
func (k *Coordinator) awaitsShares(e *control.Task) bool {
	sh := &k.sharing
	undivided := func(b budget.Budget) bool { return !b.Divided(k.now.Minute()) }
	if e.Order.Shed != "" || e.Round.Raises > 0 || k.calling.isFor(e) || k.suspect || !slices.ContainsFunc(k.state.Budgets(), undivided) {
		return false
	}
	if sh.caller != e.Order.Event {
		sh.caller, sh.waitsFrom, sh.paces, sh.index = e.Order.Event, k.timer, map[budget.Key]pace{}, 0
	}
	if sh.poll != nil && k.timer-sh.waitsFrom >= callPatience {
		k.moveShares(sh.poll)
		sh.poll = nil
	}
	return k.timer-sh.waitsFrom < 2*callPatience
}

func (k *Coordinator) askNeeds() {
	p := &poll{at: k.now, keys: map[budget.Key]bool{}, needs: map[budget.Section]*budget.Need{}}
	feeders, paces := map[grid.Shard][]string{}, map[budget.Key]pace{}
	for _, b := range k.state.Budgets() {
		if len(b.Shares) < 2 {
			continue
		}
		own := k.sharing.paces[b.Key]
		if k.passed(own.polledAt, own.rest) || !slices.Equal(own.limit, b.Limit) {
			p.keys[b.Key], own = true, pace{k.now, b.Limit, min(max(2*own.rest, soonestPoll), latestPoll)}
			for _, share := range b.Shares {
				feeders[share.Shard] = append(feeders[share.Shard], share.Feeder)
			}
		}
		paces[b.Key] = own
	}
	k.sharing.paces = paces
	for _, to := range slices.Sorted(maps.Keys(feeders)) {
		k.sharing.poll, p.waiting = p, p.waiting+1
		k.send(to, owner.Request{Query: &owner.Query{Needs: &owner.NeedsQuery{Feeders: feeders[to]}}}, func(reply *owner.Reply) {
			p.waiting--
			reply.AddNeeds(p.needs, to)
		})
	}
}

func (k *Coordinator) moveShares(p *poll) {
	change := new(control.MoveShares)
	for _, b := range k.state.Budgets() {
		if !p.keys[b.Key] {
			continue
		}
		moves, own := b.Moves(p.needs, k.now.Minute()), k.sharing.paces[b.Key]
		if moves != nil {
			change.Budgets, own.rest = append(change.Budgets, control.BudgetMoves{Key: b.Key, Moves: moves}), soonestPoll
		} else if slices.ContainsFunc(b.Shares, func(s budget.Share) bool { return p.needs[s.Section] == nil }) {
			own.rest = min(own.rest, pollPatience)
		}
		own.polledAt = k.now
		k.sharing.paces[b.Key] = own
	}
	if change.Budgets != nil {
		k.propose(change)
	}
}
