package hub_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/hub/steward"
	"northmere.example/rebound/internal/hub/zigbee"
	"northmere.example/rebound/protocol"
)

const (
	tick                   = 3 * protocol.Second
	epoch protocol.Instant = 1_800_000_007_000
)

// rig runs a steward and a real driver against a played device. Time is virtual, and waits for every answer.
// It is a conform.Subject.
type rig struct {
	*appliance
	port    driver.Port
	bridge  *zigbee.Bridge   // if that is its driver
	steward *steward.Steward // nil while the hub is dead
	store   device.RAMStore
	kept    steward.Kept

	elapsed, bootedAt, due protocol.Millis
	// wallClock is the hub's own, which is a day behind.
	wallClock atomic.Int64
}

func newRig(t *testing.T, p *peers, m model) *rig {
	var config hub.Config
	r := &rig{appliance: p.install(t, m, &config)}
	config.Devices = []hub.Pairing{r.pairing}
	drivers, err := config.Connect(func() time.Time { return protocol.Instant(r.wallClock.Load()).Time() })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(drivers.Close)
	if r.bridge, _ = drivers[m.driver].(*zigbee.Bridge); r.bridge != nil {
		r.bridge.Fresh = 0
	}
	r.port = drivers[m.driver].Open(r.pairing.Target)
	if m.driver == hub.OCPP {
		_, _ = r.port.Read(t.Context()) // which makes it listen
	}
	r.restart()
	return r
}

// eachModel runs a test on every model, side by side.
func eachModel(t *testing.T, p *peers, test func(*testing.T, *rig)) {
	for _, m := range models {
		t.Run(m.driver+"/"+m.name, func(t *testing.T) {
			t.Parallel()
			test(t, newRig(t, p, m))
		})
	}
}

func (r *rig) timer() protocol.Millis { return r.elapsed - r.bootedAt }

// restart starts the hub's process, on a machine with no clock.
func (r *rig) restart() {
	var err error
	r.steward, err = steward.New(r.Spec, steward.Start{
		Boot: fmt.Sprint(r.bootedAt), Timer: r.timer(), Memory: r.store.Memory, Store: &r.store, Kept: r.kept,
		Keep: func(k *steward.Kept) error {
			r.kept = *k
			r.kept.Dial.Given = slices.Clone(k.Dial.Given)
			return nil
		},
	})
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) reboot() {
	r.bootedAt = r.elapsed
	r.restart()
}

// step lets a tick pass, and returns any report that is due.
func (r *rig) step() *protocol.Report {
	r.elapsed += tick
	r.wallClock.Store(int64(r.Now().Add(-24 * protocol.Hour)))
	if r.live(tick); r.steward == nil {
		return nil
	}
	r.exchange()
	if !r.steward.Step(r.timer()) && r.elapsed < r.due {
		return nil
	}
	r.due = r.elapsed + 9*protocol.Second
	report := r.steward.Report(r.timer())
	if report != nil {
		report.Notes = slices.Clone(report.Notes)
	}
	return report
}

func (r *rig) exchange() {
	ctx := r.t.Context()
	if r.Dark {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 10*time.Millisecond)
		defer cancel()
	}
	reading, err := r.port.Read(ctx)
	if err == nil {
		if order, due := r.steward.Observe(r.timer(), reading); due {
			err = r.port.Write(ctx, order)
			_, _ = r.port.Read(ctx) // so that it has arrived before time moves on
		}
	}
	if err != nil && !r.Dark && !r.Deaf {
		r.live(0) // for its complaints
		r.t.Fatal(err)
	}
}

func (r *rig) Now() protocol.Instant                   { return epoch.Add(r.elapsed) }
func (r *rig) AwaitSubscription(protocol.Instant) bool { return true }
func (r *rig) Disconnect()                             {}

func (r *rig) Next(by protocol.Instant) *protocol.Report {
	for r.Now() < by {
		if report := r.step(); report != nil {
			return report
		}
	}
	return nil
}

func (r *rig) Send(sent *protocol.Downlink) {
	if downlink, err := protocol.DecodeDownlink(protocol.AppendDownlink(nil, sent)); err == nil && r.steward != nil {
		r.steward.Receive(r.timer(), downlink)
	}
}

// override has the resident take their device back, by its own controls if it has any.
func (r *rig) override() {
	if r.hasControls() {
		r.Turn, r.own = new(r.turned), r.turned
	} else {
		r.steward.Override(r.timer())
	}
}
