// Package webhook posts a queue of alarms to a receiver whose limits are unknown.
//
// A post that fails is tried again at half the size, which finds both a limit on bodies and a receiver too slow
// for a large one. When the head of the queue fails by itself, time after time, a later alarm is tried. No status
// tells an outage from the refusal of one alarm, so the head is set aside only if it fails again while others are taken.
// Slow failures would make that a long wait. So once one has been told from an outage, the alarms that have not failed go first,
// and none waits for the answer to the one before.
package webhook

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"northmere.example/rebound/internal/state/control"
)

const (
	// MaxAlarms in one post come to about 30 KB, which common receivers take on their defaults.
	MaxAlarms = 100
	timeout   = 10 * time.Second
	// persistence is how often in a row the head is posted before that counts as a failure. Behind a balancer, only some
	// of a receiver's machines may be down. patience ends those tries sooner if they are slow, since the rest wait.
	persistence = 8
	patience    = 15 * time.Second
	// slowFailure is the time from which failed tries are worth sparing, and longestBypass that after which the head has a turn again.
	slowFailure   = time.Second
	longestBypass = time.Minute
	// slowProbes is how many later notices are tried between slow failures of the head.
	slowProbes = 16
	// overtakeAfter is how long such a try may hold up the next. With the timeout, it bounds the open posts at 50.
	overtakeAfter = 200 * time.Millisecond
	// suspicion is how often an alarm must fail between others that are taken, to be set aside. Once is enough if the status blames the body.
	suspicion    = 3
	firstWait    = time.Second
	longestShift = 4 // the wait doubles up to 16 seconds
	// farthestShift lets a probe skip the whole queue.
	farthestShift = 14
)

