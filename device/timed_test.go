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

// offer sends a plan, shows what the thermostat stores, and returns the errand that follows.
func (b *bridged) offer(plan *protocol.Plan, stored ...device.Entry) device.Errand {
	b.Receive(b.timer, &protocol.Downlink{Plan: plan})
	b.timer += protocol.Second
	b.See(b.timer, device.View{Asked: b.timer, Online: protocol.Hour, Entries: stored})
	return b.Next(b.timer)
}

func (b *bridged) expect(when string, held, declined protocol.Version, writing *protocol.Plan) {
	b.t.Helper()
	if r := b.report(); r.Held != held || r.Declined != declined || b.Writing() != writing {
		b.t.Errorf("%s: it holds %d, has declined %d and writes %+v", when, r.Held, r.Declined, b.Writing())
	}
}

func TestAWriteStaysOpenThroughACrashUntilItsHoldIsSeen(t *testing.T) {
	b := &bridged{t: t}
	b.boot()
	hold := protocol.Hold{From: timedFrom + 10, Until: timedFrom + 200, Offset: 150}
	plan := &protocol.Plan{Version: 1, AdoptBy: hold.From, CutEnd: hold.From + 30, Hold: hold, Caps: hold.Caps(3000, hold.Until+30)}
	write := b.offer(plan)
	if write.Kind != device.Write || !b.Begin(b.timer, write) {
		t.Fatalf("its errand is %+v", write)
	}
	b.boot()
	b.expect("after a crash in the write", 0, 0, plan)
	if b.offer(plan).Kind == device.Write {
		t.Error("it writes again while the first write may be on its way")
	}
	b.offer(plan, write.Entry)
	b.expect("once the hold is seen", 1, 0, nil)
}

func TestATimedThermostatDeclinesCapsWithNoHold(t *testing.T) {
	b := &bridged{t: t}
	b.boot()
	b.offer(&protocol.Plan{Version: 1, AdoptBy: timedFrom + 60, Caps: protocol.Schedule{}.Then(timedFrom+60, 0).Then(timedFrom+90, protocol.Free)})
	b.expect("with nothing that it could write", 0, 1, nil)
}

func TestAConfirmedTakeBackIsAnsweredAtOnce(t *testing.T) {
	for _, c := range []struct {
		tells  bool
		notice protocol.Minute
		held   protocol.Version
	}{{true, 20, 2}, {true, 7, 2}, {true, -30, 2}, {false, 20, 1}} {
		b := &bridged{t: t}
		b.boot()
		hold := protocol.Hold{From: timedFrom + c.notice, Until: timedFrom + 200, Offset: 150}
		b.offer(&protocol.Plan{Version: 1, AdoptBy: timedFrom + 7, CutEnd: hold.From + 30, Hold: hold, Caps: hold.Caps(3000, hold.Until+30)})
		entry := device.Entry{Version: 1, Hold: hold, Ref: "r"}
		b.offer(nil, entry)
		b.Begin(b.timer, b.offer(&protocol.Plan{Version: 2, AdoptBy: max(hold.From, timedFrom+7)}, entry))
		b.timer += 20 * protocol.Second
		if b.See(b.timer, device.View{Asked: b.timer, Online: protocol.Hour, Tells: c.tells}); b.Held() != c.held {
			t.Errorf("with %+v it holds %d", c, b.Held())
		}
	}
}

func TestATakeBackOfAnUnsureHoldIsAnsweredOnlyOnceAMissedEarlierEndHasRestarted(t *testing.T) {
	b := &bridged{t: t}
	b.boot()
	hold := protocol.Hold{From: timedFrom + 10, Until: timedFrom + 200, Offset: 150}
	b.offer(&protocol.Plan{Version: 1, AdoptBy: hold.From, CutEnd: hold.From + 30, Hold: hold, Caps: hold.Caps(3000, hold.Until+30)})
	b.offer(nil, device.Entry{Version: 1, Hold: hold, Ref: "r"})
	// Plan 2 was missed, and may have brought the end forward to minute 40.
	b.Receive(b.timer, &protocol.Downlink{Plan: &protocol.Plan{Version: 3, AdoptBy: hold.From}})
	b.See(b.timer, device.View{Asked: b.timer, Tells: true, Unsure: true, Entries: []device.Entry{{Version: 2, Hold: hold, Ref: "r"}}})
	b.Begin(b.timer, b.Next(b.timer))
	for _, c := range []struct{ minute, held int }{{45, 1}, {111, 3}} {
		b.timer = protocol.Millis(c.minute) * protocol.OneMinute
		if b.See(b.timer, device.View{Asked: b.timer, Online: protocol.Hour, Tells: true}); int(b.Held()) != c.held {
			t.Errorf("after %d minutes it holds %d", c.minute, b.Held())
		}
	}
}
