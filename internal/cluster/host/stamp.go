package host

import (
	"cmp"
	"context"
	"sort"
	"sync"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

const (
	// stampTimeout and stampTries bound the asking for the leader's index.
	stampTimeout = 500 * time.Millisecond
	stampTries   = 8
	// keptIndexes is how many of its latest indexes a server can date, and toldIndexes how many it tells another.
	keptIndexes, toldIndexes = 1 << 14, 32
	// clockDoubt is how long after a request a former leader must have dated a command, for that to be called later.
	clockDoubt = time.Second / 2
)

// arrival is what this server knew as it read a request. models/pause.pml checks how it is used.
type arrival struct {
	// at is when it was read, and sent when it was first sent, to any server. Both are on the scheduler's timer.
	at, sent time.Duration
	// stalled means that it may have waited through a standstill, and so be older than that.
	stalled bool
	// stamp is an index that the control group had reached by then.
	stamp uint64
}

type arrivalKey struct{}

// Receive marks ctx as that of a request which this server has just read, and which was first sent so long ago. Call it before anything that may wait.
//
// This server's own index is a safe stamp, but if it lags, a request that honestly follows another would look late.
// So it asks the leader which index that had then.
func (h *Host) Receive(ctx context.Context, age time.Duration) context.Context {
	if _, marked := ctx.Value(arrivalKey{}).(arrival); marked {
		return ctx
	}
	a := arrival{stamp: h.control.index.Load(), at: h.Elapsed()}
	a.sent = a.at - age
	before, stalled := h.pauses.indexBeforeStall(a.at)
	if a.stalled = stalled; stalled {
		a.stamp, age = before, age+longPause+wakingTime
	}
	if a.sent < a.at {
		a.stamp = min(a.stamp, h.control.times.asOf(a.at-age))
	}
	if a.stamp = max(a.stamp, 1); !stalled && h.Ready() {
		a.stamp, _ = h.askPlace(ctx, h.Node.Leader(ControlGroup), a)
	}
	return context.WithValue(ctx, arrivalKey{}, a)
}

// askPlace asks the leader where a request stands among its commands, as a Stamp and a Latest. The answer's own time on the
// way is in doubt, and it may be quicker at another try. A deposed leader gives a stamp that is safe, and a latest that is too low.
func (h *Host) askPlace(ctx context.Context, leader replica.ServerID, a arrival) (stamp, latest uint64) {
	ctx, cancel := h.WithTimeout(ctx, stampTimeout)
	defer cancel()
	stamp = a.stamp
	for try := 0; leader != 0 && try < stampTries && (latest == 0 || stamp < latest && !a.stalled); try++ {
		told, err := h.call(ctx, leader, &call{Index: true, Age: h.Elapsed() - a.sent})
		if err != nil || told.Latest == 0 {
			break
		}
		if latest = min(cmp.Or(latest, told.Latest), told.Latest); !a.stalled {
			stamp = max(stamp, indexAsOf(told.Indexes, h.Elapsed()-a.sent))
		}
	}
	return stamp, latest
}

// commit has the leader commit a command, unless what it changes has changed since the request was first sent.
func (h *Host) commit(ctx context.Context, leader replica.ServerID, command control.Command, a arrival) (control.Outcome, error) {
	if command.Expected == 0 {
		command.Stamp = a.stamp
	}
	told, err := h.call(ctx, leader, &call{Command: &command})
	if schema.CodeOf(err) != control.Overtaken {
		return told.Outcome, err
	}
	// That server has led since the request arrived, so it knows of all that was confirmed before.
	again := command
	if again.Stamp, again.Latest = h.askPlace(ctx, leader, a); again.Latest == 0 {
		return told.Outcome, err
	}
	told, err = h.call(ctx, leader, &call{Command: &again})
	return told.Outcome, err
}

// explainStamp words a refusal on account of a stamp that may have been old. The request may be in order, and only its sender knows.
func explainStamp(err error) error {
	if schema.CodeOf(err) != control.Overtaken {
		return err
	}
	return schema.Errorf(schema.Unavailable, "this server was behind when the request arrived, so it cannot tell which came first: %v; if it is still wanted, send it as a new request", err)
}

// agedIndex is an index, and how long ago the commands up to it had been proposed, at least. Ages need no agreement between clocks.
type agedIndex struct {
	Index uint64        `wire:"1"`
	Age   time.Duration `wire:"2"`
}

// indexAsOf returns the highest of some indexes that is at least so old, or zero.
func indexAsOf(indexes []agedIndex, ago time.Duration) (index uint64) {
	for _, known := range indexes {
		if known.Age >= ago {
			index = max(index, known.Index)
		}
	}
	return index
}

// indexTimes dates the control group's latest indexes. It has its own lock, since an apply can take long.
type indexTimes struct {
	mu      sync.Mutex
	reached []datedIndex // oldest first
}

type datedIndex struct {
	index uint64
	at    time.Duration
}

func (t *indexTimes) note(index uint64, at time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reached = append(t.reached[max(0, len(t.reached)+1-keptIndexes):], datedIndex{index, at})
}

// backdate says that the commands up to an index were in the log by a time. That is well before anyone
// could have been answered, so a request that follows an answer is clear of the doubt in asking the leader.
func (t *indexTimes) backdate(index uint64, at time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := t.countBy(at); i < len(t.reached) && t.reached[i].index <= index; i++ {
		t.reached[i].at = at
	}
}

func (t *indexTimes) countBy(at time.Duration) int {
	return sort.Search(len(t.reached), func(i int) bool { return t.reached[i].at > at })
}

// asOf returns the index at a time, or zero if that is too long ago.
func (t *indexTimes) asOf(at time.Duration) uint64 {
	indexes, _ := t.before(at, 0)
	return indexAsOf(indexes, 0)
}

// before returns the last indexes that are at least so old. If there are none, latest is the oldest that is known.
func (t *indexTimes) before(now, ago time.Duration) (indexes []agedIndex, latest uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.countBy(now - ago)
	for _, known := range t.reached[max(0, n-toldIndexes):n] {
		indexes = append(indexes, agedIndex{known.index, now - known.at})
	}
	if len(t.reached) > 0 {
		latest = t.reached[max(n-1, 0)].index
	}
	return indexes, latest
}

// placeOf tells of the indexes around a moment so long ago, if this server leads. Every command after latest was proposed since then.
func (g *controlGroup) placeOf(ago time.Duration) (indexes []agedIndex, latest uint64) {
	if g.term.Load() == 0 {
		return nil, 0
	}
	h, inherited := g.host, g.inherited.Load()
	if indexes, latest = g.times.before(h.Elapsed(), ago); indexAsOf(indexes, 0) >= inherited {
		return indexes, latest
	}
	inherited = max(inherited, latest) // its own that it can no longer date are in the same case
	// This server may have had a former leader's last commands only long after they were confirmed, so it goes by that one's timer.
	timed, latest, undated := g.timers.around(h.Elapsed(), ago, inherited)
	// With no comparison of timers, as after all have restarted, their dates are all that is left.
	if indexes = append(indexes, timed...); undated == 0 || !h.Clock.Trusted() {
		return indexes, latest
	}
	now, pace := h.Clock.Now(), h.with.Pace
	behind, ahead := g.timers.spread()
	h.PeekControl(func(s *control.State) {
		before, at, after := s.IndexesAround(now.Add(-pace.Scaled(ago+behind)), now.Add(pace.Scaled(clockDoubt+ahead-ago)))
		if indexes = append(indexes, agedIndex{min(before, undated), pace.Real(now.Sub(at)) - behind}); after != 0 && after <= undated {
			latest = after - 1
		}
	})
	return indexes, latest
}
