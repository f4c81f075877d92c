package compile

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A tank is held for a cut and a later one. The first is cancelled, and the second does not need it.
func TestAPlanThatEndsBeforeALaterCutBringsItsSlotForward(t *testing.T) {
	const now, turn = protocol.Minute(30_000_000), protocol.Watts(4500)
	old := &protocol.Plan{
		Version: 1, Events: []protocol.EventID{1, 2}, AdoptBy: now - 30, CutEnd: now + 390, Restart: now + 400,
		Caps: protocol.Schedule{}.Then(now-30, 0).Then(now+400, turn).Then(now+460, protocol.Free),
	}
	l := &ledger.Ledger{Accounts: make([]ledger.Account, 1)}
	a := &l.Accounts[0]
	a.Nameplate.Kind, a.Nameplate.Rated, a.Plans, a.Issued, a.Held = grid.WaterHeater, turn, []*protocol.Plan{old}, 1, 1
	none := slices.Repeat([]protocol.Watts{0}, 96)
	l.Headroom = ledger.Headroom{From: now, Limit: 100_000, Other: none, Reserve: none}
	wish := Wish{Plan: &protocol.Plan{Events: []protocol.EventID{2}, CutEnd: old.CutEnd, Caps: protocol.Schedule{}.Then(now+3, turn).Then(now+33, protocol.Free)}}
	grants, _ := NextWave(new(ledger.Draft), l, new(ledger.Booking), []Wish{wish}, now)
	if len(grants) != 1 || grants[0].Plan.End() != now+33 {
		t.Errorf("it is granted %+v", grants)
	}
}

func TestABatteryWhoseCapsEndBeforeItsDischargeRestartsAsTheyEnd(t *testing.T) {
	const now = protocol.Minute(30_000_000)
	held := func(until protocol.Minute) *protocol.Plan {
		return &protocol.Plan{
			Events: []protocol.EventID{1}, CutEnd: now + 60, Caps: protocol.Schedule{}.Then(now+3, 0).Then(until, protocol.Free),
			Discharge: protocol.Schedule{}.Then(now+3, 500).Then(now+90, protocol.Free),
		}
	}
	old := held(now + 90)
	old.Version, old.AdoptBy, old.Restart = 1, now, now+90
	l := &ledger.Ledger{Accounts: make([]ledger.Account, 1)}
	a := &l.Accounts[0]
	a.Nameplate.Kind, a.Nameplate.Rated, a.Plans, a.Issued, a.Held = grid.Battery, 5000, []*protocol.Plan{old}, 1, 1
	none := slices.Repeat([]protocol.Watts{0}, 96)
	l.Headroom = ledger.Headroom{From: now, Limit: 100_000, Other: none, Reserve: none}
	grants, _ := NextWave(new(ledger.Draft), l, new(ledger.Booking), []Wish{{Plan: held(now + 80)}}, now)
	if len(grants) != 1 || grants[0].Plan.Caps.End() != now+80 || grants[0].Plan.Restart != now+80 {
		t.Fatalf("it is granted %+v", grants)
	}
}