// client posts only to the URL that an admin set, and follows no redirect from it.
var client = &http.Client{
	Timeout:       timeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// Sender remembers how its last posts went. The zero value is ready.
type Sender struct {
	size     int           // of the next post; zero means MaxAlarms
	failures int           // in a row, of the head by itself
	tries    int           // towards persistence
	spent    time.Duration // on those tries
	// working means that the last post was taken, and probing that the next is of a later notice.
	working, probing bool
	// doubted is the last notice that was in a post which failed. strikes counts how often the head has failed again just after a success.
	doubted uint64
	strikes int
	// failed has the notices that failed by themselves, misses counts the later ones in a row, and early is the last that was taken.
	failed map[uint64]bool
	misses int
	early  uint64
	// slow means that the head was slow to fail, and picky that one has done so just after another notice was taken.
	slow, picky bool
	headTried   time.Time
	// open has the posts that have been overtaken, oldest first.
	open []*attempt
}

// attempt is a post of one notice. Its err is set once done is closed.
type attempt struct {
	number uint64
	done   chan struct{}
	err    error
}

func (a *attempt) ended() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

// collect forgets the overtaken posts that have ended, until it finds one that was taken after all.
func (s *Sender) collect() *control.Posted {
	for {
		i := slices.IndexFunc(s.open, (*attempt).ended)
		if i < 0 {
			return nil
		}
		a := s.open[i]
		if s.open = slices.Delete(s.open, i, i+1); a.err == nil {
			return s.takenEarly(a.number)
		}
	}
}

func (s *Sender) isOpen(n control.Notice) bool {
	return slices.ContainsFunc(s.open, func(a *attempt) bool { return a.number == n.Number })
}

// Send makes one post from a queue, which must not be empty. It returns what became
// of its notices, or nil if it is to try again, and how long to wait before the next call.
func (s *Sender) Send(ctx context.Context, address string, queue []control.Notice) (_ *control.Posted, wait time.Duration) {
	maps.DeleteFunc(s.failed, func(number uint64, _ bool) bool { return number < queue[0].Number })
	if posted := s.collect(); posted != nil {
		return posted, 0
	}
	passing := firstOfEach(queue)
	passing = passing[:1+len(slices.DeleteFunc(passing[1:], s.isOpen))]
	if len(passing) > 1 && (s.probing || s.bypasses(passing)) {
		return s.probe(ctx, address, passing)
	}
	s.size = cmp.Or(s.size, MaxAlarms)
	batch := queue[:min(s.size, len(queue))]
	if i := slices.IndexFunc(batch, s.isOpen); i == 0 {
		return nil, overtakeAfter
	} else if i > 0 {
		batch = batch[:i]
	}
	last := batch[len(batch)-1]
	began := time.Now()
	status, err := post(ctx, address, batch)
	took := time.Since(began)
	s.tries, s.spent, s.headTried = s.tries+1, s.spent+took, time.Now()
	if err != nil {
		s.slow = s.spent >= slowFailure
	}
	if err != nil && len(batch) > 1 && took >= slowFailure {
		s.size, s.working, s.doubted = 1, false, max(s.doubted, last.Number) // halving would take as long again at each step
		return &control.Posted{Failure: err.Error()}, firstWait
	}
	once := s.slow && (s.picky || last.FirstRefused != 0)
	if err != nil && len(batch) == 1 && !once && s.tries < persistence && s.spent < patience {
		return nil, 0
	}
	again := s.working && last.Number <= s.doubted
	s.working, s.probing, s.tries, s.spent = err == nil, false, 0, 0
	if err == nil {
		s.picky = s.picky && !s.suspect(batch[0]) && len(batch) < len(queue)
		s.size, s.failures, s.strikes, s.misses, s.early = min(s.size+s.size/4+1, MaxAlarms), 0, 0, 0, 0
		return &control.Posted{Through: last.Number}, 0
	}
	s.doubted = max(s.doubted, last.Number)
	blamesBody := status == http.StatusBadRequest || status == http.StatusRequestEntityTooLarge || status == http.StatusUnprocessableEntity
	if len(batch) > 1 {
		if s.size = len(batch) / 2; blamesBody {
			return nil, 0
		}
		return &control.Posted{Failure: err.Error()}, firstWait
	}
	if s.markFailed(last); again {
		s.strikes, s.picky = s.strikes+1, s.picky || s.slow
	}
	if again && s.strikes >= suspicion || s.strikes > 0 && blamesBody || last.FirstRefused != 0 {
		s.strikes, s.failures = 0, 0
		return &control.Posted{Through: last.Number, Refused: true}, 0
	}
	if s.probing = len(passing) > 1; s.probing && s.slow { // the probes may be overtaken, and report nothing
		return &control.Posted{Failure: err.Error()}, 0
	} else if s.probing {
		return nil, 0
	}
	return s.fail(err, took)
}

// firstOfEach returns the notices that may go out of turn. None passes an earlier one of its own alarm.
func firstOfEach(queue []control.Notice) (first []control.Notice) {
	seen := make(map[string]bool, len(queue))
	for _, n := range queue {
		if !seen[n.Alarm] {
			seen[n.Alarm], first = true, append(first, n)
		}
	}
	return first
}

func (s *Sender) suspect(n control.Notice) bool { return s.failed[n.Number] || n.FirstRefused != 0 }

func (s *Sender) markFailed(n control.Notice) {
	if s.failed == nil {
		s.failed = map[uint64]bool{}
	}
	s.failed[n.Number] = true
}

func (s *Sender) anyUntried(notices []control.Notice) bool {
	return slices.ContainsFunc(notices, func(n control.Notice) bool { return !s.suspect(n) })
}

// bypasses reports whether the head, which the receiver is slow to refuse, should wait for those behind it.
func (s *Sender) bypasses(queue []control.Notice) bool {
	refused := s.picky && s.suspect(queue[0]) || queue[0].FirstRefused != 0
	return s.slow && refused && time.Since(s.headTried) < longestBypass && s.anyUntried(queue[1:])
}

// probe posts one of the notices behind the head, to tell whether the receiver is down.
// An empty list would prove nothing: a receiver may refuse it, or take it while its pager is down.
func (s *Sender) probe(ctx context.Context, address string, queue []control.Notice) (*control.Posted, time.Duration) {
	other, began := s.pick(queue[1:]), time.Now()
	a := &attempt{number: other.Number, done: make(chan struct{})}
	go func() {
		defer close(a.done)
		_, a.err = post(ctx, address, []control.Notice{other})
	}()
	var overtaken <-chan time.Time
	if s.slow && !s.suspect(other) {
		overtaken = time.After(overtakeAfter)
	}
	select {
	case <-a.done:
		if a.err == nil {
			return s.takenEarly(a.number), 0
		}
	case <-overtaken:
		s.open = append(s.open, a)
	}
	s.markFailed(other)
	s.working, s.misses = false, s.misses+1
	s.probing = s.slow && !s.bypasses(queue) && s.misses%slowProbes != 0 && s.anyUntried(queue[1:])
	switch {
	case s.isOpen(other):
		return nil, 0
	case s.bypasses(queue):
		return &control.Posted{Failure: a.err.Error()}, firstWait - min(time.Since(began), firstWait)
	}
	return s.fail(a.err, time.Since(began))
}

func (s *Sender) takenEarly(number uint64) *control.Posted {
	s.working, s.probing, s.failures, s.misses, s.early = true, false, 0, 0, number
	if s.picky { // the head is spared the tries between
		s.strikes++
	}
	return &control.Posted{Early: number}
}

// pick chooses the notice that is likeliest to be taken. Those that are refused come in runs, such as
// all of one kind, so it goes on from the last that was taken, or else back, and twice as far after each miss.
// If misses are slow, it first tries the far end.
func (s *Sender) pick(rest []control.Notice) control.Notice {
	untried := slices.DeleteFunc(slices.Clone(rest), s.suspect)
	if len(untried) == 0 {
		return rest[s.misses%len(rest)]
	}
	if s.slow && s.misses == 1 {
		return untried[len(untried)-1]
	}
	skip := 1<<min(s.misses, farthestShift) - 1
	if next := slices.IndexFunc(untried, func(n control.Notice) bool { return n.Number > s.early }); next >= 0 {
		return untried[min(next+skip, len(untried)-1)]
	}
	return untried[max(len(untried)-1-skip, 0)]
}

// fail counts the time that the post took as part of the wait.
func (s *Sender) fail(err error, took time.Duration) (*control.Posted, time.Duration) {
	s.failures++
	return &control.Posted{Failure: err.Error()}, max(firstWait<<min(s.failures-1, longestShift)-took, 0)
}

// post returns the receiver's status, if it answered. Its error leaves out the URL, which may hold a secret.
func post(ctx context.Context, address string, notices []control.Notice) (status int, _ error) {
	alarms := make([][]byte, len(notices))
	for i, notice := range notices {
		alarms[i] = notice.JSON
	}
	return postJSON(ctx, address, fmt.Appendf(nil, `{"alarms":[%s]}`, bytes.Join(alarms, []byte(","))), http.Header{})
}

func postJSON(ctx context.Context, address string, body []byte, header http.Header) (status int, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return 0, errors.New("its URL is malformed")
	}
	request.Header = header
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		err = failure.Err
	}
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return response.StatusCode, fmt.Errorf("it answered %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return response.StatusCode, nil
}
