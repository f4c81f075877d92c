// Package timed is a queue of things that fall due at simulated moments.
package timed

import (
	"math"

	"northmere.example/rebound/protocol"
)

// Never is later than any moment of a run.
const Never = protocol.Instant(math.MaxInt64 / 2)

// Queue gives its items in time order, and those due together in the order added.
// The zero value is empty. It is a binary heap of its own because
// container/heap would allocate for each of a run's many millions of items.
type Queue[T any] struct {
	heap  []entry[T]
	added uint64
}

type entry[T any] struct {
	at    protocol.Instant
	order uint64
	item  T
}

func (e *entry[T]) before(other *entry[T]) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// Add queues an item.
func (q *Queue[T]) Add(at protocol.Instant, item T) {
	q.added++
	added := entry[T]{at, q.added, item}
	i := len(q.heap)
	q.heap = append(q.heap, added)
	for ; i > 0 && added.before(&q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = added
}

// Next returns when the first item is due, or Never.
func (q *Queue[T]) Next() protocol.Instant {
	if len(q.heap) == 0 {
		return Never
	}
	return q.heap[0].at
}

// Take removes and returns the first item. The queue must not be empty.
func (q *Queue[T]) Take() T {
	item, n := q.heap[0].item, len(q.heap)-1
	last, i := &q.heap[n], 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && q.heap[child+1].before(&q.heap[child]) {
			child++
		}
		if !q.heap[child].before(last) {
			break
		}
		q.heap[i] = q.heap[child]
	}
	q.heap[i] = *last
	*last, q.heap = entry[T]{}, q.heap[:n]
	return item
}
