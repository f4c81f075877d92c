package webhook_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/webhook"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/short"
)

func TestEveryAlarmThatAReceiverTakesArrivesOnceAndInOrder(t *testing.T) {
	const alarms, odd = 500, 77
	for name, receiver := range map[string]struct {
		fails    func(post int, batch []uint64) bool
		status   int
		setAside []uint64
	}{
		"takes small bodies":   {func(_ int, batch []uint64) bool { return len(batch) > 7 }, http.StatusRequestEntityTooLarge, nil},
		"is slow on many":      {func(_ int, batch []uint64) bool { return len(batch) > 20 }, http.StatusGatewayTimeout, nil},
		"is down for a time":   {func(post int, _ []uint64) bool { return post > 1 && post < 40 }, http.StatusInternalServerError, nil},
		"refuses one alarm":    {func(_ int, batch []uint64) bool { return slices.Contains(batch, odd) }, http.StatusBadRequest, []uint64{odd}},
		"crashes on one alarm": {func(_ int, batch []uint64) bool { return slices.Contains(batch, odd) }, http.StatusInternalServerError, []uint64{odd}},
		"crashes on two in a row, and on none": {func(_ int, batch []uint64) bool {
			return len(batch) == 0 || slices.Contains(batch, odd) || slices.Contains(batch, odd+1)
		}, http.StatusInternalServerError, []uint64{odd, odd + 1}},
		"refuses all for a time":           {func(post int, _ []uint64) bool { return post > 1 && post < 40 }, http.StatusBadRequest, nil},
		"is too busy for one alarm":        {func(_ int, batch []uint64) bool { return slices.Contains(batch, odd) }, http.StatusServiceUnavailable, []uint64{odd}},
		"refuses the last alarm":           {func(_ int, batch []uint64) bool { return slices.Contains(batch, alarms) }, http.StatusBadRequest, []uint64{alarms}},
		"cannot pass alarms on for a time": {func(post int, batch []uint64) bool { return post > 1 && post < 41 && len(batch) > 0 }, http.StatusInternalServerError, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var taken, setAside, want []uint64
			posts := 0
			pager := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var body struct{ Alarms []uint64 }
				if err := json.NewDecoder(r.Body).Decode(&body); err != nil {
					t.Error(err)
				}
				if posts++; receiver.fails(posts, body.Alarms) {
					w.WriteHeader(receiver.status)
				} else {
					taken = append(taken, body.Alarms...)
				}
			}))
			defer pager.Close()
			var queue []control.Notice
			for n := uint64(1); n <= alarms; n++ {
				queue = append(queue, control.Notice{Number: n, Alarm: strconv.FormatUint(n, 10), JSON: strconv.AppendUint(nil, n, 10)})
				if !slices.Contains(receiver.setAside, n) {
					want = append(want, n)
				}
			}
			var sender webhook.Sender
			for try := 0; len(queue) > 0 && try < alarms; try++ {
				if posted, _ := sender.Send(t.Context(), pager.URL, queue); posted != nil {
					queue = without(queue, posted)
					if posted.Refused {
						setAside = append(setAside, posted.Through)
					}
				}
			}
			pager.Close()
			early := 0
			for i := 1; i < len(taken); i++ {
				if taken[i] < taken[i-1] {
					early++
				}
			}
			// The one with which the receiver was tried may come before its turn.
			if t.Log(posts, "posts"); early > max(1, len(setAside)) || !slices.Equal(slices.Sorted(slices.Values(taken)), want) || !slices.Equal(setAside, receiver.setAside) {
				t.Errorf("it took %v, and %v were set aside", taken, setAside)
			}
		})
	}
}

func TestARunOfRefusedAlarmsHoldsUpNoOtherForLong(t *testing.T) {
	const alarms, refused = 400, 150
	taken := map[uint64]int{}
	pager := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body struct{ Alarms []uint64 }
		if err := json.NewDecoder(r.Body).Decode(&body); err != nil || slices.Min(body.Alarms) <= refused {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		for _, n := range body.Alarms {
			taken[n]++
		}
	}))
	defer pager.Close()
	queue, sender := notices(alarms), webhook.Sender{}
	for waited := time.Duration(0); waited < 2*time.Minute; {
		posted, wait := sender.Send(t.Context(), pager.URL, queue)
		if waited, queue = waited+wait, without(queue, posted); len(queue) == 0 {
			break
		}
	}
	pager.Close()
	for n := uint64(refused + 1); n <= alarms; n++ {
		if taken[n] != 1 {
			t.Fatalf("alarm %d arrived %d times; %d arrived in all", n, taken[n], len(taken))
		}
	}
}

// Behind a balancer, some of a receiver's machines may be down while others work.
func TestAReceiverThatIsPartlyDownGetsEveryAlarmInOrder(t *testing.T) {
	short.Skip(t)
	const alarms = 60
	for _, status := range []int{http.StatusBadGateway, http.StatusBadRequest} {
		for machines := 2; machines <= 5; machines++ {
			for outage := range 24 {
				var taken []uint64
				posts := 0
				pager := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					var body struct{ Alarms []uint64 }
					if posts++; json.NewDecoder(r.Body).Decode(&body) != nil || posts <= outage || posts%machines != 0 {
						w.WriteHeader(status)
					} else {
						taken = append(taken, body.Alarms...)
					}
				}))
				queue, sender := notices(alarms), webhook.Sender{}
				for try := 0; len(queue) > 0 && try < 20*alarms; try++ {
					posted, _ := sender.Send(t.Context(), pager.URL, queue)
					queue = without(queue, posted)
				}
				pager.Close()
				// The outage may end just as a later alarm is tried, which then comes first.
				if len(taken) != alarms || !slices.IsSorted(taken[1:]) {
					t.Fatalf("with one of %d machines back after %d posts, and the rest answering %d, it took %v", machines, outage, status, taken)
				}
			}
		}
	}
}

func notices(count uint64) (queue []control.Notice) {
	for n := uint64(1); n <= count; n++ {
		queue = append(queue, control.Notice{Number: n, Alarm: strconv.FormatUint(n, 10), JSON: strconv.AppendUint(nil, n, 10)})
	}
	return queue
}

func without(queue []control.Notice, posted *control.Posted) []control.Notice {
	return slices.DeleteFunc(queue, func(n control.Notice) bool {
		return posted != nil && (n.Number <= posted.Through || n.Number == posted.Early)
	})
}
