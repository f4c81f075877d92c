package callers

import (
	"context"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/schema"
)

const (
	// turnPatience is how long a request waits for its first turn. It leaves a client the time to try another server.
	turnPatience = 5 * time.Second
	// waitingPerPlace bounds the requests that one caller may have waiting.
	waitingPerPlace = 16
)

var errBusy = schema.Errorf(schema.Unavailable, "this server has too many reads in hand; try again, with fewer at once")

// Turns lets a few requests work at once, and one caller have half of them. A free place goes to the caller who has fewest.
type Turns struct {
	places int

	mu      sync.Mutex
	taken   int
	working map[string]int // by caller
	waiting []*Turn
}

// NewTurns returns turns at so many places, which must be two or more.
func NewTurns(places int) *Turns { return &Turns{places: places, working: map[string]int{}} }

// Turn is one request's place. A nil one needs none.
type Turn struct {
	turns  *Turns
	caller string
	// given is closed when it gets its place.
	given   chan struct{}
	working bool
}

// Take waits a short time for a place. Leave it when the work is done.
func (t *Turns) Take(ctx context.Context, caller string) (*Turn, error) {
	t.mu.Lock()
	waiting := 0
	for _, other := range t.waiting {
		if other.caller == caller {
			waiting++
		}
	}
	t.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	turn := &Turn{turns: t, caller: caller}
	if waiting >= waitingPerPlace*t.places || turn.Resume(ctx) != nil {
		return nil, errBusy
	}
	return turn, nil
}

// Resume waits for a place after Leave, for as long as it takes.
func (turn *Turn) Resume(ctx context.Context) error {
	if turn == nil {
		return nil
	}
	t := turn.turns
	t.mu.Lock()
	turn.given, t.waiting = make(chan struct{}), append(t.waiting, turn)
	t.fill()
	t.mu.Unlock()
	select {
	case <-turn.given:
		return nil
	case <-ctx.Done():
		turn.Leave()
		return ctx.Err()
	}
}

// Leave gives up the place, or the wait for one. It may be repeated.
func (turn *Turn) Leave() {
	if turn == nil {
		return
	}
	t := turn.turns
	t.mu.Lock()
	defer t.mu.Unlock()
	if !turn.working {
		t.waiting = slices.DeleteFunc(t.waiting, func(other *Turn) bool { return other == turn })
		return
	}
	turn.working, t.taken = false, t.taken-1
	if t.working[turn.caller]--; t.working[turn.caller] == 0 {
		delete(t.working, turn.caller)
	}
	t.fill()
}

func (t *Turns) fill() {
	for t.taken < t.places {
		next, fewest := -1, t.places/2
		for i, turn := range t.waiting {
			if n := t.working[turn.caller]; n < fewest {
				next, fewest = i, n
			}
		}
		if next < 0 {
			return
		}
		turn := t.waiting[next]
		t.waiting = slices.Delete(t.waiting, next, next+1)
		turn.working, t.taken, t.working[turn.caller] = true, t.taken+1, fewest+1
		close(turn.given)
	}
}
