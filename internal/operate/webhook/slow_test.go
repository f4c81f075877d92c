package webhook

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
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
				queue = append(queue, control.Notice{Number: n, JSON: strconv.AppendUint(nil, n, 10)})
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
