package callers

import (
	"io"
	"sync"

	"northmere.example/rebound/schema"
)

// Bytes is an amount of memory, or of input.
type Bytes int64

// Budget shares out some bytes among requests. Nobody waits for it: a request that does not fit is refused.
type Budget struct {
	total Bytes

	mu   sync.Mutex
	used Bytes
	held map[string]Bytes // by caller
}

// NewBudget returns a budget of so many bytes.
func NewBudget(total Bytes) *Budget { return &Budget{total: total, held: map[string]Bytes{}} }

// Share is what one request has of a budget.
type Share struct {
	budget *Budget
	caller string
	// The first free bytes are not counted, so that a small request, such as a cancel, always gets in.
	free, taken Bytes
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
	case b.used+n > b.total, held > s.taken && held+n > b.total/2:
		return schema.Errorf(schema.Unavailable, "this server has too many large requests in hand; try again")
	}
	b.used, s.taken = b.used+n, s.taken+n
	b.held[s.caller] += n
	return nil
}

// Close gives the share back.
func (s *Share) Close() {
	b := s.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used -= s.taken
	if b.held[s.caller] -= s.taken; b.held[s.caller] == 0 {
		delete(b.held, s.caller)
	}
	s.taken = 0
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
