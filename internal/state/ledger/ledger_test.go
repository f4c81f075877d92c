package ledger_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const (
	now      protocol.Minute = 30_000_000
	cutStart                 = now + 10
	cutEnd                   = now + 130
	pump     protocol.Watts  = 3000
)

// street is a transformer with twenty heat pumps. Unless a test gives them nameplates, they owe nothing and only their turns count.
type street struct {
	ledger.Ledger
	other     protocol.Watts
	keeper    ledger.Bookkeeper
	available protocol.Watts
	normal    protocol.Watts
	now       protocol.Minute
}

func newStreet(available protocol.Watts) *street {
	s := &street{available: available, now: now}
	for slot := range grid.Slot(20) {
		s.Accounts = append(s.Accounts, ledger.Account{Slot: slot})
	}
	return s
}

// plan holds a heat pump off until its slot, gives it one turn, and ends six hours after the cut.
func (s *street) plan(account int, slot, turn protocol.Minute) ledger.Grant {
	p := &protocol.Plan{Version: s.Accounts[account].Issued + 1, CutEnd: cutEnd, Restart: slot}
	p.Caps = p.Caps.Then(cutStart, 0).Then(slot, pump).Then(slot+turn, 0).Then(cutEnd+360, protocol.Free)
	p.AdoptBy = s.Accounts[account].AdoptBy(p, s.now)
	return ledger.Grant{Account: account, Plan: p}
}

func (s *street) booking(grants ...ledger.Grant) *ledger.Booking {
	headroom := ledger.Headroom{Limit: s.available + s.other, From: now, Other: slices.Repeat([]protocol.Watts{s.other}, 40), Reserve: make([]protocol.Watts, 40)}
	return &ledger.Booking{Headroom: headroom, Normal: slices.Repeat([]protocol.Watts{s.normal}, len(s.Accounts)), Grants: grants}
}

func (s *street) book(grants ...ledger.Grant) error {
	_, err := s.keeper.Book(&s.Ledger, s.booking(grants...), s.now, false)
	return err
}

func (s *street) mustBook(t testing.TB, grants ...ledger.Grant) {
	t.Helper()
	if err := s.book(grants...); err != nil {
		t.Fatal(err)
	}
}

func (s *street) mustRefuse(t *testing.T, at protocol.Minute, grants ...ledger.Grant) {
	t.Helper()
	if full, ok := errors.AsType[*ledger.OverbookedError](s.book(grants...)); !ok || full.Minute != at {
		t.Fatalf("got %v, want a refusal at minute %d", full, at)
	}
}

func (s *street) draft() *ledger.Draft {
	d := new(ledger.Draft)
	d.Open(&s.Ledger, s.Headroom, nil, s.now, now+600)
	return d
}

func (s *street) granted(m protocol.Minute) protocol.Watts { return s.draft().Granted[m-s.now] }

func (s *street) all(slot func(i int) protocol.Minute) (grants []ledger.Grant) {
	for i := range s.Accounts {
		grants = append(grants, s.plan(i, slot(i), 60))
	}
	return grants
}

func inTwoTurns(i int) protocol.Minute { return cutEnd + protocol.Minute(i/10*60) }

func TestGrantedRestartLoadNeverExceedsHeadroom(t *testing.T) {
	s := newStreet(30_000)
	s.mustRefuse(t, cutEnd, s.all(func(int) protocol.Minute { return cutEnd })...)
	// One restart a minute is no better, since a restart lasts.
	s.mustRefuse(t, cutEnd+10, s.all(func(i int) protocol.Minute { return cutEnd + protocol.Minute(i) })...)
	s.mustBook(t, s.all(inTwoTurns)...)
	if peak := slices.Max(s.draft().Granted); peak != 30_000 {
		t.Errorf("peak is %d W, want the headroom used to the watt", peak)
	}
}

func TestUnreachableDeviceIsChargedFromEarliestSlotThroughLatest(t *testing.T) {
	s := newStreet(pump)
	s.mustBook(t, s.plan(0, cutEnd, 10))
	s.Accounts[0].Acknowledge(1, 0, s.now)
	s.mustBook(t, s.plan(0, cutEnd+100, 10))
	for m, want := range map[protocol.Minute]protocol.Watts{cutEnd - 1: 0, cutEnd: pump, cutEnd + 50: pump, cutEnd + 109: pump, cutEnd + 110: 0} {
		if got := s.granted(m); got != want {
			t.Errorf("%d minutes after the cut: %d W granted, want %d", m-cutEnd, got, want)
		}
	}
	s.mustRefuse(t, cutEnd+50, s.plan(1, cutEnd+50, 10))
	s.Accounts[0].Acknowledge(2, 0, s.now)
	s.mustBook(t, s.plan(1, cutEnd+50, 10))
}

func TestSilenceFreesNothing(t *testing.T) {
	s := newStreet(pump)
	s.mustBook(t, s.plan(0, cutEnd, 60))
	s.now = cutEnd - 1 // long past its adopt-by time
	s.Accounts[0].Expire(s.now)
	if s.granted(cutEnd) != pump {
		t.Fatal("a plan that was never answered is no longer charged")
	}
	s.Accounts[0].Acknowledge(0, 1, s.now)
	if s.granted(cutEnd) != 0 {
		t.Fatal("a declined plan is still charged")
	}
}

func TestHalfDeliveredEventStaysUnderTheLimit(t *testing.T) {
	s := newStreet(30_000)
	s.normal = 1000
	// Should the second ten never get their plans, they draw 10 kW while the first ten draw 30.
	s.mustRefuse(t, cutEnd, s.all(inTwoTurns)...)
	var waiting []ledger.Grant
	for i := 10; i < 20; i++ {
		waiting = append(waiting, s.plan(i, cutEnd+60, 60))
	}
	s.available = 40_000
	s.mustBook(t, waiting...)
	for i := 10; i < 20; i++ {
		s.Accounts[i].Acknowledge(1, 0, s.now)
	}
	s.available = 30_000
	s.mustBook(t, s.all(inTwoTurns)[:10]...)
}

