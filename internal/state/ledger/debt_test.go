package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const coldEnd = cutStart + 180

// coldStreet is twenty heat pumps that usually draw 1.2 kW, beside 16 kW of other load. Freed together they make it 76 kW.
type coldStreet struct {
	*street
	other protocol.Watts
}

func newColdStreet(limit protocol.Watts) *coldStreet {
	s := &coldStreet{street: newStreet(limit), other: 16_000}
	s.normal = 1200
	for i := range s.Accounts {
		s.Accounts[i].Nameplate = ledger.Nameplate{Rated: pump}
	}
	return s
}

func (s *coldStreet) forecast(grants ...ledger.Grant) *ledger.Booking {
	b := s.booking(grants...)
	b.Headroom.Other, b.Headroom.Reserve = slices.Repeat([]protocol.Watts{s.other}, 96), make([]protocol.Watts, 96)
	return b
}

func (s *coldStreet) grant(account int, caps protocol.Schedule) ledger.Grant {
	a := &s.Accounts[account]
	p := &protocol.Plan{Version: a.Issued + 1, CutEnd: coldEnd, Caps: caps}
	p.Restart, p.AdoptBy = a.EarliestSlot(p, s.now), min(a.AdoptBy(p, s.now), s.now+5)
	return ledger.Grant{Account: account, Plan: p}
}

// offer books a plan for each home, and has them acknowledged. It returns the bound that refused them, or zero.
func (s *coldStreet) offer(t *testing.T, caps func(i int) protocol.Schedule) ledger.Bound {
	t.Helper()
	var grants []ledger.Grant
	for i := range s.Accounts {
		grants = append(grants, s.grant(i, caps(i)))
	}
	_, err := s.keeper.Book(&s.Ledger, s.forecast(grants...), s.now, false)
	if full, ok := errors.AsType[*ledger.OverbookedError](err); ok {
		return full.Bound
	} else if err != nil {
		t.Fatal(err)
	}
	for i := range s.Accounts {
		s.Accounts[i].Acknowledge(s.Accounts[i].Issued, 0, s.now)
	}
	return 0
}

func heldOff(from, until protocol.Minute) protocol.Schedule {
	return protocol.Schedule{}.Then(from, 0).Then(until, protocol.Free)
}

func together(int) protocol.Schedule { return heldOff(cutStart, coldEnd) }

// inFours frees four homes at a time, as the last four have caught up.
func inFours(i int) protocol.Schedule {
	return heldOff(cutStart, coldEnd+[]protocol.Minute{0, 150, 390, 750, 1110}[i/4])
}

func TestColdHomesAreNotFreedTogether(t *testing.T) {
	for name, caps := range map[string]func(int) protocol.Schedule{
		"in one minute":  together,
		"one a minute":   func(i int) protocol.Schedule { return heldOff(cutStart, coldEnd+protocol.Minute(i)) },
		"over an hour":   func(i int) protocol.Schedule { return heldOff(cutStart, coldEnd+protocol.Minute(3*i)) },
		"after a minute": func(int) protocol.Schedule { return heldOff(cutStart, cutStart+1) },
		"in a gap": func(i int) protocol.Schedule {
			return append(together(i), heldOff(coldEnd+20, inFours(i).End()+30)...)
		},
	} {
		if newColdStreet(50_000).offer(t, caps) != ledger.Total {
			t.Errorf("%s: not refused for the total", name)
		}
	}
	if bound := newColdStreet(50_000).offer(t, inFours); bound != 0 {
		t.Errorf("four at a time broke bound %d", bound)
	}
}

func TestNoForecastMakesRoomForColdHomes(t *testing.T) {
	for _, other := range []protocol.Watts{-100_000, -20_000, 0, 16_000, 1_000_000} {
		for _, normal := range []protocol.Watts{0, 1200, pump, 100_000} {
			s := newColdStreet(50_000)
			if s.other, s.normal = other, normal; s.offer(t, together) == 0 {
				t.Errorf("60 kW fits on 50, with %d W of other load and a normal draw of %d W", other, normal)
			}
		}
	}
}

func TestNegativeForecastMakesNoRoom(t *testing.T) {
	s := newColdStreet(50_000)
	s.other, s.normal = -20_000, 0
	// Sixteen turns are 48 kW, and the other four homes may have no plan.
	var grants []ledger.Grant
	for i := range 16 {
		grants = append(grants, s.plan(i, cutEnd, 360))
	}
	if _, err := s.keeper.Book(&s.Ledger, s.forecast(grants...), now, false); err == nil {
		t.Error("48 kW of turns and four homes at their least normal draw fit on 50")
	}
	if _, err := s.keeper.Book(&s.Ledger, s.forecast(grants[:15]...), now, false); err != nil {
		t.Error(err)
	}
}

