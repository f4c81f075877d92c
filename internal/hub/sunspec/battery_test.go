package sunspec

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/protocol"
)

// inverter serves the models 1, 103, 124 and 203. Its panels and battery together give 3 kW.
type inverter struct {
	mu        sync.Mutex
	registers block
}

func spelt(text string, size int) block {
	b := make(block, size)
	for i, c := range []byte(text) {
		b[i/2] |= uint16(c) << (8 - i%2*8)
	}
	return b
}

func open(t *testing.T, maker string, points map[int]uint16) driver.Port {
	storage, output := make(block, 24), make(block, 50)
	storage[wChaMax], storage[chaState], storage[outWRte], storage[inWRte], output[12] = 5000, 60, 100, 100, 3000
	for point, value := range points {
		storage[point] = value
	}
	v := &inverter{registers: slices.Concat(spelt("SunS", 2), block{1, 66}, spelt(maker, 66), block{103, 50}, output,
		block{storageModel, 24}, storage, block{203, 105}, make(block, 105), block{0xffff, 0})}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		if conn, err := listener.Accept(); err == nil {
			v.serve(conn)
		}
	}()
	all := Inverters{now: func() time.Time { return time.Unix(1e9, 0) }}
	t.Cleanup(func() { all.Close(); listener.Close() })
	return all.Open(driver.Target{Address: listener.Addr().String()})
}

func (v *inverter) serve(conn net.Conn) {
	defer conn.Close()
	const readRegisters = 3
	for head, order := make([]byte, 6), binary.BigEndian; ; {
		if _, err := io.ReadFull(conn, head); err != nil {
			return
		}
		request := make([]byte, order.Uint16(head[4:]))
		_, _ = io.ReadFull(conn, request)
		span, answer := v.registers[order.Uint16(request[2:])-40000:][:order.Uint16(request[4:])], request[:6]
		v.mu.Lock()
		if request[1] == readRegisters {
			answer, _ = binary.Append([]byte{request[0], request[1], byte(2 * len(span))}, order, span)
		} else {
			_, _ = binary.Decode(request[7:], order, span)
		}
		v.mu.Unlock()
		_, _ = conn.Write(slices.Concat(head[:4], order.AppendUint16(nil, uint16(len(answer))), answer))
	}
}