func TestLoweringIsAcceptedWhenHeadroomHasFallen(t *testing.T) {
	s := newStreet(30_000)
	s.mustBook(t, s.all(inTwoTurns)...)
	for i := range s.Accounts {
		s.Accounts[i].Acknowledge(1, 0, s.now)
	}
	s.available = 20_000
	shorter := s.plan(0, cutEnd, 10)
	if s.Accounts[0].Raises(shorter.Plan, now) {
		t.Error("a shorter turn in the same slot counts as a rise")
	}
	committed, err := s.keeper.Book(&s.Ledger, s.booking(shorter), now, false)
	if err != nil || committed.At(cutEnd+30) != 30_000 || s.draft().AtRisk(cutEnd+30) != 10_000 {
		t.Fatalf("error %v, committed %d W, at risk %d W", err, committed.At(cutEnd+30), s.draft().AtRisk(cutEnd+30))
	}
	s.mustRefuse(t, cutEnd+60, s.plan(1, cutEnd, 61))
	s.Accounts[0].Acknowledge(2, 0, s.now)
	if committed, _ = s.keeper.Book(&s.Ledger, s.booking(), now, false); committed.At(cutEnd+30) != 27_000 {
		t.Errorf("committed %d W after the acknowledgement, want 27000", committed.At(cutEnd+30))
	}
}

func TestMalformedBookingsAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*street, *ledger.Booking){
		"adopt-by after the first difference": func(_ *street, b *ledger.Booking) { b.Grants[0].Plan.AdoptBy++ },
		"adopt-by passed":                     func(_ *street, b *ledger.Booking) { b.Grants[0].Plan.AdoptBy = now },
		"version reused":                      func(s *street, _ *ledger.Booking) { s.Accounts[0].Issued = 1 },
		"two plans for one device":            func(_ *street, b *ledger.Booking) { b.Grants = append(b.Grants, b.Grants[0]) },
		"unknown account":                     func(_ *street, b *ledger.Booking) { b.Grants[0].Account = 20 },
		"departed device":                     func(s *street, _ *ledger.Booking) { s.Accounts[0].Departed = true },
		"turn before its slot":                func(_ *street, b *ledger.Booking) { b.Grants[0].Plan.Restart++ },
		"slot before its first turn":          func(_ *street, b *ledger.Booking) { b.Grants[0].Plan.Restart-- },
		"no slot":                             func(_ *street, b *ledger.Booking) { b.Grants[0].Plan.Restart = 0 },
		"cap that would overflow":             func(_ *street, b *ledger.Booking) { b.Grants[0].Plan.Caps[1].Watts = math.MaxInt32 },
		"negative reserve":                    func(_ *street, b *ledger.Booking) { b.Headroom.Reserve[0] = -1 },
		"negative normal draw":                func(_ *street, b *ledger.Booking) { b.Normal[3] = -1 },
		"turn beyond the forecast":            func(_ *street, b *ledger.Booking) { b.Headroom.Other, b.Headroom.Reserve = nil, nil },
		"built on a reserved plan": func(s *street, b *ledger.Booking) {
			s.Accounts[0].Add(s.plan(0, cutEnd, 60).Plan, now, true)
			b.Grants[0].Plan.Version++
		},
	} {
		s := newStreet(30_000)
		b := s.booking(s.plan(0, cutEnd, 60))
		spoil(s, b)
		if _, err := s.keeper.Book(&s.Ledger, b, now, false); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestIncredibleReportsFreeNothing(t *testing.T) {
	s := newStreet(30_000)
	a := &s.Accounts[0]
	s.mustBook(t, s.plan(0, cutEnd, 60))
	a.Acknowledge(1, 0, s.now)
	a.Add(s.plan(0, cutEnd, 50).Plan, now, true)
	a.Abort()
	s.mustBook(t, s.plan(0, cutEnd, 40))
	a.Add(s.plan(0, cutEnd, 30).Plan, now, true)
	for name, report := range map[string]answer{
		"aborted": {held: 2}, "reserved": {held: 4}, "never issued": {held: math.MaxUint64},
		"declined while reserved": {held: 1, declined: 4}, "behind its own acknowledgement": {declined: 3},
	} {
		if a.Acknowledge(report.held, report.declined, s.now) {
			t.Errorf("believed a report of a plan that was %s", name)
		}
	}
	if a.Newest().Version != 3 {
		t.Errorf("version %d would be served, want 3", a.Newest().Version)
	}
}

func BenchmarkBookTwentyHomes(b *testing.B) {
	s := newStreet(30_000)
	booking, empty := s.booking(s.all(inTwoTurns)...), slices.Clone(s.Accounts)
	for b.Loop() {
		copy(s.Accounts, empty)
		if _, err := s.keeper.Book(&s.Ledger, booking, now, false); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkRebookOneOfTwentyHomes(b *testing.B) {
	s := newStreet(30_000)
	s.mustBook(b, s.all(inTwoTurns)...)
	for i := range s.Accounts {
		s.Accounts[i].Acknowledge(s.Accounts[i].Issued, 0, now)
	}
	booking, booked := s.booking(s.plan(0, cutEnd, 50)), slices.Clone(s.Accounts)
	for b.Loop() {
		copy(s.Accounts, booked)
		if _, err := s.keeper.Book(&s.Ledger, booking, now, false); err != nil {
			b.Fatal(err)
		}
	}
}
