package ledger_test

import (
	"testing"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const secondEnd = cutEnd + 290

// twoCuts is a plan with a ten-minute turn at each of two slots, the second after a later cut.
func (s *street) twoCuts(first, second protocol.Minute) ledger.Grant {
	g := s.plan(0, first, 10)
	g.Plan.Earlier = []protocol.Episode{{CutEnd: cutEnd, Restart: first, End: cutEnd + 150}}
	g.Plan.CutEnd, g.Plan.Restart = secondEnd, second
	g.Plan.Caps = ledger.Map(g.Plan.Caps, second, second+10, func(protocol.Watts) protocol.Watts { return pump })
	g.Plan.AdoptBy = s.Accounts[0].AdoptBy(g.Plan, s.now)
	return g
}

func TestEarliestThroughLatestAppliesWithinAnEpisode(t *testing.T) {
	s := newStreet(pump)
	expect := func(want map[protocol.Minute]protocol.Watts) {
		t.Helper()
		for m, watts := range want {
			if got := s.granted(m); got != watts {
				t.Errorf("%d minutes after the first cut: %d W granted, want %d", m-cutEnd, got, watts)
			}
		}
	}
	s.mustBook(t, s.plan(0, cutEnd, 10))
	s.Accounts[0].Acknowledge(1, 0, s.now)
	s.mustBook(t, s.twoCuts(cutEnd, secondEnd))
	expect(map[protocol.Minute]protocol.Watts{cutEnd: pump, cutEnd + 20: 0, secondEnd - 1: 0, secondEnd: pump})
	s.mustBook(t, s.twoCuts(cutEnd+40, secondEnd+40))
	expect(map[protocol.Minute]protocol.Watts{cutEnd + 20: pump, cutEnd + 50: 0, secondEnd - 1: 0, secondEnd + 20: pump, secondEnd + 50: 0})
}

func TestAnEpisodeCannotEscapeTheRuleByAnothersSlot(t *testing.T) {
	s := newStreet(pump)
	s.mustBook(t, s.plan(0, cutEnd, 10))
	early := s.twoCuts(cutEnd, secondEnd)
	if early.Plan.Restart = cutEnd; s.book(early) == nil {
		t.Error("the second episode was allowed the first one's slot")
	}
	late := s.twoCuts(cutEnd+40, secondEnd)
	s.mustBook(t, late)
	s.Accounts[0].Acknowledge(2, 0, s.now)
	sooner := s.twoCuts(cutEnd, secondEnd)
	sooner.Plan.Earlier[0].Restart = cutEnd + 40
	if s.mustBook(t, sooner); s.granted(cutEnd+20) != pump {
		t.Error("a turn before the slot that its episode names was not charged as the slot")
	}
}