// after gives some orders, and returns the reading that follows.
func after(t *testing.T, port driver.Port, orders ...driver.Order) driver.Reading {
	t.Helper()
	for _, order := range orders {
		if err := port.Write(t.Context(), order); err != nil {
			t.Fatal(err)
		}
	}
	r, err := port.Read(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestAnOwnersLimitIsKeptAndGivenBack(t *testing.T) {
	port := open(t, "Test", map[int]uint16{storCtlMod: limitsCharge, inWRte: 40})
	own := after(t, port).Limits
	if r := after(t, port, driver.Order{Serial: 1, Range: driver.Range{Most: driver.Just[protocol.Watts](4000)}, Own: own}); r.Limits.Value != (driver.Limits{limitsCharge, 100, 40, 60}) {
		t.Errorf("under a looser cap, its limits are %v", r.Limits)
	}
	if r := after(t, port, driver.Order{Serial: 2, Own: own}); r.Limits != own || r.Taken != 2 {
		t.Errorf("it was given back %v, for %v", r.Limits, own)
	}
}

func TestPanelsAreNotTheBattery(t *testing.T) {
	for state, want := range map[uint16]protocol.Watts{holding: 0, discharging: -3000} {
		if r := after(t, open(t, "Test", map[int]uint16{chaSt: state})); r.Power.Value != want {
			t.Errorf("in state %d it draws %d W", state, r.Power.Value)
		}
	}
}

func TestPanelsAddNothingToALimitedSupply(t *testing.T) {
	if r := after(t, open(t, "Test", map[int]uint16{chaSt: discharging, storCtlMod: limitsDischarge, outWRte: 20})); r.Power.Value != -1000 {
		t.Errorf("it draws %d W", r.Power.Value)
	}
}

func TestAnOutputThatMayIncludePanelsIsMarked(t *testing.T) {
	const forced = 1<<16 - 20
	if r := after(t, open(t, "Test", map[int]uint16{chaSt: discharging, storCtlMod: limitsCharge, inWRte: forced})); r.Output != 3000 || r.Forced != 1000 {
		t.Errorf("it gives %d W, of which %d are forced", r.Output, r.Forced)
	}
	if r := after(t, open(t, "Test", map[int]uint16{chaSt: holding})); r.Output != 0 {
		t.Errorf("at rest it may be supplying %d W", r.Output)
	}
}

func TestALimitStillRestsOnATimerThatFasterPollingKeepsRunning(t *testing.T) {
	const polledEvery = 1 // second, by another program
	port := open(t, "Fronius", nil)
	own := after(t, port).Limits
	r := after(t, port, driver.Order{Serial: 1, Range: driver.Range{Most: driver.Just[protocol.Watts](-1500)}, Own: own})
	mode, seconds := r.Limits.Value[0], r.Limits.Value[3]
	knownbug.Expect(t, "polled_battery_keeps_dead_hubs_limit", mode != 0 && seconds > polledEvery, "its limits are %v", r.Limits)
}

func TestATimerThatAnyMessageRestartsEndsBetweenPolls(t *testing.T) {
	port := open(t, "Fronius", nil)
	after(t, port)
	if seconds := after(t, port, driver.Order{Serial: 1, Range: driver.Range{Most: driver.Just[protocol.Watts](0)}}).Limits.Value[3]; seconds <= 2 || seconds >= 5 {
		t.Errorf("its timer is %d seconds, where the hub reads it every 2 and others every 5", seconds)
	}
}

func TestALimitThatTheOwnerLiftsInACutStaysLifted(t *testing.T) {
	port := open(t, "Test", map[int]uint16{storCtlMod: limitsDischarge, outWRte: 0})
	own := after(t, port).Limits
	hold := driver.Order{Serial: 1, Range: driver.Range{Most: driver.Just[protocol.Watts](0)}, Own: own}
	after(t, port, hold)
	b := port.(*battery)
	if err := errors.Join(b.find(storageModel).write(b.client, storCtlMod, 0), b.find(storageModel).write(b.client, outWRte, 100)); err != nil {
		t.Fatal(err)
	}
	after(t, port)
	if r := after(t, port, hold, driver.Order{Serial: 2, Own: own}); r.Limits.Value[0] != 0 {
		t.Errorf("it was given back %v", r.Limits)
	}
}

func TestWhatAnOwnerChangesInACutIsTheirs(t *testing.T) {
	const both = limitsCharge | limitsDischarge
	type points = map[int]uint16
	for name, c := range map[string]struct {
		before, change points
		want           driver.Limits
	}{
		"a new limit":          {nil, points{storCtlMod: both, outWRte: 0}, driver.Limits{limitsDischarge, 0, 100, 0}},
		"one with a timer":     {nil, points{storCtlMod: limitsDischarge, outWRte: 0, rvrtTms: 900}, driver.Limits{limitsDischarge, 0, 100, 900}},
		"one over the hub's":   {nil, points{inWRte: 30}, driver.Limits{limitsCharge, 100, 30, 0}},
		"a looser one":         {points{storCtlMod: limitsDischarge, outWRte: 10}, points{outWRte: 50}, driver.Limits{limitsDischarge, 50, 100, 0}},
		"one switched off":     {points{storCtlMod: limitsDischarge, outWRte: 10}, points{storCtlMod: limitsCharge}, driver.Limits{0, 10, 100, 0}},
		"not a timer's end":    {points{storCtlMod: limitsDischarge, outWRte: 10}, points{storCtlMod: 0}, driver.Limits{limitsDischarge, 10, 100, 0}},
		"nor a reboot's reset": {points{storCtlMod: limitsDischarge, outWRte: 10}, points{storCtlMod: 0, outWRte: 100, inWRte: 100, rvrtTms: 0}, driver.Limits{limitsDischarge, 10, 100, 0}},
	} {
		for _, wait := range []time.Duration{0, driver.Lease.Duration()} {
			if wait == 0 && name == "not a timer's end" {
				continue // no timer ends so soon
			}
			b := open(t, "Test", c.before).(*battery)
			hold := driver.Order{Serial: 1, Range: driver.Range{Most: driver.Just[protocol.Watts](0)}, Own: after(t, b).Limits}
			after(t, b, hold)
			err := b.Write(t.Context(), hold) // the change comes just after a renewal
			for point, value := range c.change {
				err = errors.Join(err, b.find(storageModel).write(b.client, uint16(point), value))
			}
			b.pass(wait)
			own := cmp.Or(after(t, b).Own, hold.Own)
			b.claim = claim{} // the hub restarts
			if r := after(t, b, driver.Order{Serial: 2, Own: own}); err != nil || r.Limits.Value != c.want {
				t.Errorf("%s, read after %v: it was given back %v, %v", name, wait, r.Limits.Value, err)
			}
		}
	}
}

func TestABanksStateOutranksTheSignOfItsPower(t *testing.T) {
	for _, c := range []struct {
		state       uint16
		given, want float64
	}{{charging, 900, -900}, {charging, -900, -900}, {discharging, -900, 900}, {discharging, 900, 900}, {holding, -20, -20}, {0xffff, 900, 900}} {
		if got := bankSupplies(c.given, c.state); got != c.want {
			t.Errorf("%+v: it supplies %g W", c, got)
		}
	}
}

func TestAnOwnerMayWriteOnePointAtATime(t *testing.T) {
	const both = limitsCharge | limitsDischarge
	for _, most := range []protocol.Watts{0, -2000} {
		for _, c := range []struct {
			writes [][2]uint16
			want   driver.Limits
		}{
			{[][2]uint16{{outWRte, 0}, {storCtlMod, both}}, driver.Limits{limitsDischarge, 0, 100, 0}},
			{[][2]uint16{{storCtlMod, both}, {outWRte, 0}}, driver.Limits{limitsDischarge, 0, 100, 0}},
			{[][2]uint16{{outWRte, 10}}, driver.Limits{0, 10, 100, 0}},
			{[][2]uint16{{storCtlMod, limitsDischarge}}, driver.Limits{limitsDischarge, 30, 100, 0}},
		} {
			b := open(t, "Test", map[int]uint16{outWRte: 30}).(*battery)
			hold := driver.Order{Serial: 1, Range: driver.Range{Most: driver.Just(most)}, Own: after(t, b).Limits}
			for _, w := range c.writes {
				after(t, b, hold)
				if err := b.find(storageModel).write(b.client, w[0], w[1]); err != nil {
					t.Fatal(err)
				}
				after(t, b)
			}
			if r := after(t, b, hold, driver.Order{Serial: 2, Own: hold.Own}); r.Limits.Value != c.want {
				t.Errorf("%v under %d W: it was given back %v", c, most, r.Limits.Value)
			}
		}
	}
}

// pass lets so long go by.
func (b *battery) pass(d time.Duration) {
	then := b.now().Add(d)
	b.now = func() time.Time { return then }
}

// set is its owner writing some points.
func (b *battery) set(t *testing.T, points map[uint16]uint16) {
	for point, value := range points {
		if err := b.find(storageModel).write(b.client, point, value); err != nil {
			t.Fatal(err)
		}
	}
}

func TestLimitsThatEndBeforeTheirTimerWereLifted(t *testing.T) {
	for _, maker := range []string{"Test", "Fronius"} {
		b := open(t, maker, map[int]uint16{storCtlMod: limitsDischarge, outWRte: 0}).(*battery)
		hold := driver.Order{Serial: 1, Range: driver.Range{Most: driver.Just[protocol.Watts](0)}, Own: after(t, b).Limits}
		after(t, b, hold)
		for range 4 {
			b.pass(2 * time.Second)
			after(t, b)
		}
		b.set(t, map[uint16]uint16{storCtlMod: 0})
		b.pass(2 * time.Second)
		after(t, b)
		if r := after(t, b, hold, driver.Order{Serial: 2, Own: hold.Own}); r.Limits.Value[0] != 0 {
			t.Errorf("%s was given back %v", maker, r.Limits)
		}
	}
}

func TestALimitJustAfterANewOrderIsTheOwners(t *testing.T) {
	b := open(t, "Test", nil).(*battery)
	own := after(t, b).Limits
	supply := func(w protocol.Watts) driver.Order {
		return driver.Order{Serial: uint32(w), Range: driver.Range{Least: driver.Just(-w), Most: driver.Just(-w)}, Own: own}
	}
	after(t, b, supply(1500))
	err := b.Write(t.Context(), supply(1800))
	b.set(t, map[uint16]uint16{storCtlMod: limitsDischarge, outWRte: 10, inWRte: 100})
	after(t, b)
	if r := after(t, b, driver.Order{Serial: 2, Own: own}); err != nil || r.Limits.Value != (driver.Limits{limitsDischarge, 10, 100, 0}) {
		t.Errorf("it was given back %v, %v", r.Limits, err)
	}
}

func TestAnOwnersTimerRunsOnInACut(t *testing.T) {
	const forced = 1<<16 - 100
	for _, c := range []struct {
		maker   string
		seconds uint16
		renewed bool
		want    uint16
	}{{"Test", 90, false, 0}, {"Test", 90, true, limitsDischarge}, {"Test", 900, false, limitsDischarge}, {"Fronius", 90, false, limitsDischarge}} {
		b := open(t, c.maker, map[int]uint16{storCtlMod: limitsDischarge, outWRte: forced, rvrtTms: c.seconds}).(*battery)
		hold := driver.Order{Serial: 1, Range: driver.Range{Most: driver.Just[protocol.Watts](0)}, Own: after(t, b).Limits}
		for range 6 {
			if after(t, b, hold); c.renewed {
				b.set(t, map[uint16]uint16{storCtlMod: limitsDischarge, outWRte: forced, rvrtTms: c.seconds})
			}
			b.pass(20 * time.Second)
			after(t, b)
		}
		r := after(t, b, driver.Order{Serial: 2, Own: hold.Own})
		if wanted := r.Limits.Value == (driver.Limits{c.want, forced, 100, c.seconds}); c.seconds == 900 { // it gets its whole timer back
			knownbug.Expect(t, "timed_battery_limit_starts_again", wanted, "%+v: it was given back %v", c, r.Limits)
		} else if !wanted {
			t.Errorf("%+v: it was given back %v", c, r.Limits)
		}
	}
}

func TestOnlyItsOwnerBarsABattery(t *testing.T) {
	for mode, want := range map[uint16]bool{0: false, limitsDischarge: true} {
		port := open(t, "Test", map[int]uint16{storCtlMod: mode, outWRte: 0})
		free := after(t, port)
		held := after(t, port, driver.Order{Serial: 1, Range: driver.Range{Least: driver.Just[protocol.Watts](0)}, Own: free.Limits})
		if free.Barred != want || held.Barred != want {
			t.Errorf("in mode %d it reads %+v, and then %+v", mode, free, held)
		}
	}
}

func TestAnOwnersLastingLimitIsPutUnderTheHubsTimer(t *testing.T) {
	port := open(t, "Test", map[int]uint16{storCtlMod: limitsCharge, inWRte: 40})
	r := after(t, port, driver.Order{Serial: 1, Range: driver.Range{Most: driver.Just[protocol.Watts](0)}, Own: after(t, port).Limits})
	knownbug.Expect(t, "dead_hub_erases_owners_limit", r.Limits.Value[3] != 0, "its limits are %v", r.Limits)
}

func TestOnlyItsOwnersLimitOnSupplyIsPassedOn(t *testing.T) {
	for _, percent := range []uint16{0, 10} {
		b := open(t, "Test", map[int]uint16{storCtlMod: min(percent, 1) * limitsDischarge, outWRte: percent}).(*battery)
		before := after(t, b)
		hold := driver.Order{Serial: 1, Range: driver.Range{Least: driver.Just[protocol.Watts](-200), Most: driver.Just[protocol.Watts](-200)}, Own: before.Limits}
		want := protocol.Watts(b.storage.unsigned(wChaMax, wChaMaxSF).Value * float64(percent) / 100)
		for i, r := range []driver.Reading{before, after(t, b, hold), after(t, b, driver.Order{Serial: 2, Own: hold.Own})} {
			if r.SupplyLimit != want || r.Barred {
				t.Errorf("reading %d has a limit of %d W, and its owner's is %d W; barred: %v", i, r.SupplyLimit, want, r.Barred)
			}
		}
	}
}

func TestAnOwnersBarOutlastsItsTimerInACut(t *testing.T) {
	for _, seconds := range []uint16{60, 3600, 0} { // the first changes no register
		b := open(t, "Test", map[int]uint16{storCtlMod: limitsDischarge, outWRte: 0, rvrtTms: 60}).(*battery)
		hold := driver.Order{Serial: 1, Range: driver.Range{Most: driver.Just[protocol.Watts](0)}, Own: after(t, b).Limits}
		for range 6 {
			after(t, b, hold)
			b.set(t, map[uint16]uint16{outWRte: 0, rvrtTms: seconds})
			if b.pass(20 * time.Second); !after(t, b).Barred {
				t.Fatalf("a bar that is renewed for %d s was dropped", seconds)
			}
		}
		if r := after(t, b, driver.Order{Serial: 2, Own: hold.Own}); r.Limits.Value != (driver.Limits{limitsDischarge, 0, 100, seconds}) {
			t.Errorf("renewed for %d s, it was given back %v", seconds, r.Limits)
		}
	}
}

func TestATimerThatRunsOutInAReadingLiftsNothing(t *testing.T) {
	b := open(t, "Fronius", map[int]uint16{storCtlMod: limitsDischarge, outWRte: 0}).(*battery)
	hold := driver.Order{Serial: 1, Range: driver.Range{Most: driver.Just[protocol.Watts](0)}, Own: after(t, b).Limits}
	after(t, b, hold)
	began := b.now()
	b.storage, b.now = nil, func() time.Time {
		if b.storage == nil {
			return began
		}
		return began.Add(5 * time.Second) // it stalls once it has read the controls
	}
	if _, err := b.Read(t.Context()); err != nil {
		t.Fatal(err)
	}
	b.set(t, map[uint16]uint16{storCtlMod: 0})
	after(t, b)
	if r := after(t, b, driver.Order{Serial: 2, Own: hold.Own}); r.Limits != hold.Own {
		t.Errorf("it was given back %v", r.Limits)
	}
}

func TestAnOwnersForcedDischargeEndsWithItsTimerInACut(t *testing.T) {
	const forced = 1<<16 - 100
	for seconds, want := range map[uint16]uint16{90: 0, 900: limitsCharge} {
		b := open(t, "Test", map[int]uint16{storCtlMod: limitsCharge, inWRte: forced, rvrtTms: seconds}).(*battery)
		hold := driver.Order{Serial: 1, Range: driver.Range{Most: driver.Just[protocol.Watts](0)}, Own: after(t, b).Limits}
		for range 6 {
			after(t, b, hold)
			b.pass(20 * time.Second)
			after(t, b)
		}
		if r := after(t, b, driver.Order{Serial: 2, Own: hold.Own}); r.Limits.Value != (driver.Limits{want, 100, forced, seconds}) {
			t.Errorf("with a timer of %d s, it was given back %v", seconds, r.Limits)
		}
	}
}

func TestARestartedHubGivesBackNoOrderThatHasRunOut(t *testing.T) {
	const forced = 1<<16 - 100
	for _, c := range []struct {
		rate, seconds uint16
		age           protocol.Millis
		want          uint16
	}{{forced, 900, protocol.Hour, 0}, {forced, 900, protocol.OneMinute, limitsDischarge}, {forced, 0, protocol.Hour, limitsDischarge}, {0, 900, protocol.Hour, limitsDischarge}} {
		port := open(t, "Test", map[int]uint16{inWRte: 0, rvrtTms: 60})
		after(t, port)
		r := after(t, port, driver.Order{Serial: 1, Own: driver.Just(driver.Limits{limitsDischarge, c.rate, 100, c.seconds}), OwnAge: c.age})
		if r.Limits.Value != (driver.Limits{c.want, c.rate, 100, c.seconds}) || r.Taken != 1 {
			t.Errorf("%+v: it was given back %v", c, r.Limits)
		}
	}
}

func TestOnlyItsOwnerRenewsABatterysOrder(t *testing.T) {
	b := open(t, "Test", map[int]uint16{storCtlMod: limitsCharge, inWRte: 0, rvrtTms: 60}).(*battery)
	left, held := after(t, b), after(t, b, driver.Order{Serial: 1, Range: driver.Range{Most: driver.Just[protocol.Watts](0)}})
	b.set(t, map[uint16]uint16{storCtlMod: limitsDischarge, outWRte: 1<<16 - 100, rvrtTms: 900})
	if got := []bool{left.Renewed, held.Renewed, after(t, b).Renewed, after(t, b).Renewed}; !slices.Equal(got, []bool{false, false, true, false}) {
		t.Errorf("its readings show the renewals %v", got)
	}
}
