// Package webhook posts a queue of alarms to a receiver whose limits are unknown.
//
// A post that fails is tried again at half the size, which finds both a limit on bodies and a receiver too slow
// for a large one. When the head of the queue keeps failing by itself, a later alarm is tried, to tell whether the receiver is down.
package webhook

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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
	// suspicion is how often an alarm must fail by itself before it is suspected of being the cause.
	suspicion    = 3
	firstWait    = time.Second
	longestShift = 4 // the wait doubles up to 16 seconds
)

// client posts only to the URL that an admin set, and follows no redirect from it.
var client = &http.Client{
	Timeout:       timeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// Sender remembers how its last posts went. The zero value is ready.
type Sender struct {
	size     int // of the next post; zero means MaxAlarms
	failures int // in a row, of one alarm by itself
	// early has the notices that the receiver took out of turn, and that are still in the queue.
	early []uint64
}

// Send posts some notices from the head of a queue, which must not be empty. It returns
// what became of them, or nil if it is to try with fewer, and how long to wait before the next call.
func (s *Sender) Send(ctx context.Context, address string, queue []control.Notice) (_ *control.Posted, wait time.Duration) {
	if s.size == 0 {
		s.size = MaxAlarms
	}
	head := queue[0].Number
	s.early = slices.DeleteFunc(s.early, func(number uint64) bool { return number < head })
	if slices.Contains(s.early, head) {
		return &control.Posted{Through: head}, 0
	}
	queue = slices.DeleteFunc(slices.Clone(queue), func(n control.Notice) bool { return slices.Contains(s.early, n.Number) })
	batch := queue[:min(s.size, len(queue))]
	status, err := post(ctx, address, batch)
	refused := status == http.StatusBadRequest || status == http.StatusRequestEntityTooLarge || status == http.StatusUnprocessableEntity
	if err != nil && len(batch) > 1 {
		if s.size = len(batch) / 2; refused {
			return nil, 0
		}
		return &control.Posted{Failure: err.Error()}, firstWait
	}
	if err != nil && !refused && s.failures >= suspicion && len(queue) > 1 {
		// If another alarm goes through and this one still does not, the receiver is not simply down.
		// An empty list would prove nothing: a receiver may refuse it, or take it while its pager is down.
		other := queue[1+(s.failures-suspicion)%(len(queue)-1)]
		if _, down := post(ctx, address, []control.Notice{other}); down == nil {
			s.early = append(s.early, other.Number)
			status, err = post(ctx, address, batch)
			refused = err != nil && status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable
		}
	}
	if err != nil && !refused {
		s.failures++
		return &control.Posted{Failure: err.Error()}, firstWait << min(s.failures-1, longestShift)
	}
	s.size, s.failures = min(s.size+s.size/4+1, MaxAlarms), 0
	return &control.Posted{Through: batch[len(batch)-1].Number, Refused: refused}, 0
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
