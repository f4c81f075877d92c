package ledger_test

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

func exportingStreet() *street {
	s := newStreet(50_000)
	for i := range s.Accounts {
		s.Accounts[i].Nameplate = ledger.Nameplate{Rated: 11_500, Usable: 1000, Kind: grid.Battery, Exports: i < 10}
	}
	return s
}

func (s *street) supplies(account int, watts protocol.Watts) ledger.Grant {
	g := s.plan(account, cutEnd+15*protocol.Minute(account), 10)
	g.Plan.Caps[3].From = g.Plan.Restart + 20 // so that they refill one after another
	g.Plan.Discharge = protocol.Schedule{}.Then(cutStart, watts).Then(cutEnd, protocol.Free)
	g.Plan.AdoptBy = s.Accounts[account].AdoptBy(g.Plan, s.now)
	return g
}

func TestBatteriesCannotExportPastTheLimit(t *testing.T) {
	s := exportingStreet()
	four := []ledger.Grant{s.supplies(0, 11_500), s.supplies(1, 11_500), s.supplies(2, 11_500), s.supplies(3, 50_000)}
	s.mustRefuse(t, cutStart, append(four, s.supplies(4, 4001))...)
	s.mustBook(t, append(four, s.supplies(15, 11_500))...) // the last only covers its home

	wish := s.supplies(4, 11_500)
	if !s.draft().Fit(4, wish.Plan, nil, now+3) || wish.Plan.Discharge.Peak() != 4000 {
		t.Fatalf("fitted as %v, want the 4 kW that are left", wish.Plan.Discharge)
	}
	s.mustBook(t, wish)

	// A lower discharge frees nothing until it is acknowledged.
	s.mustBook(t, s.supplies(0, 1000))
	s.mustRefuse(t, cutStart, s.supplies(5, 1000))
	s.Accounts[0].Acknowledge(2, 0, now)
	s.mustBook(t, s.supplies(5, 10_500))
}

func TestSolarPanelsTakeRoomFromExports(t *testing.T) {
	s := exportingStreet()
	b := s.booking(s.supplies(0, 11_500))
	b.Headroom.Other[4] = -40_000
	if _, err := s.keeper.Book(&s.Ledger, b, now, false); err == nil {
		t.Error("11.5 kW were booked beside 40 kW of sunshine, on 50")
	}
}
