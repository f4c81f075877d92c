package owner_test

import (
	"maps"
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// mixBackup is a shard and its stand-in control group, as they were.
type mixBackup struct {
	state               *shard.State
	record              store
	at                  protocol.Minute
	lastID, limitedFrom protocol.EventID
}

// mayGoBack comes before each act. It takes a backup, or restores the last one, which loses the acts between.
func (x *mix) mayGoBack() {
	switch {
	case x.fate == nil:
	case x.backup == nil && x.fate.IntN(8) == 0:
		x.backup = &mixBackup{roundTrip(x, x.follower), maps.Clone(x.record), x.minute(0), x.lastID, x.limitedFrom}
		x.tell("a backup is taken")
	case x.backup != nil && x.fate.IntN(3) > 0:
		x.restore()
	}
}

// restore does what a restored control group does to a shard, and what the runbook asks of an operator.
func (x *mix) restore() {
	b, now := x.backup, x.minute(0)
	x.generation++
	overrule, dating := &shard.Overrule{Generation: x.generation}, new(shard.DateDoubt)
	var suspended []shard.Order
	for _, e := range b.state.Events {
		verdict := shard.Verdict{Stage: e.Stage, Order: e.Order}
		if e.Stage == shard.Admitted && e.Start > b.at && e.End > e.Start {
			verdict.Order.Revision, verdict.Order.End = e.Revision+1, e.Start
			dated := verdict
			if now >= e.Start {
				dated.Order.End = min(max(now, e.Start+1), e.End)
			}
			suspended, overrule.Undated, dating.Suspended = append(suspended, e.Order), append(overrule.Undated, e.Event), append(dating.Suspended, dated)
		}
		overrule.Verdicts = append(overrule.Verdicts, verdict)
	}
	for _, change := range []shard.Change{overrule, dating} {
		b.state.Apply(&shard.Command{At: x.now, Level: b.state.Level, Change: change}, 0, 0)
	}
	x.forgotten, x.lost = append(x.forgotten, x.state.Events...), append(x.lost, commitment.Span{From: b.at, Until: now + shard.Notice})
	x.state, x.follower, x.record, x.backup = b.state, b.state, b.record, nil
	x.lastID, x.limitedFrom, x.restoredFrom = b.lastID, b.limitedFrom, b.lastID+1
	maps.DeleteFunc(x.short, func(id protocol.EventID, _ bool) bool { return id > b.lastID })
	clear(x.said)
	clear(x.loans)
	x.failOver()
	x.tell("the backup is restored")
	x.pass(5)
	for _, rest := range suspended {
		if rest.Start = max(rest.Start, x.minute(1)); rest.End > rest.Start+1 && x.fate.IntN(4) > 0 {
			rest.Continues, rest.Replaces, rest.Peers = rest.Event, 0, nil
			x.book(rest)
		}
	}
}

// wasLost reports whether a restore has lost some of an event's minutes.
func (x *mix) wasLost(e *shard.Event) bool { return slices.ContainsFunc(x.lost, e.Cut().Overlaps) }
