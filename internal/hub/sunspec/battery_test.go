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

	"northmere.example/rebound/internal/hub/driver"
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
	var all Inverters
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
		b := open(t, "Test", c.before).(*battery)
		hold := driver.Order{Serial: 1, Range: driver.Range{Most: driver.Just[protocol.Watts](0)}, Own: after(t, b).Limits}
		after(t, b, hold)
		err := b.Write(t.Context(), hold) // the change comes just after a renewal
		for point, value := range c.change {
			err = errors.Join(err, b.find(storageModel).write(b.client, uint16(point), value))
		}
		own := cmp.Or(after(t, b).Own, hold.Own)
		b.claim = claim{} // the hub restarts
		if r := after(t, b, driver.Order{Serial: 2, Own: own}); err != nil || r.Limits.Value != c.want {
			t.Errorf("%s: it was given back %v, %v", name, r.Limits.Value, err)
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
