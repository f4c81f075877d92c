package gateway

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const fleetSize = 20_000

// network is a link that all devices share. It drops what does not fit its queue, and repairs nothing.
type network struct {
	perPacket time.Duration

	mu        sync.Mutex
	busyUntil time.Time
	lost      int
}

type fakeDevice struct {
	*network
	roundTrip time.Duration
	dead      bool

	got            []string
	acknowledgedAt time.Time
}

func (d *fakeDevice) deliver(payload []byte) {
	const queue = 20 * time.Millisecond
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	d.got, d.acknowledgedAt = append(d.got, string(payload)), now.Add(time.Hour)
	wait := max(0, d.busyUntil.Sub(now))
	if wait > queue {
		d.lost++
		return
	}
	d.busyUntil = now.Add(wait + d.perPacket)
	if !d.dead {
		d.acknowledgedAt = d.busyUntil.Add(d.roundTrip)
	}
}

func (d *fakeDevice) Flight() (bool, time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Now().Before(d.acknowledgedAt), d.roundTrip
}

func newFleet(perSecond int) (*outbox, *network, []*fakeDevice) {
	n := &network{perPacket: time.Second / time.Duration(perSecond)}
	fleet := make([]*fakeDevice, fleetSize)
	for i := range fleet {
		fleet[i] = &fakeDevice{network: n, roundTrip: 60 * time.Millisecond}
	}
	return &outbox{room: fleetSize, throttle: newThrottle(func() int { return fleetSize })}, n, fleet
}

// call posts a plan to each device in the course of a second, and returns how long until all had left.
func call(o *outbox, fleet []*fakeDevice, plan string) time.Duration {
	began := time.Now()
	for hundred := range slices.Chunk(fleet, 100) {
		for _, d := range hundred {
			o.post(d, []byte(plan))
		}
		time.Sleep(100 * time.Second / fleetSize)
	}
	for draining(o) {
		time.Sleep(time.Millisecond)
	}
	return time.Since(began)
}

func draining(o *outbox) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.plans != nil
}

func TestPlansAreNotHeldForDeadOrSlowDevices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, _, fleet := newFleet(1_000_000)
		random := rand.New(rand.NewPCG(1, 2))
		for _, d := range fleet {
			d.dead = random.IntN(10) == 0
			if random.IntN(2) == 0 {
				d.roundTrip = 800 * time.Millisecond
			}
		}
		call(o, fleet, "first")
		// Repeats go to just those that did not answer.
		call(o, slices.DeleteFunc(fleet, func(d *fakeDevice) bool { return !d.dead }), "first")
		if held := o.totalHeld(); held != 0 {
			t.Errorf("%d plans were held", held)
		}
	})
}

func TestPlansSlowToWhatANarrowLinkCarries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, n, fleet := newFleet(5000)
		// Unthrottled, three quarters would be lost. The link needs four seconds for them all.
		for _, mostLost := range []int{fleetSize * 35 / 100, fleetSize * 25 / 100} {
			n.lost = 0
			if took := call(o, fleet, "plan"); took > 5*time.Second || n.lost > mostLost {
				t.Errorf("a call took %v and lost %d plans", took, n.lost)
			}
			time.Sleep(time.Minute)
		}
		for i, d := range fleet {
			if len(d.got) != 2 {
				t.Fatalf("device %d was sent %d plans in two calls", i, len(d.got))
			}
		}

		n.perPacket = 0
		if took := call(o, fleet, "plan"); took > freshSweep*3/4 {
			t.Errorf("a call took %v after the link was widened", took)
		}
	})
}

func TestPlansLeaveEvenIfNoneArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, _, fleet := newFleet(1)
		if took := call(o, fleet, "plan"); took > slowestSweep {
			t.Errorf("a call took %v", took)
		}
	})
}

func TestOutboxKeepsTheLatestPlanAndIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, _, fleet := newFleet(1_000_000)
		o.room, o.plans = 2, map[recipient][]byte{} // as if a drain were asleep
		payload := []byte("old")
		o.post(fleet[0], payload)
		o.post(fleet[1], payload)
		copy(payload, "new")
		if !o.post(fleet[0], payload) || o.post(fleet[2], payload) {
			t.Error("a full outbox must take a replacement, and nothing else")
		}
		o.drain()
		if got := slices.Concat(fleet[0].got, fleet[1].got, fleet[2].got); !slices.Equal(got, []string{"new", "old"}) {
			t.Errorf("sent %q", got)
		}
	})
}
