package replica

import (
	"math/rand/v2"
	"testing"
)

func roused(q *taskQueue) bool {
	select {
	case <-q.wake:
		return true
	default:
		return false
	}
}

// Appliers try for a turn only when they are roused, as real ones do, so a waking that is lost leaves one behind.
func TestFollowersTakeTurnsOnWhatAwaitedAppliersLeave(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		turns, queues := newTurns(1+r.IntN(16)), make([]*taskQueue, 40)
		for i := range queues {
			queues[i] = newTaskQueue()
		}
		due, working := map[*taskQueue]bool{}, map[*taskQueue]bool{} // each says whether it is awaited
		for step := 0; step < 1000 || len(due) > 0; step++ {
			if step > 100_000 {
				t.Fatalf("seed %d: %d appliers never had their turn", seed, len(due))
			}
			q := queues[r.IntN(len(queues))]
			if awaited, is := working[q]; is {
				delete(working, q)
				turns.end(awaited)
				continue
			}
			if step < 1000 {
				due[q] = due[q] || r.IntN(8) == 0
				q.rouse()
			}
			awaited, is := due[q]
			if !roused(q) || !is {
				continue
			}
			others := 0
			for _, awaited := range working {
				if !awaited {
					others++
				}
			}
			switch began := turns.begin(q, awaited); {
			case awaited && !began:
				t.Fatalf("seed %d: an applier that is awaited had to wait", seed)
			case began && !awaited && len(working) >= turns.most && others >= turns.least:
				t.Fatalf("seed %d: a follower began beside %d others, and %d in all", seed, others, len(working))
			case began:
				working[q] = awaited
				delete(due, q)
			}
		}
	}
}
