package ledger_test

import (
	"errors"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// newPair has two heat pumps and room for one. By their plans and by their pickups, they take alternate spells of 20 minutes.
func newPair(t *testing.T) *street {
	s := newStreet(pump + pump/2)
	s.Accounts = s.Accounts[:2]
	for i := range s.Accounts {
		s.Accounts[i].Nameplate = ledger.Nameplate{Rated: pump, Kind: grid.HeatPump}
	}
	s.adopt(t, s.alternating(0, now+40, 0), s.alternating(1, now+20, 0))
	return s
}

// alternating gives a heat pump 19 minutes in every 40, in step with a minute.
func (s *street) alternating(account int, from, takesOver protocol.Minute) ledger.Grant {
	a, own := &s.Accounts[account], 20*protocol.Minute(account)
	p := &protocol.Plan{Version: a.Issued + 1, AdoptBy: s.now + 1}
	p.Pickup = &protocol.Pickup{Turns: protocol.Fallback{Wait: own, On: 19, Period: 40, Until: 480}, Standby: now + 2000, TakesOver: takesOver, Cut: min(s.now, now+10)}
	if old := a.Newest(); old != nil {
		p.Caps = old.Caps
	}
	p.Caps = ledger.Rewrite(p.Caps, s.now+3, now+800+20*own, func(m protocol.Minute, _ protocol.Watts) protocol.Watts {
		if m < now+400 && (m-from+400)%40 < 19 {
			return pump
		}
		return 0
	})
	return ledger.Grant{Account: account, Plan: p}
}

func (s *street) adopt(t *testing.T, grants ...ledger.Grant) {
	t.Helper()
	s.mustBook(t, grants...)
	for _, g := range grants {
		s.Accounts[g.Account].Acknowledge(g.Plan.Version, 0, s.now)
	}
}

// cutPower brings it back so that each pickup falls in the other's turns.
func (s *street) cutPower() (back protocol.Minute) {
	back, s.now = now+100, now+105
	for i := range s.Accounts {
		s.Accounts[i].PickUp(ledger.Pickup{Lost: now + 10, Back: back, Told: back, Turns: s.Accounts[i].Newest().Pickup.Turns}, s.now)
	}
	return back
}

func (s *street) fits(t *testing.T, g ledger.Grant) bool {
	t.Helper()
	var draft ledger.Draft
	b := s.booking(g)
	draft.Open(&s.Ledger, b.Headroom, b.Normal, s.now, s.now+ledger.Reach)
	_, fits := draft.Try(g.Account, g.Plan)
	err := s.book(g)
	if _, full := errors.AsType[*ledger.OverbookedError](err); fits != (err == nil) || !fits && !full {
		t.Fatalf("the draft says %t, and the ledger %v", fits, err)
	}
	return fits
}

func TestAPickupIsChargedUntilItsTakeOverIsAcknowledged(t *testing.T) {
	s := newPair(t)
	s.other = pump // so that the limit itself is not in the way
	back := s.cutPower()
	if s.fits(t, s.alternating(0, now+40, s.now+3)) {
		t.Fatal("one went back to its old turns, in its neighbour's pickup")
	}
	s.adopt(t, s.alternating(0, back, s.now+3))
	neighbours := s.alternating(1, back+20, s.now+3)
	neighbours.Plan.Caps = ledger.Map(neighbours.Plan.Caps, s.now+3, ledger.Never, func(w protocol.Watts) protocol.Watts { return min(w, 0) })
	if s.mustBook(t, neighbours); s.fits(t, s.alternating(0, back+20, s.now+3)) {
		t.Fatal("one took the turns of a neighbour that had not answered")
	}
	if s.Accounts[1].Acknowledge(neighbours.Plan.Version, 0, s.now); !s.fits(t, s.alternating(0, back+20, s.now+3)) {
		t.Fatal("the answer freed nothing")
	}
}

func TestAPlanFromBeforeAPowerCutDoesNotEndItsPickup(t *testing.T) {
	s := newPair(t)
	s.adopt(t, s.alternating(0, now+40, now+3))
	owed := s.Accounts[0].Owes(now + 105)
	if back, a := s.cutPower(), &s.Accounts[0]; a.PickupEnd() <= back+480 || a.Owes(s.now) < owed+a.Needs(90) {
		t.Errorf("its pickup ends after %d minutes, and its debt went from %d to %d", a.PickupEnd()-back, owed, a.Owes(s.now))
	}
}

func TestPickupsMustFitBesideThoseThatNeighboursMayHold(t *testing.T) {
	s := newPair(t)
	g := s.alternating(0, now+40, 0)
	g.Plan.Pickup.Turns.Wait = 5
	s.mustRefuse(t, 20, g)
	g.Plan.Pickup.Turns.On = 15
	s.mustBook(t, g)
}

func TestATakeOverCannotTakePlansPastTheLimit(t *testing.T) {
	s := newPair(t)
	back := s.cutPower()
	// Its pickup's turns are charged already, but they fall in its neighbour's caps.
	err := s.book(s.alternating(0, back, s.now+3))
	if full, refused := errors.AsType[*ledger.OverbookedError](err); !refused || full.Load != 2*pump || full.Room != s.available {
		t.Errorf("the ledger says %v", err)
	}
}

func TestAPresumedPickupGivesNoPlanAnyRoom(t *testing.T) {
	s := newPair(t)
	s.other = pump
	back := s.cutPower()
	presumed := *s.Accounts[0].Pickup
	presumed.Told, presumed.FullDebt = 0, true
	if s.Accounts[0].Pickup = &presumed; s.fits(t, s.alternating(0, back, 0)) {
		t.Error("a plan that does not take over got turns where the pickup's were charged, in its neighbour's caps")
	}
}
