package host

import (
	"sync"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// commitsKept covers about half a minute in which every shard commits on every beat.
const commitsKept = 1 << 14

// Commit is a batch of devices' reports as it passed through a shard's log. The record dates it by
// Proposed, since no entry can hold the time of its own commit. It was committed no later than Applied.
type Commit struct {
	Shard    grid.Shard       `json:"shard"`
	Proposed protocol.Instant `json:"proposed"`
	Applied  protocol.Instant `json:"applied"`
}

// commits holds the latest that this server has applied, oldest first.
type commits struct {
	mu     sync.Mutex
	latest []Commit // only ever appended to, so what it has held may be read without the lock
}

func (c *commits) add(commit Commit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest = append(c.latest[max(0, len(c.latest)+1-commitsKept):], commit)
}

// Commits returns the recent batches of reports that this server applied at or after a time.
func (s *Server) Commits(since protocol.Instant) []Commit {
	s.commits.mu.Lock()
	latest := s.commits.latest
	s.commits.mu.Unlock()
	commits := []Commit{}
	for _, c := range latest {
		if c.Applied >= since {
			commits = append(commits, c)
		}
	}
	return commits
}
