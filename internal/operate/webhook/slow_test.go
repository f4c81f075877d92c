package webhook

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/short"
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
	mu            sync.Mutex
	delay, always time.Duration
	refuses       func(alarm uint64) bool
	taken         []uint64
	posts         int
	last          time.Time
}

func (p *slowPager) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(p.always)
	p.mu.Lock()
	p.posts++
	var body struct{ Alarms []uint64 }
	if err := json.NewDecoder(r.Body).Decode(&body); err != nil || !slices.ContainsFunc(body.Alarms, p.refuses) {
		p.taken, p.last = append(p.taken, body.Alarms...), time.Now()
		p.mu.Unlock()
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
	}
	p.mu.Unlock()
	time.Sleep(min(p.delay, timeout))
	return &http.Response{StatusCode: http.StatusBadGateway, Body: http.NoBody}, nil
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
		"one":                {func(n uint64) bool { return n == 1 }, 6, 5, false, 50 * time.Second},
		"one among hundreds": {func(n uint64) bool { return n == 40 }, 300, 299, false, 80 * time.Second},
		"ten in a row":       {func(n uint64) bool { return n <= 10 }, 15, 5, false, 60 * time.Second},
		"ten scattered":      {func(n uint64) bool { return n%3 != 0 }, 15, 5, false, 150 * time.Second},
		"ten offered again":  {func(n uint64) bool { return n <= 10 }, 15, 5, true, 25 * time.Second},
	} {
		for _, delay := range []time.Duration{300, 1000, 3000, 7000, 8000, 60_000} {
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
		}
	}
}

func TestNewAlarmsPassThoseThatHaveLongBeenRefusedSlowly(t *testing.T) {
	for seconds := range time.Duration(60) {
		synctest.Test(t, func(t *testing.T) {
			p := slowPager{delay: 8 * time.Second, refuses: func(n uint64) bool { return n <= 10 }}
			joined := p.serve(t, numbered(1, 15), numbered(16, 20), 10*time.Minute+2*seconds*time.Second)
			if len(p.taken) != 10 || p.last.Sub(joined) > 20*time.Second {
				t.Errorf("%v arrived, the last %v after it was queued", p.taken, p.last.Sub(joined))
			}
		})
	}
}

func TestAlarmsKeepTheirOrderThroughAnOutageOfTimeouts(t *testing.T) {
	short.Skip(t)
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

func TestOneSlowFailureLeavesTheRestInBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mended := time.Now().Add(time.Second)
		p := slowPager{delay: 2 * time.Second, refuses: func(uint64) bool { return time.Now().Before(mended) }}
		if p.serve(t, numbered(1, 300), nil, time.Minute); len(p.taken) != 300 || p.posts > 20 {
			t.Errorf("%d alarms arrived in %d posts", len(p.taken), p.posts)
		}
	})
}

func TestSlowRefusalsDoNotAddUp(t *testing.T) {
	for queued, within := range map[uint64]time.Duration{15: time.Minute, 150: 75 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p, began := slowPager{delay: 8 * time.Second, refuses: func(n uint64) bool { return n%3 != 0 }}, time.Now()
			p.serve(t, numbered(1, queued), nil, 10*time.Minute)
			if t.Log(queued, p.last.Sub(began)); len(p.taken) != int(queued/3) || p.last.Sub(began) > within {
				t.Errorf("%d of %d others arrived, the last after %v", len(p.taken), queued/3, p.last.Sub(began))
			}
		})
	}
}

func TestAPostThatIsOvertakenAndThenTakenIsNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := slowPager{delay: 6 * time.Second, refuses: func(n uint64) bool { return n%3 != 0 }, always: 2 * time.Second}
		p.serve(t, numbered(1, 60), nil, 10*time.Minute)
		if slices.Sort(p.taken); len(p.taken) != 20 || len(slices.Compact(p.taken)) != 20 {
			t.Errorf("it took %v", p.taken)
		}
	})
}
