package host

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/internal/state/control"
)

// A request's place must outlast the leader that took the commands around it. Servers' times can be seconds apart, so a
// command carries its leader's timer, and every server keeps track of how the others' timers stand against its own.

const (
	// keptOffsets is how many comparisons are kept with each of the last keptRuns runs of other servers and workers.
	keptOffsets, keptRuns = 128, 512
	// driftsOneIn bounds how fast two timers part.
	driftsOneIn = 1000
	// widestSpread is more than the times of two servers differ by, while both are sure of theirs.
	widestSpread = 5 * time.Second
)

// offset says that another timer, when it showed at, was between least and most behind this server's.
type offset struct{ at, least, most time.Duration }

type proposal struct {
	index uint64
	control.Timer
}

// peerTimers dates operators' commands by this server's timer, whoever proposed them.
type peerTimers struct {
	// run, boot and began are this server's.
	run, boot uint64
	began     time.Duration

	mu        sync.Mutex
	offsets   map[uint64][]offset // by run, oldest first
	proposals []proposal          // oldest first, with none left out
	// behind and ahead are how far the other servers' times surely are from this one's, at the most.
	behind, ahead time.Duration
	// undated has every group's undated changes, and hearsay when they were proposed by this timer, as others have told.
	undated []undatedChange
	hearsay map[control.Timer]time.Duration
}

func (h *Host) readTimer() control.Timer {
	t := &h.control.timers
	return control.Timer{Run: t.run, Elapsed: h.Elapsed(), Boot: t.boot, Began: t.began}
}

// compare takes another server's timer, as it was read between two readings of this one's.
func (t *peerTimers) compare(theirs control.Timer, asked, answered time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.offsets == nil {
		t.offsets = map[uint64][]offset{}
	}
	known := t.offsets[theirs.Run]
	t.offsets[theirs.Run] = append(known[max(0, len(known)+1-keptOffsets):], offset{theirs.Elapsed, asked - theirs.Elapsed, answered - theirs.Elapsed})
	if len(t.offsets) > keptRuns {
		heard := func(run uint64) time.Duration {
			last := t.offsets[run][len(t.offsets[run])-1]
			return last.at + last.most
		}
		delete(t.offsets, slices.MinFunc(slices.Collect(maps.Keys(t.offsets)), func(a, b uint64) int { return cmp.Compare(heard(a), heard(b)) }))
	}
}

// spreadOf returns how far some servers' times surely are behind and ahead of this one's, which is that of its timer's zero.
func spreadOf(peers []timekeeper.Peer, zero time.Time) (behind, ahead time.Duration) {
	for _, p := range peers {
		if theirs := time.Unix(0, cmp.Or(p.Kept, p.Wall)).Sub(zero); (theirs - p.Asked).Abs() < widestSpread {
			behind, ahead = max(behind, p.Asked-theirs), max(ahead, theirs-p.Answered)
		}
	}
	return behind, ahead
}

func (t *peerTimers) noteSpread(behind, ahead time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.behind, t.ahead = behind, ahead
}

func (t *peerTimers) spread() (behind, ahead time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.behind, t.ahead
}

// note takes a command that has just raised the index, or nil after a snapshot.
func (t *peerTimers) note(index uint64, c *control.Command) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c == nil {
		t.proposals = nil
	} else if c.Proposed.Run != 0 {
		t.proposals = append(t.proposals[max(0, len(t.proposals)+1-keptIndexes):], proposal{index, c.Proposed})
	}
}

// convert returns between which readings of this server's timer another showed a time.
func (t *peerTimers) convert(theirs control.Timer) (earliest, latest time.Duration, known bool) {
	if theirs.Run == t.run {
		return theirs.Elapsed, theirs.Elapsed, true
	}
	earliest, latest = math.MinInt64, math.MaxInt64
	for _, o := range t.offsets[theirs.Run] {
		drift := (theirs.Elapsed - o.at).Abs() / driftsOneIn
		earliest, latest = max(earliest, theirs.Elapsed+o.least-drift), min(latest, theirs.Elapsed+o.most+drift)
	}
	// Comparisons disagree if a timer has stood still, as on a machine that was suspended.
	return earliest, latest, len(t.offsets[theirs.Run]) > 0 && earliest <= latest
}

// around places a moment so long ago among the commands up to an index. It returns the last of those that were
// surely proposed before it, the highest index that may have been, and the highest that it has not dated, if that matters.
func (t *peerTimers) around(now, ago time.Duration, through uint64) (before []agedIndex, latest, undated uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	latest, undated = through, through
	for _, p := range slices.Backward(t.proposals) {
		if p.index > through {
			continue
		}
		from, until, known := t.convert(p.Timer)
		if !known || len(before) == toldIndexes {
			break
		}
		if undated = p.index - 1; from > now-ago {
			latest = p.index - 1
		} else if until <= now-ago {
			before = append(before, agedIndex{p.index, now - until})
		}
	}
	if len(before) > 0 {
		undated = 0
	}
	return before, latest, undated
}
