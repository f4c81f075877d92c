package ledger_test

import (
	"strings"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// timedStreet has heat pumps that normally draw 1.2 kW each, and room for so much beyond that.
func timedStreet(room protocol.Watts) *street {
	s := newStreet(20*1200 + room)
	s.normal = 1200
	for i := range s.Accounts {
		s.Accounts[i].Nameplate = ledger.Nameplate{Kind: grid.HeatPump, Rated: pump}
	}
	return s
}

// hold sets a thermostat back by 1.8 °C until a minute. Its air then needs 30 minutes.
func (s *street) hold(account int, until protocol.Minute, changes ...func(*protocol.Plan)) ledger.Grant {
	hold := protocol.Hold{From: cutStart, Until: until, Offset: 180}
	p := &protocol.Plan{Version: s.Accounts[account].Issued + 1, CutEnd: cutStart + 30, FloorBelow: 250, Hold: hold, Caps: hold.Caps(pump, until+30)}
	for _, change := range changes {
		change(p)
	}
	s.Accounts[account].FinishHold(p, s.now)
	return ledger.Grant{Account: account, Plan: p}
}

func (s *street) room(m protocol.Minute) protocol.Watts { return s.draft().Room[m-s.now] }

func TestALoweredSetpointFreesNothingAndItsEndIsARestart(t *testing.T) {
	s := timedStreet(4000)
	s.mustBook(t, s.hold(0, cutEnd, func(p *protocol.Plan) { p.Hold.Warming, p.Hold.WarmBy = 2000, cutEnd+120 }))
	s.Accounts[0].Acknowledge(1, 0, s.now)
	for m, want := range map[protocol.Minute]protocol.Watts{
		cutStart + 1: 4000, cutEnd - 6: 4000, cutEnd - 5: 2200, cutEnd + 29: 2200, cutEnd + 30: 3200, cutEnd + 119: 3200, cutEnd + 120: 4000,
	} {
		if got := s.room(m); got != want {
			t.Errorf("%d W are left %d minutes after the hold's end, want %d", got, m-cutEnd, want)
		}
	}
	if s.Accounts[0].Expires(cutEnd+119) || !s.Accounts[0].Expires(cutEnd+120) {
		t.Error("the plan should be kept for just as long as its walls are charged")
	}
}

func TestRestartsOfHoldsNeverExceedHeadroom(t *testing.T) {
	s := timedStreet(4000)
	s.mustBook(t, s.hold(0, cutEnd), s.hold(1, cutEnd))
	s.mustRefuse(t, cutEnd+25, s.hold(2, cutEnd+30))
	s.mustBook(t, s.hold(2, cutEnd+35))
}

func TestEndingAHoldSoonerIsChargedUntilTheThermostatAnswers(t *testing.T) {
	s := timedStreet(2000)
	s.mustBook(t, s.hold(0, cutEnd), s.hold(1, cutEnd+60))
	s.Accounts[0].Acknowledge(1, 0, s.now)
	s.Accounts[1].Acknowledge(1, 0, s.now)
	s.now = cutStart + 20
	s.mustRefuse(t, cutEnd-5, s.hold(1, cutStart+40)) // it might restart at any time in between
	s.mustBook(t, s.hold(0, cutStart+40))
	if s.granted(cutStart+100) != pump || s.granted(cutEnd+20) != pump {
		t.Error("a hold that may still be in the thermostat is not charged")
	}
	if s.Accounts[0].Acknowledge(2, 0, s.now); s.granted(cutStart+100) != 0 || s.granted(cutEnd+20) != 0 {
		t.Error("a hold that a reading has ruled out is still charged")
	}
}

func TestAHoldThatHasBegunCanOnlyHaveItsEndMoved(t *testing.T) {
	s := timedStreet(50_000)
	s.mustBook(t, s.hold(0, cutEnd))
	s.now = cutStart + 20
	for name, grant := range map[string]ledger.Grant{
		"a shallower hold": s.hold(0, cutEnd, func(p *protocol.Plan) { p.Hold.Offset = 50 }),
		"no hold":          {Account: 0, Plan: &protocol.Plan{Version: 2, AdoptBy: s.now + 10}},
	} {
		if s.book(grant) == nil {
			t.Errorf("%s is a rise, and was booked with no restart", name)
		}
	}
}

func TestUnsoundHoldsAreRefused(t *testing.T) {
	for want, c := range map[string]struct {
		strips protocol.Watts
		change func(*protocol.Plan)
	}{
		"until 30 minutes after":    {0, func(p *protocol.Plan) { p.Caps = p.Hold.Caps(pump, cutEnd+29) }},
		"a restart of 3000 W":       {0, func(p *protocol.Plan) { p.Caps = p.Hold.Caps(pump-1, cutEnd+60) }},
		"a restart of 10500 W":      {7500, func(p *protocol.Plan) { p.Hold.Offset = 91 }},
		"1.8 °C could take":         {0, func(p *protocol.Plan) { p.FloorBelow = 229 }},
		"0.9 °C could take":         {7500, func(p *protocol.Plan) { p.Hold.Offset, p.FloorBelow = 90, 239 }},
		"cannot go with protection": {0, func(p *protocol.Plan) { p.CutEnd = 0 }},
		"caps that are zero until":  {0, func(p *protocol.Plan) { p.Hold.Until -= 10 }},
	} {
		s := timedStreet(50_000)
		s.Accounts[0].Nameplate.Strips = c.strips
		if err := s.book(s.hold(0, cutEnd, c.change)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
