package live

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/server"
	"northmere.example/rebound/protocol"
)

const (
	// commitsEvery is short because a server that is killed takes its times with it, and leaves only its followers' later ones.
	commitsEvery   protocol.Millis = 500
	commitsTimeout                 = 5 * time.Second
)

// commitWatch learns when acknowledgements were committed, which the record cannot say.
type commitWatch struct {
	web *debugClient

	mu sync.Mutex
	// applied is when the first server is known to have applied each batch.
	applied map[batch]protocol.Instant
}

type batch struct {
	shard    grid.Shard
	proposed protocol.Instant
}

func newCommitWatch(p *part) (*commitWatch, error) {
	web, err := newDebugClient(p.Profile, commitsTimeout)
	return &commitWatch{web: web, applied: map[batch]protocol.Instant{}}, err
}

// follow asks one server until the run ends, and once more after that.
func (w *commitWatch) follow(during context.Context, url string, every time.Duration) {
	defer w.web.CloseIdleConnections()
	var since protocol.Instant
	for running := true; running; {
		running = clock.Sleep(during, every)
		// While a server is away, the others tell of the same batches.
		if commits, err := w.fetch(context.WithoutCancel(during), url, since); err == nil && len(commits) > 0 {
			w.note(commits)
			since = commits[len(commits)-1].Applied
		}
	}
}

func (w *commitWatch) fetch(ctx context.Context, url string, since protocol.Instant) (commits []host.Commit, err error) {
	body, err := w.web.get(ctx, fmt.Sprintf("%s%s?since=%d", url, server.CommitsPath, since), nil)
	if err == nil {
		err = json.Unmarshal(body, &commits)
	}
	return commits, err
}

func (w *commitWatch) note(commits []host.Commit) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range commits {
		b := batch{c.Shard, c.Proposed}
		if first, seen := w.applied[b]; !seen || c.Applied < first {
			w.applied[b] = c.Applied
		}
	}
}

// times returns check.Run.Commits. The judge knows no shards, so batches of the same instant all count as the slowest.
func (w *commitWatch) times() map[protocol.Instant]protocol.Instant {
	times := map[protocol.Instant]protocol.Instant{}
	for b, applied := range w.applied {
		times[b.proposed] = max(times[b.proposed], applied, b.proposed)
	}
	return times
}
