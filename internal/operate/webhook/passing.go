package webhook

import (
	"cmp"
	"context"
	"maps"
	"math/bits"
	"slices"
	"time"

	"northmere.example/rebound/internal/state/control"
)

const (
	// A post that has no answer is passed after doubtfulLead, or after provenLead once the receiver is known to refuse only some.
	doubtfulLead = time.Second
	provenLead   = 100 * time.Millisecond
	// proofTime is how long the head must go untaken, after another was taken, to show that. A slow receiver gets longer.
	proofTime = 2 * time.Second
	mostOpen  = int(timeout / provenLead)
)

// passing posts notices singly and side by side, so that none waits for another's slow failure.
//
// The failure may be an outage, after which the queue must arrive in order. So once any notice is taken, the head is
// posted alone, and then the next. If one is not taken, the receiver is proven to refuse only some, and the rest go.
type passing struct {
	address string
	// doubted is the last notice of the posts that failed. The passing ends once those are taken in order.
	doubted uint64
	notices map[uint64]*trial
	answers chan answer
	// open has the posts that await an answer, oldest first.
	open []*flight
	// launched is when the last post began. Until proven, that paces even those that fail at once.
	launched time.Time
	taken    int
	// tested is when the head was first posted after another was taken, and takesIn how long the last post took to be taken.
	tested         time.Time
	takesIn        time.Duration
	proven, ending bool
}

// trial is how one notice has fared by itself.
type trial struct {
	began, due  time.Time // of its last post, and of its next
	takenBefore int       // its first post
	// strikes are the failures of posts that began after another was taken.
	failures, strikes int
	open, refused     bool
}

type flight struct {
	notice      control.Notice
	takenBefore int
	deadline    *time.Timer
	cancel      context.CancelCauseFunc
}

type answer struct {
	*flight
	status int
	err    error
}

func newPassing(address string, doubted uint64) *passing {
	return &passing{address: address, doubted: doubted, notices: map[uint64]*trial{}, answers: make(chan answer, mostOpen)}
}

// resume forgets the notices that have left the queue, and reports whether there is still cause to pass any.
func (p *passing) resume(address string, queue []control.Notice) bool {
	if address != p.address {
		for _, f := range p.open {
			f.cancel(nil)
		}
		return false
	}
	maps.DeleteFunc(p.notices, func(number uint64, _ *trial) bool { return !queued(queue, number) })
	unsettled := len(p.notices) > 0 || queue[0].Number <= p.doubted || queue[0].FirstRefused != 0
	return len(p.open) > 0 || !p.ending && unsettled
}

func queued(queue []control.Notice, number uint64) bool {
	_, found := slices.BinarySearchFunc(queue, number, func(n control.Notice, number uint64) int { return cmp.Compare(n.Number, number) })
	return found
}

// send begins a post if one is due, and waits a little for an answer to any.
func (p *passing) send(ctx context.Context, queue []control.Notice) *control.Posted {
	head := queue[0]
	if t := p.notices[head.Number]; t != nil && t.refused {
		return &control.Posted{Through: head.Number, Refused: true}
	}
	p.proven = p.proven || p.taken > 0 && head.FirstRefused != 0 || !p.tested.IsZero() && time.Since(p.tested) >= proofTime+2*p.takesIn
	wait := doubtfulLead
	if next, found := p.next(queue); found && len(p.answers) == 0 {
		if wait = time.Until(p.launched.Add(p.lead())); wait <= 0 {
			p.launch(ctx, next)
			wait = p.lead()
		}
	}
	select {
	case a := <-p.answers:
		return p.settle(a, head)
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return nil
}

// lead is how long the last post has before another begins.
func (p *passing) lead() time.Duration {
	if p.taken == 0 {
		return doubtfulLead
	}
	return provenLead
}

// next chooses a notice that has not been refused, or else the one that has waited longest for another try.
// Those go one at a time, since a receiver that serves posts in turn would spend all its time on them.
func (p *passing) next(queue []control.Notice) (next control.Notice, found bool) {
	if p.ending || len(p.open) == mostOpen {
		return next, false
	}
	head := p.notices[queue[0].Number]
	if !p.proven && (head == nil || p.taken > 0 || !head.open && time.Now().After(head.due)) {
		return queue[0], head == nil || !head.open
	}
	retrying := slices.ContainsFunc(p.open, func(f *flight) bool { return p.suspect(f.notice) })
	var oldest time.Time
	var untried []control.Notice
	for _, n := range firstOfEach(queue) {
		t := cmp.Or(p.notices[n.Number], &trial{})
		switch suspect := p.suspect(n); {
		case t.open || t.refused:
		case !suspect && (p.proven || t.failures == 0):
			untried = append(untried, n)
		case (!suspect || !retrying) && time.Now().After(t.due) && (!found || t.began.Before(oldest)):
			next, found, oldest = n, true, t.began
		}
	}
	switch {
	case len(untried) == 0:
		return next, found
	case p.proven:
		return untried[0], true
	}
	skip := 1<<((len(p.notices)-1)%(bits.Len(uint(len(untried)))+1)) - 1 // refused notices come in runs
	return untried[min(skip, len(untried)-1)], true
}

func (p *passing) suspect(n control.Notice) bool {
	t := p.notices[n.Number]
	return n.FirstRefused != 0 || t != nil && t.strikes > 0
}

func (p *passing) launch(ctx context.Context, n control.Notice) {
	t := cmp.Or(p.notices[n.Number], &trial{takenBefore: p.taken})
	p.notices[n.Number], t.open, t.began, p.launched = t, true, time.Now(), time.Now()
	if p.taken > 0 && p.tested.IsZero() {
		p.tested = p.launched
	}
	ctx, cancel := context.WithCancelCause(ctx)
	f := &flight{n, p.taken, time.AfterFunc(timeout, func() { cancel(errNoAnswer) }), cancel}
	p.open = append(p.open, f)
	go func() {
		defer cancel(nil)
		status, err := post(ctx, p.address, []control.Notice{n})
		p.answers <- answer{f, status, err}
	}()
}

// settle takes an answer, and says what became of its notice.
func (p *passing) settle(a answer, head control.Notice) *control.Posted {
	a.deadline.Stop()
	place := slices.Index(p.open, a.flight)
	if p.open = slices.Delete(p.open, place, place+1); a.status != 0 {
		for _, later := range p.open[place:] { // a receiver that serves posts in turn only now comes to the next
			later.deadline.Reset(timeout)
		}
	}
	t := p.notices[a.notice.Number]
	if t == nil {
		return nil
	}
	if t.open = false; a.err == nil {
		if p.taken, p.takesIn = p.taken+1, time.Since(t.began); t.began.Equal(p.launched) {
			p.launched = p.launched.Add(-provenLead) // the latest post needs no more of its lead
		}
		if !p.proven && a.notice.Number == head.Number {
			p.tested, p.ending = time.Time{}, head.Number >= p.doubted
		}
		return &control.Posted{Early: a.notice.Number}
	}
	if t.failures++; a.takenBefore > 0 {
		t.strikes++
	}
	t.due = t.began.Add(backoff(t.failures))
	t.refused = a.notice.FirstRefused != 0 || t.strikes >= suspicion && a.takenBefore-t.takenBefore >= suspicion
	return &control.Posted{Failure: a.err.Error()}
}
