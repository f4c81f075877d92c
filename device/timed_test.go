package device_test

import (
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

const timedFrom protocol.Minute = 30_000_000

// bridged is a Timed whose timer began at timedFrom.
type bridged struct {
	device.Timed
	t     *testing.T
	store device.RAMStore
	timer protocol.Millis
}

func newBridged(t *testing.T) *bridged {
	b := &bridged{t: t}
	b.boot()
	return b
}

func (b *bridged) boot() {
	var err error
	if b.Timed, err = device.NewTimed(false, device.Boot{Timer: b.timer, Tick: protocol.Second, Store: &b.store, Memory: b.store.Memory}); err != nil {
		b.t.Fatal(err)
	}
	b.timer += protocol.Second
	b.Receive(b.timer, &protocol.Downlink{TimeEcho: b.report().AskTime, Time: timedFrom.Start().Add(b.timer)})
}

func (b *bridged) report() (r protocol.Report) {
	b.FillReport(b.timer, &r)
	return r
}

func (b *bridged) offer(version protocol.Version, until, adoptBy protocol.Minute) *protocol.Plan {
	hold := protocol.Hold{From: timedFrom + 10, Until: timedFrom + until, Offset: 150}
	plan := &protocol.Plan{Version: version, AdoptBy: timedFrom + adoptBy, CutEnd: hold.From + 30, Hold: hold, Caps: hold.Caps(3000, hold.Until+30)}
	b.Receive(b.timer, &protocol.Downlink{Plan: plan})
	return plan
}

func (b *bridged) expect(when string, held, declined protocol.Version, writing *protocol.Plan) {
	b.t.Helper()
	if r := b.report(); r.Held != held || r.Declined != declined || b.Writing() != writing || b.store.Memory.Writing != writing {
		b.t.Errorf("%s: it holds %d, has declined %d and writes %+v", when, r.Held, r.Declined, b.Writing())
	}
}

func TestAHoldIsStoredThenWrittenAndAcknowledgedOnlyOnceReadBack(t *testing.T) {
	b := newBridged(t)
	first := b.offer(1, 200, 10)
	b.expect("as the write begins", 0, 0, first)
	b.boot()
	b.expect("after a crash in the write", 0, 0, first)
	// To decline this one would tell the dispatcher that the first is ruled out too.
	b.offer(2, 100, 1)
	b.expect("with a later plan that is too late", 0, 0, first)
	b.ReadBack(b.timer, true)
	b.expect("once it is read back", 1, 2, nil)
}

func TestAWriteThatWasLostIsDeclined(t *testing.T) {
	b := newBridged(t)
	b.offer(1, 200, 10)
	if b.timer = 5 * protocol.OneMinute; b.MayWrite(b.timer) {
		t.Error("it may write with less time left than a write can take")
	}
	b.ReadBack(b.timer, false)
	b.expect("once a reading shows no hold", 0, 1, nil)
}

func TestATimedThermostatTakesOnlyWhatItCanFollowInTime(t *testing.T) {
	b := newBridged(t)
	b.offer(1, 200, 5)
	b.expect("with five minutes to write", 0, 1, nil)
	b.Receive(b.timer, &protocol.Downlink{Plan: &protocol.Plan{Version: 2, AdoptBy: timedFrom + 60, Caps: protocol.Schedule{}.Then(timedFrom+60, 0).Then(timedFrom+90, protocol.Free)}})
	b.expect("with caps and no hold", 0, 2, nil)
	b.offer(3, 200, 10)
	b.ReadBack(b.timer, true)
	b.offer(4, 200, 1)
	b.expect("with the hold that it has", 4, 2, nil)
}
