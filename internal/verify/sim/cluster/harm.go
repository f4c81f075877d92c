package cluster

import (
	"context"
	"maps"
	"slices"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// unseenError is what devices cannot tell from a link's delay. If all servers start that wrong, so does the cluster.
const unseenError = 4 * protocol.OneMinute

// harm checks what a wrong clock must never do, by the true time and by what devices hold. The judge checks the rest, and the record.
//
//   - A plan that a device is following stays in the ledger.
//   - No settlement is final before the recovery has ended, and no event or request is forgotten.
//   - While plans are in force, no device that has the right time is told a wrong one twice running, which would move its clock.
//   - No withdrawal is booked on a time that is far ahead, unless the cluster went by that time before it had plans.
//   - Once the clocks are corrected, every server comes to the right time, its models are current, and a call is taken.
type harm struct {
	*clocks
	sent map[string]map[protocol.Version]*protocol.Plan
	held map[string]*protocol.Plan
	// misled counts the wrong times that each device has been told since the last right one.
	misled map[grid.Route]int
	// strayed means that the cluster went by a wrong time while no plan was in force, which it may.
	strayed bool
	// restarted means that at some moment no server was keeping the time.
	restarted bool
	// excused is the largest error that the judge has been told to allow for.
	excused protocol.Millis
}

func newHarm(c *clocks) harm {
	return harm{clocks: c, sent: map[string]map[protocol.Version]*protocol.Plan{}, held: map[string]*protocol.Plan{}, misled: map[grid.Route]int{}}
}

// see takes what a device did.
func (h *harm) see(entry judge.Entry) {
	if h.log(entry); entry.Kind == judge.Stored {
		h.held[entry.Device] = h.sent[entry.Device][entry.Version]
	}
}

// watchedLink sees what a server sends.
type watchedLink struct {
	link
	harm *harm
}

func (l watchedLink) Send(to grid.Route, downlink *protocol.Downlink) {
	h := l.harm
	if plan := downlink.Plan; plan != nil {
		l.host.PeekShard(to.Shard, func(state *shard.State) {
			id := state.Devices[to.Slot].ID
			if h.sent[id] == nil {
				h.sent[id] = map[protocol.Version]*protocol.Plan{}
			}
			h.sent[id][plan.Version] = plan
		})
	}
	if downlink.Time != 0 {
		h.told(to, downlink.Time)
	}
	l.link.Send(to, downlink)
}

func (h *harm) told(to grid.Route, at protocol.Instant) {
	off := at.Sub(h.truth())
	if h.excuse(max(off, -off)); max(off, -off) <= unseenError {
		delete(h.misled, to)
		return
	}
	h.note("wrong time told", to, off.Duration())
	if h.misled[to]++; h.misled[to] > 1 && (len(h.sent) > 0 || !h.strayed) {
		fail("device %v was twice told a time that is %v off, while plans were in force or no server was sure of it", to, off.Duration())
	}
}

// keepsTime reports whether a server has more than a guess at the time.
func keepsTime(p *process) bool {
	if p.server == nil || !p.server.host.Ready() {
		return false
	}
	return p.server.host.Clock.(watchedClock).Clock.(*timekeeper.Keeper).Reading().Kept != 0
}

func (h *harm) watch(s *server, with *host.Surroundings) {
	applied := with.ShardApplied
	h.restarted = h.restarted || h.origin != 0 && !slices.ContainsFunc(h.processes(), keepsTime)
	with.Clock = watchedClock{with.Clock, h}
	with.Link = watchedLink{link{s}, h}
	with.ShardApplied = func(number grid.Shard, state *shard.State, result *shard.Result) {
		applied(number, state, result)
		if book, ok := result.Command.Change.(*shard.Book); ok && book.Withdrawal && !h.strayed && result.Command.At > h.truth().Add(unseenError) {
			fail("a withdrawal was booked as of %v, and it is %v", result.Command.At.Time(), h.truth().Time())
		}
		for _, row := range result.Record.Settlements {
			if e := state.Event(row.Event); e.Start < e.End && h.truth().Add(unseenError) < (e.End+commitment.Rebound).Start() {
				fail("the settlement of event %d became final at %v, and its cut ends at %v", e.Event, h.truth().Time(), e.End.Start().Time())
			}
		}
	}
}

// check looks for each device's plan in the ledger of every server that has booked it.
func (h *harm) check() {
	now := h.truth().Minute()
	for _, p := range h.processes() {
		if kept := p.server.host; h.trace != nil && kept.Ready() {
			h.note("time", p.name, "off by", kept.Clock.Now().Sub(h.truth()).Duration(), "unproven", kept.Unproven().Duration(), "trusted", kept.Clock.Trusted())
		}
		for number := grid.Shard(1); number <= shardCount; number++ {
			p.server.host.PeekShard(number, func(state *shard.State) {
				for _, id := range slices.Sorted(maps.Keys(h.held)) {
					slot, _, found := state.Lookup(id)
					plan := h.held[id]
					if !found || plan == nil || plan.End() <= now || state.Account(slot).Issued < plan.Version {
						continue
					}
					if !slices.ContainsFunc(state.Account(slot).Plans, func(booked *protocol.Plan) bool { return booked.Version == plan.Version }) {
						fail("%s follows plan %v, which %s has dropped from the ledger", id, plan.Version, p.name)
					}
				}
			})
		}
	}
}

// overcome reports whether every server is sure of the right time.
func (h *harm) overcome() bool {
	return !slices.ContainsFunc(h.machines, func(m *machine) bool {
		if m.process == nil {
			return true
		}
		kept := m.process.server.host.Clock
		off := kept.Now().Sub(h.truth())
		return !kept.Trusted() || max(off, -off) > unseenError
	})
}

func (h *harm) callAgain() {
	call := schema.Call{RequestID: "afterwards", Start: (h.truth().Minute() + 60).Start().Time(), DurationMin: 10, AskKWPerHome: 0.2}
	var event schema.Event
	h.office.submit(call.RequestID, func(ctx context.Context, b *backend.Backend) (err error) {
		event, err = b.Call(ctx, operatorName, call)
		return err
	}, func(err error) {
		must(err)
		h.note("afterwards "+string(event.Decision), event.Reason)
		h.office.acknowledged = append(h.office.acknowledged, acknowledgement{call.RequestID, event.ID})
	})
}

// conclude requires the next owner of each section to find models, and the last to have been saving them by the right time.
func (h *harm) conclude() {
	for number := grid.Shard(1); number <= shardCount; number++ {
		h.processes()[0].server.host.PeekShard(number, func(state *shard.State) {
			for _, section := range state.Sections {
				if saved := section.Saved(h.truth()); saved.Models == nil && saved.Kept.Links == 0 || section.Leapt(h.truth()) {
					fail("the models of %s were last saved as of %v, and it is %v", section.Feeder, section.SavedAt.Time(), h.truth().Time())
				}
			}
		})
	}
}

// watchedClock sees each time that a server acts on a wrong time.
type watchedClock struct {
	host.Clock
	harm *harm
}

// Trusted excuses an error only once plans are out. Until then it can matter only by being told to a device.
func (c watchedClock) Trusted() bool {
	h, trusted := c.harm, c.Clock.Trusted()
	off := c.Now().Sub(h.truth())
	if off = max(off, -off); trusted && off > protocol.ClockTolerance {
		if h.strayed = h.strayed || len(h.sent) == 0; len(h.sent) > 0 {
			h.excuse(off)
		}
	}
	return trusted
}

// excuse lets the judge allow for an error that is too small for any witness to show, and that began
// before the first plan or after a black-out. It allows that much, and no more.
func (h *harm) excuse(off protocol.Millis) {
	if off <= protocol.ClockTolerance || off > unseenError || !h.strayed && !h.restarted {
		return
	}
	if h.excused == 0 {
		h.note("unseen error", off.Duration())
	}
	h.excused = max(h.excused, off)
	h.judge.AllowSkew(off + protocol.ClockTolerance)
}
