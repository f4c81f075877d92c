package callers

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/schema"
)

// Bytes is an amount of memory, or of input.
type Bytes int64

// slowCaller is how long a request may wait on its caller before it has to give way to others.
const slowCaller = 5 * time.Second

var errNoRoom = schema.Errorf(schema.Unavailable, "this server has too many large requests in hand; try again")

// Budget shares out some bytes among requests. Nobody waits for it: a request that does not fit is refused,
// unless slow callers who have more can make room.
type Budget struct {
	total Bytes

	mu   sync.Mutex
	used Bytes
	held map[string]Bytes // by caller
	// slow has the shares that wait on their callers, and since when.
	slow map[*Share]time.Time
}

// NewBudget returns a budget of so many bytes.
func NewBudget(total Bytes) *Budget {
	return &Budget{total: total, held: map[string]Bytes{}, slow: map[*Share]time.Time{}}
}

// Share is what one request has of a budget.
type Share struct {
	budget *Budget
	caller string
	// The first free bytes are not counted, so that a small request, such as a cancel, always gets in.
	free, taken Bytes
	reserved    Bytes
	breakOff    func()
	closed      bool
}

// Open starts a request's share. Close it when the request is done.
func (b *Budget) Open(caller string, free Bytes) *Share {
	return &Share{budget: b, caller: caller, free: free}
}

// Take adds n bytes to the share. One caller's requests may together have half of the budget, and one alone all of it.
func (s *Share) Take(n Bytes) error {
	spared := min(n, s.free)
	if s.free, n = s.free-spared, n-spared; n == 0 {
		return nil
	}
	b := s.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	switch held := b.held[s.caller]; {
	case s.taken+n > b.total:
		return schema.Errorf(schema.TooLarge, "this request would take over %d MiB; split it", b.total>>20)
	case s.closed, held > s.taken && held+n > b.total/2, b.used+n > b.total && !b.makeRoom(b.used+n-b.total, held-s.taken):
		return errNoRoom
	}
	b.used, s.taken = b.used+n, s.taken+n
	b.held[s.caller] += n
	return nil
}

type shareKey struct{}

// Within returns the context of the share's request, for Reserve.
func (s *Share) Within(ctx context.Context) context.Context {
	return context.WithValue(ctx, shareKey{}, s)
}

// Reserve takes the memory of a large answer, or of its next part, before that is built. Work that no caller asked for is not counted.
func Reserve(ctx context.Context, n Bytes) error {
	s, counted := ctx.Value(shareKey{}).(*Share)
	if !counted {
		return nil
	}
	s.reserved += n
	return s.Take(n)
}

// TakeAnswer is Take for an answer that has been built, less what was reserved for it.
func (s *Share) TakeAnswer(n Bytes) error { return s.Take(max(n-s.reserved, 0)) }

// makeRoom breaks off slow requests of the callers who have most, and more than so much, if that frees what is needed.
func (b *Budget) makeRoom(needed, over Bytes) bool {
	var chosen []*Share
	for _, s := range slices.SortedFunc(maps.Keys(b.slow), func(x, y *Share) int {
		return cmp.Or(cmp.Compare(b.held[y.caller], b.held[x.caller]), b.slow[x].Compare(b.slow[y]))
	}) {
		if needed > 0 && s.taken > 0 && b.held[s.caller] > over && time.Since(b.slow[s]) >= slowCaller {
			chosen, needed = append(chosen, s), needed-s.taken
		}
	}
	if needed > 0 {
		return false
	}
	for _, s := range chosen {
		s.breakOff()
		s.giveBack()
	}
	return true
}

// GiveWayWith says that the request waits on its caller from now on, and how to end it at once. With nil it no longer does.
func (s *Share) GiveWayWith(breakOff func()) {
	b := s.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if s.breakOff = breakOff; breakOff == nil || s.closed {
		delete(b.slow, s)
	} else {
		b.slow[s] = time.Now()
	}
}

// Close gives the share back.
func (s *Share) Close() {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	s.giveBack()
}

func (s *Share) giveBack() {
	b := s.budget
	delete(b.slow, s)
	b.used -= s.taken
	if b.held[s.caller] -= s.taken; b.held[s.caller] == 0 {
		delete(b.held, s.caller)
	}
	s.taken, s.closed = 0, true
}

// Meter returns a reader that takes weight bytes of the share for each that it reads from r.
func (s *Share) Meter(r io.Reader, weight Bytes) io.Reader { return metered{r, s, weight} }

type metered struct {
	from   io.Reader
	share  *Share
	weight Bytes
}

func (m metered) Read(p []byte) (int, error) {
	n, err := m.from.Read(p)
	if refusal := m.share.Take(Bytes(n) * m.weight); refusal != nil {
		return 0, refusal
	}
	return n, err
}
