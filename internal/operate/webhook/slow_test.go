package webhook

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"northmere.example/rebound/internal/state/control"
)

// slowToRefuse is a receiver that takes this long to refuse any post with the first alarm, and takes the rest at once.
type slowToRefuse time.Duration

func (delay slowToRefuse) RoundTrip(r *http.Request) (*http.Response, error) {
	var body struct{ Alarms []uint64 }
	if err := json.NewDecoder(r.Body).Decode(&body); err != nil || !slices.Contains(body.Alarms, 1) {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
	}
	select {
	case <-time.After(time.Duration(delay)):
		return &http.Response{StatusCode: http.StatusBadGateway, Body: http.NoBody}, nil
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

func TestAnAlarmThatIsRefusedSlowlyHoldsUpNoOtherForLong(t *testing.T) {
	t.Cleanup(func() { client.Transport = nil })
	for _, seconds := range []time.Duration{1, 2, 3, 5, 7, 8, 9, 60} {
		client.Transport = slowToRefuse(seconds * time.Second)
		synctest.Test(t, func(t *testing.T) {
			var queue []control.Notice
			for n := uint64(1); n <= 6; n++ {
				queue = append(queue, control.Notice{Number: n, Alarm: strconv.FormatUint(n, 10), JSON: strconv.AppendUint(nil, n, 10)})
			}
			sender, began := Sender{}, time.Now()
			for len(queue) > 0 && time.Since(began) < 2*time.Minute {
				posted, wait := sender.Send(t.Context(), "http://pager.example", queue)
				if posted != nil {
					queue = slices.DeleteFunc(queue, func(n control.Notice) bool { return n.Number <= posted.Through || n.Number == posted.Early })
				}
				time.Sleep(wait)
			}
			if len(queue) > 0 {
				t.Errorf("with refusals that take %d s, %d alarms still wait after %v", seconds, len(queue), time.Since(began))
			}
		})
	}
}

// slowPager takes so long to refuse any post with certain alarms, and notes when it took the others.
type slowPager struct {
	delay   time.Duration
	refuses func(alarm uint64) bool
	taken   []uint64
	last    time.Time
	// turn is nil unless it serves one post at a time.
	turn chan struct{}
	mu   sync.Mutex
}

func (p *slowPager) RoundTrip(r *http.Request) (*http.Response, error) {
	var body struct{ Alarms []uint64 }
	if err := json.NewDecoder(r.Body).Decode(&body); err != nil {
		return nil, err
	}
	status := make(chan int, 1)
	go func() { status <- p.handle(body.Alarms) }() // it goes on though the sender gives up
	select {
	case code := <-status:
		return &http.Response{StatusCode: code, Body: http.NoBody}, nil
	case <-r.Context().Done():
		return nil, context.Cause(r.Context())
	}
}

func (p *slowPager) handle(alarms []uint64) (status int) {
	if p.turn != nil {
		p.turn <- struct{}{}
		defer func() { <-p.turn }()
	}
	if slices.ContainsFunc(alarms, p.refuses) {
		time.Sleep(p.delay)
		return http.StatusBadGateway
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken, p.last = append(p.taken, alarms...), time.Now()
	return http.StatusOK
}

// serve posts for so long. The notices in later join the queue half way.
func (p *slowPager) serve(t *testing.T, queue, later []control.Notice, during time.Duration) (joined time.Time) {
	client.Transport = p
	defer func() { client.Transport = nil }()
	var sender Sender
	began := time.Now()
	for joined = began.Add(during / 2); time.Since(began) < during; {
		if !time.Now().Before(joined) {
			queue, later = append(queue, later...), nil
		}
		wait := time.Second
		if len(queue) > 0 {
			var posted *control.Posted
			if posted, wait = sender.Send(t.Context(), "http://pager.example", queue); posted != nil {
				queue = slices.DeleteFunc(queue, func(n control.Notice) bool { return n.Number <= posted.Through || n.Number == posted.Early })
			}
		}
		time.Sleep(wait)
	}
	time.Sleep(time.Hour) // for the posts that are still open
	synctest.Wait()
	return joined
}

func numbered(first, last uint64) (queue []control.Notice) {
	for n := first; n <= last; n++ {
		queue = append(queue, control.Notice{Number: n, Alarm: strconv.FormatUint(n, 10), JSON: strconv.AppendUint(nil, n, 10)})
	}
	return queue
}

func TestAlarmsPassThoseThatAreRefusedSlowly(t *testing.T) {
	for name, c := range map[string]struct {
		refuses        func(uint64) bool
		queued, others int
		offeredAgain   bool
		within         time.Duration
	}{
		"one":                 {func(n uint64) bool { return n == 1 }, 6, 5, false, 23 * time.Second},
		"one among hundreds":  {func(n uint64) bool { return n == 40 }, 300, 299, false, 30 * time.Second},
		"ten in a row":        {func(n uint64) bool { return n <= 10 }, 15, 5, false, 30 * time.Second},
		"ten scattered":       {func(n uint64) bool { return n%3 != 0 }, 15, 5, false, 30 * time.Second},
		"a hundred scattered": {func(n uint64) bool { return n%3 == 0 }, 300, 200, false, 40 * time.Second},
		"a hundred in a row":  {func(n uint64) bool { return n <= 100 }, 105, 5, false, 45 * time.Second},
		"ten offered again":   {func(n uint64) bool { return n <= 10 }, 15, 5, true, 20 * time.Second},
	} {
		for _, delay := range []time.Duration{0, 50, 120, 300, 900, 1000, 3000, 7000, 8000, 60_000} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					p, queue, began := slowPager{delay: delay * time.Millisecond, refuses: c.refuses}, numbered(1, uint64(c.queued)), time.Now()
					for i := range queue {
						if c.offeredAgain && c.refuses(queue[i].Number) {
							queue[i].FirstRefused = 1
						}
					}
					p.serve(t, queue, nil, 10*time.Minute)
					if t.Log(name, p.delay, p.last.Sub(began)); len(p.taken) != c.others || p.last.Sub(began) > c.within {
						t.Errorf("%s, refused in %v: %d others arrived, the last after %v", name, p.delay, len(p.taken), p.last.Sub(began))
					}
				})
			})
		}
	}
}

