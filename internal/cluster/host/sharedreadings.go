package host

import (
	"context"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/protocol"
)

// An owner tells every server which readings it has taken, so that they outlive it. A later owner may be a worker, or a server that
// has restarted. So it asks the servers before it judges a request that was sent before its own lease began.

// recallTimeout is how long such a request waits for a server that does not answer.
const recallTimeout = time.Second

// takenNotes is some of a shard's takenReadings, as they were Age ago. Ages need no agreement between clocks.
type takenNotes struct {
	Notes []takenNote   `wire:"1"`
	Age   time.Duration `wire:"2"`
}

// takenNote is a takenSeries with its source. Bounds has the start and the end of each run.
type takenNote struct {
	Transformer string             `wire:"1"`
	Kind        seriesKind         `wire:"2"`
	Device      string             `wire:"3"`
	Age         time.Duration      `wire:"4"`
	RequestID   string             `wire:"5"`
	Imported    bool               `wire:"6"`
	Bounds      []protocol.Instant `wire:"7,delta"`
}

func (s *takenSeries) asNote(of source, now time.Duration) takenNote {
	n := takenNote{Transformer: of.transformer, Kind: of.kind, Device: of.device, Age: now - s.sent, RequestID: s.requestID, Imported: s.imported}
	for _, run := range s.runs {
		n.Bounds = append(n.Bounds, run.from, run.until)
	}
	return n
}

// tell returns all that may still overtake a request.
func (t *takenReadings) tell(now time.Duration) *takenNotes {
	t.mu.Lock()
	defer t.mu.Unlock()
	told := new(takenNotes)
	for on, all := range t.shelves {
		for _, alike := range all {
			for _, device := range alike.devices {
				for i := range alike.known {
					if s := &alike.known[i]; now-s.sent <= feedsRemembered {
						told.Notes = append(told.Notes, s.asNote(source{on.transformer, on.kind, device}, now))
					}
				}
			}
		}
	}
	return told
}

func (t *takenReadings) hear(told *takenNotes, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sweep(now)
	for _, n := range told.Notes {
		of, by := source{n.Transformer, n.Kind, n.Device}, origin{now - told.Age - n.Age, n.RequestID, n.Imported}
		// Several servers may tell of one request, each a little late.
		if i := slices.IndexFunc(t.open(of), func(s takenSeries) bool { return s.requestID == by.requestID && (s.sent-by.sent).Abs() < recallTimeout }); i >= 0 {
			by = t.open(of)[i].origin
		}
		for i := 1; i < len(n.Bounds); i += 2 {
			t.note(of, period{n.Bounds[i-1], n.Bounds[i]}, by)
		}
	}
	t.shelve()
}

// recallTaken does that asking, once for each lease.
func (g *Shard) recallTaken(ctx context.Context, sent time.Duration) {
	h, t := g.host, g.tenure.Load()
	if t.epoch == 0 || sent > t.since || g.taken.recalled.Load() == t.epoch {
		return
	}
	ctx, cancel := h.WithTimeout(ctx, recallTimeout)
	defer cancel()
	others := h.otherServers()
	sched.Each(h, len(others), func(i int) {
		if a, err := h.call(ctx, others[i], &call{Shard: g.id, Recall: true}); err == nil && a.Taken != nil {
			g.taken.hear(a.Taken, h.Elapsed())
		}
	})
	g.taken.recalled.Store(t.epoch)
}
