// Package webhook posts a queue of alarms to a receiver whose limits are unknown.
//
// A post that fails is tried again at half the size, which finds both a limit on bodies and a receiver too slow
// for a large one. When the head of the queue fails by itself, time after time, a later alarm is tried. No status
// tells an outage from the refusal of one alarm, so the head is set aside only if it fails again while others are taken.
// All that is for failures that come at once. After a slow one, posts go side by side (see passing).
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
	// of a receiver's machines may be down.
	persistence = 8
	// slowFailure is how long a post, or a round of those tries, may hold up the rest before they stop waiting for failures.
	slowFailure = time.Second
	// suspicion is how often an alarm must fail between others that are taken, to be set aside. Once is enough if the status blames the body.
	suspicion    = 3
	firstWait    = time.Second
	longestShift = 4 // the wait doubles up to 16 seconds
	// farthestShift lets a probe skip the whole queue.
	farthestShift = 14
)

// client posts only to the URL that an admin set, and follows no redirect from it.
var client = &http.Client{
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

var errNoAnswer = fmt.Errorf("it did not answer in %v", timeout)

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
	// failed has the later notices that failed by themselves, misses counts those in a row, and early is the last that was taken.
	failed map[uint64]bool
	misses int
	early  uint64
	// picky means that a notice was set aside since the queue was last empty, and lost is the time that failures have taken since.
	picky bool
	lost  time.Duration
	// passing is nil unless a failure was slow.
	passing *passing
}

// Send posts from a queue, which must not be empty. It returns what became
// of some notices, or nil if it is to try again, and how long to wait before the next call.
func (s *Sender) Send(ctx context.Context, address string, queue []control.Notice) (_ *control.Posted, wait time.Duration) {
	if s.passing != nil {
		if s.passing.resume(address, queue) {
			return s.passing.send(ctx, queue), 0
		}
		*s = Sender{size: s.size}
	}
	maps.DeleteFunc(s.failed, func(number uint64, _ bool) bool { return number <= queue[0].Number })
	if s.probing {
		if rest := firstOfEach(queue)[1:]; len(rest) > 0 {
			return s.probe(ctx, address, rest)
		}
	}
	s.size = cmp.Or(s.size, MaxAlarms)
	batch := queue[:min(s.size, len(queue))]
	last := batch[len(batch)-1]
	began := time.Now()
	status, err := postInTime(ctx, address, batch)
	took := time.Since(began)
	s.tries, s.spent = s.tries+1, s.spent+took
	if err != nil && (s.picky || batch[0].FirstRefused != 0) {
		s.lost += took
	}
	if err != nil && len(batch) == 1 && s.tries < persistence && took < slowFailure {
		return nil, 0
	}
	if err != nil && max(s.spent, s.lost) >= slowFailure {
		s.size, s.doubted = 1, max(s.doubted, last.Number)
		return s.startPassing(address, err)
	}
	again := s.working && last.Number <= s.doubted
	s.working, s.probing, s.tries, s.spent = err == nil, false, 0, 0
	if err == nil {
		s.size, s.failures, s.strikes, s.misses, s.early = min(s.size+s.size/4+1, MaxAlarms), 0, 0, 0, 0
		if len(batch) == len(queue) {
			s.picky, s.lost = false, 0
		}
		return &control.Posted{Through: last.Number}, 0
	}
	s.doubted = max(s.doubted, last.Number)
	blamesBody := status == http.StatusBadRequest || status == http.StatusRequestEntityTooLarge || status == http.StatusUnprocessableEntity
	if len(batch) > 1 {
		if s.size = len(batch) / 2; blamesBody || s.picky {
			return nil, 0
		}
		return &control.Posted{Failure: err.Error()}, firstWait
	}
	if again {
		s.strikes++
	}
	if s.strikes >= suspicion || s.strikes > 0 && blamesBody || last.FirstRefused != 0 {
		s.strikes, s.failures, s.picky = 0, 0, len(queue) > 1
		return &control.Posted{Through: last.Number, Refused: true}, 0
	}
	if s.probing = len(firstOfEach(queue)) > 1; s.probing {
		return nil, 0
	}
	return s.fail(err)
}

func (s *Sender) startPassing(address string, err error) (*control.Posted, time.Duration) {
	s.passing = newPassing(address, s.doubted)
	return &control.Posted{Failure: err.Error()}, 0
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

// probe posts one of the notices behind the head, to tell whether the receiver is down.
// An empty list would prove nothing: a receiver may refuse it, or take it while its pager is down.
func (s *Sender) probe(ctx context.Context, address string, rest []control.Notice) (*control.Posted, time.Duration) {
	other, began := s.pick(rest), time.Now()
	_, err := postInTime(ctx, address, []control.Notice{other})
	if s.working, s.probing = err == nil, false; err == nil {
		s.failures, s.misses, s.early = 0, 0, other.Number
		return &control.Posted{Early: other.Number}, 0
	}
	if time.Since(began) >= slowFailure {
		return s.startPassing(address, err)
	}
	if s.failed == nil {
		s.failed = map[uint64]bool{}
	}
	s.failed[other.Number] = true
	s.misses++
	switch skipsPast := 1<<min(s.misses, farthestShift) > len(rest); {
	case skipsPast:
		return s.fail(err)
	case s.picky:
		return &control.Posted{Failure: err.Error()}, 0
	}
	return &control.Posted{Failure: err.Error()}, firstWait
}

// pick chooses the notice that is likeliest to be taken. Those that are refused come in runs, such as
// all of one kind, so it goes on from the last that was taken, or else back, and twice as far after each miss.
func (s *Sender) pick(rest []control.Notice) control.Notice {
	untried := slices.DeleteFunc(slices.Clone(rest), func(n control.Notice) bool { return s.failed[n.Number] })
	if len(untried) == 0 {
		return rest[s.misses%len(rest)]
	}
	skip := 1<<min(s.misses, farthestShift) - 1
	if next := slices.IndexFunc(untried, func(n control.Notice) bool { return n.Number > s.early }); next >= 0 {
		return untried[min(next+skip, len(untried)-1)]
	}
	return untried[max(len(untried)-1-skip, 0)]
}

func (s *Sender) fail(err error) (*control.Posted, time.Duration) {
	s.failures++
	return &control.Posted{Failure: err.Error()}, backoff(s.failures)
}

func backoff(failures int) time.Duration { return firstWait << min(failures-1, longestShift) }

func postInTime(ctx context.Context, address string, notices []control.Notice) (status int, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errNoAnswer)
	defer cancel()
	return post(ctx, address, notices)
}

// post returns the receiver's status, if it answered. Its error leaves out the URL, which may hold a secret.
func post(ctx context.Context, address string, notices []control.Notice) (status int, _ error) {
	alarms := make([][]byte, len(notices))
	for i, notice := range notices {
		alarms[i] = notice.JSON
	}
	body := fmt.Appendf(nil, `{"alarms":[%s]}`, bytes.Join(alarms, []byte(",")))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return 0, errors.New("its URL is malformed")
	}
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