func TestReplacedPlansLeaveTheirDebt(t *testing.T) {
	s := newColdStreet(50_000)
	s.offer(t, inFours)
	s.now = coldEnd - 10
	s.offer(t, func(i int) protocol.Schedule { return heldOff(s.now, inFours(i).End()) })
	if s.now++; s.Accounts[0].Owes(s.now) != 45*1950+171*1050 {
		t.Errorf("after 171 minutes off it owes %d watt-minutes", s.Accounts[0].Owes(s.now))
	}
	if s.offer(t, func(i int) protocol.Schedule { return heldOff(s.now, coldEnd+protocol.Minute(i/4*20)) }) == 0 {
		t.Error("plans that no longer show the cut freed four cold homes every 20 minutes")
	}
}

func TestTakingTurnsAwayCannotFreeColdHomesTogether(t *testing.T) {
	s := newColdStreet(50_000)
	ends := func(i int) protocol.Minute { return coldEnd + protocol.Minute(i/4*45) }
	if bound := s.offer(t, func(i int) protocol.Schedule {
		return protocol.Schedule{}.Then(cutStart, s.normal).Then(ends(i), protocol.Free)
	}); bound != 0 {
		t.Fatalf("warm homes broke bound %d", bound)
	}
	if s.offer(t, func(i int) protocol.Schedule { return heldOff(cutStart, ends(i)) }) == 0 {
		t.Error("accepted")
	}
}

func TestReleaseIsChargedUntilTheHomeHasCaughtUp(t *testing.T) {
	s := newColdStreet(50_000)
	s.offer(t, inFours)
	a := &s.Accounts[19]
	a.Add(&protocol.Plan{Version: 2, AdoptBy: a.End()}, cutStart+60, false)
	s.now = cutStart + 130 // it has heard only now
	a.Acknowledge(2, 0, s.now)
	// 130 minutes at 1,050 W are repaid in 70 at 1,950 W, and it then runs to the top of its swing.
	if spans := s.draft().AppendCharge(nil, 19); spans[0].CatchUp != pump || spans[0].Until != s.now+70+ledger.RunningOn || spans[1].CatchUp != 0 {
		t.Errorf("%+v", spans)
	}
}

// However far a transformer is derated, its homes can be let go, as long as plans can reach.
func TestHomesBehindAnOverloadedTransformerAreLetGoAFewAtATime(t *testing.T) {
	for _, limit := range []protocol.Watts{39_000, 30_000, 20_000} {
		s := newColdStreet(limit)
		booking := s.forecast()
		var draft ledger.Draft
		draft.Open(&s.Ledger, booking.Headroom, booking.Normal, now, now+protocol.Horizon+ledger.LongestCatchUp)
		first := 0
		for i := range s.Accounts {
			g := s.grant(i, together(i))
			if !draft.Fit(i, g.Plan, nil, cutStart) {
				t.Fatalf("limit %d W: home %d is stranded", limit, i)
			}
			if booking.Grants = append(booking.Grants, g); g.Plan.Caps.At(coldEnd) == protocol.Free {
				first++
			}
		}
		if _, err := s.keeper.Book(&s.Ledger, booking, now, false); err != nil || first < 3 || first > 8 {
			t.Errorf("limit %d W: %d homes leave at once; %v", limit, first, err)
		}
	}
}

func TestBookingWithNoForecastRestsOnTheCommittedOne(t *testing.T) {
	s := newColdStreet(50_000)
	s.offer(t, inFours)
	var sooner ledger.Booking
	for i := range 13 {
		sooner.Grants = append(sooner.Grants, s.grant(i, together(i)))
	}
	if _, err := s.keeper.Book(&s.Ledger, &sooner, now, false); err == nil {
		t.Error("39 kW fit beside 16 kW of other load, on 50")
	}
	sooner.Grants = sooner.Grants[:6]
	if _, err := s.keeper.Book(&s.Ledger, &sooner, now, false); err != nil || s.Headroom.Limit != 50_000 {
		t.Errorf("%v, and the committed limit is %d W", err, s.Headroom.Limit)
	}
}

func TestAnAnswerTakenOnAClockThatIsBehindForgivesNoDebt(t *testing.T) {
	owes := func(behind protocol.Minute) ledger.WattMinutes {
		a := ledger.Account{Nameplate: ledger.Nameplate{Rated: pump}, Normal: 1200}
		for i, now := range []protocol.Minute{cutStart, cutStart + 60} {
			version := protocol.Version(i + 1)
			a.Add(&protocol.Plan{Version: version, Caps: protocol.Schedule{}.Then(now, 0).Then(coldEnd, protocol.Free)}, now, false)
			a.Acknowledge(version, 0, now-protocol.Minute(i)*behind)
		}
		return a.Owes(cutStart + 120)
	}
	if got, want := owes(600), owes(0); got != want || want == 0 {
		t.Errorf("it owes %d, and %d on a right clock", got, want)
	}
}