func TestNewAlarmsPassThoseThatHaveLongBeenRefusedSlowly(t *testing.T) {
	for seconds := range time.Duration(60) {
		synctest.Test(t, func(t *testing.T) {
			p := slowPager{delay: 8 * time.Second, refuses: func(n uint64) bool { return n <= 10 }}
			joined := p.serve(t, numbered(1, 15), numbered(16, 20), 10*time.Minute+2*seconds*time.Second)
			if len(p.taken) != 10 || p.last.Sub(joined) > 2*time.Second {
				t.Errorf("%v arrived, the last %v after it was queued", p.taken, p.last.Sub(joined))
			}
		})
	}
}

func TestAlarmsKeepTheirOrderThroughAnOutageOfTimeouts(t *testing.T) {
	for outage := range time.Duration(300) {
		synctest.Test(t, func(t *testing.T) {
			mended := time.Now().Add(outage * time.Second)
			p := slowPager{delay: timeout, refuses: func(uint64) bool { return time.Now().Before(mended) }}
			p.serve(t, numbered(1, 30), nil, 10*time.Minute)
			if len(p.taken) != 30 || !slices.IsSorted(p.taken[1:]) || p.last.Sub(mended) > 27*time.Second {
				t.Errorf("after %d s, %v arrived in %v", outage, p.taken, p.last.Sub(mended))
			}
		})
	}
}

func TestAReceiverThatServesPostsInTurnGetsNoRepeats(t *testing.T) {
	for _, seconds := range []time.Duration{1, 3, 8} {
		synctest.Test(t, func(t *testing.T) {
			p := slowPager{delay: seconds * time.Second, refuses: func(n uint64) bool { return n%3 != 0 }, turn: make(chan struct{}, 1)}
			began := time.Now()
			p.serve(t, numbered(1, 15), nil, 10*time.Minute)
			if t.Log(p.delay, p.last.Sub(began)); !slices.Equal(slices.Sorted(slices.Values(p.taken)), []uint64{3, 6, 9, 12, 15}) {
				t.Errorf("with refusals of %v it took %v", p.delay, p.taken)
			}
		})
	}
}

func TestNoNoticePassesAnEarlierOneOfItsOwnAlarm(t *testing.T) {
	for _, delay := range []time.Duration{0, 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			mended := time.Now().Add(time.Minute)
			p, queue := slowPager{delay: delay, refuses: func(n uint64) bool { return n == 1 && time.Now().Before(mended) }}, numbered(1, 3)
			queue[1].Alarm = queue[0].Alarm
			if p.serve(t, queue, nil, 10*time.Minute); !slices.Equal(p.taken, []uint64{3, 1, 2}) {
				t.Errorf("with refusals of %v it took %v", delay, p.taken)
			}
		})
	}
}
