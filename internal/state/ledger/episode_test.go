package ledger_test

import (
	"math/rand/v2"
	"testing"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/verify/judge"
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

// A replan for a second cut may let a home out of the first early. It then restarts as its plan ends, whatever slot that names.
func TestAPlanThatEndsInAnEarlierEpisodeRestartsAsItEnds(t *testing.T) {
	s := newStreet(pump)
	s.mustBook(t, s.plan(0, cutEnd, 10))
	s.Accounts[0].Acknowledge(1, 0, s.now)
	const end = cutEnd - 60
	short := s.twoCuts(cutEnd, secondEnd)
	short.Plan.Caps, short.Plan.Restart = protocol.Schedule{}.Then(cutStart, 0).Then(end, protocol.Free), end
	short.Plan.AdoptBy = end
	s.mustBook(t, short)
	neighbour := s.plan(1, cutEnd+20, 10)
	neighbour.Plan.Caps = ledger.Map(neighbour.Plan.Caps, end+20, end+30, func(protocol.Watts) protocol.Watts { return pump })
	s.mustRefuse(t, end+20, neighbour)
}

// randomPlan serves some of three cuts, and may end at any time. Its slots are any that are valid.
func randomPlan(random *rand.Rand, version protocol.Version) *protocol.Plan {
	within := func(n protocol.Minute) protocol.Minute { return protocol.Minute(random.IntN(int(n))) }
	p, end := &protocol.Plan{Version: version, Events: []protocol.EventID{1}, AdoptBy: cutStart}, cutStart+1+within(900)
	for m := cutStart; m < end; m += 1 + within(200) {
		p.Caps = p.Caps.Then(m, protocol.Watts(random.IntN(3))*pump)
	}
	p.Caps = p.Caps.Then(end, protocol.Free)
	for cut, served := protocol.Minute(0), 1+random.IntN(7); cut < 3; cut++ {
		if served>>cut&1 == 0 {
			continue
		}
		if p.CutEnd != 0 {
			p.Earlier = append(p.Earlier, protocol.Episode{CutEnd: p.CutEnd, Restart: p.CutEnd + within(100), End: p.CutEnd + 100 + within(100)})
		}
		p.CutEnd = cutEnd + 300*cut + within(50)
	}
	if random.IntN(10) == 0 {
		p.CutEnd = cutEnd // with earlier episodes that a planner would have dropped
	}
	p.Restart = min(ledger.FirstTurn(p, p.CutEnd), end)
	return p
}

// A device's own answers rule plans out before the ledger hears them, and a reserved plan may never be sent. So the charge must cover any part of the set.
func TestTheChargeCoversWhatTheJudgeCountsForAnyOfThePlans(t *testing.T) {
	for seed := range uint64(2000) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newStreet(0)
		var sent []judge.Entry
		for version := range protocol.Version(2 + random.IntN(3)) {
			p := randomPlan(random, version+1)
			if err := p.Validate(); err != nil {
				t.Fatal(err)
			}
			if s.Accounts[0].Add(p, now, false); random.IntN(4) > 0 {
				sent = append(sent, judge.Entry{At: now.Start(), Kind: judge.Sent, Device: "d", Plan: p})
			}
		}
		j := judge.NewJudge(nil)
		j.Add(judge.Entry{At: now.Start(), Kind: judge.Headroom, Schedule: s.keeper.Standing(&s.Ledger, now)})
		for _, e := range sent {
			j.Add(e)
		}
		if tally, _ := j.Finish(); len(tally.Findings) > 0 {
			t.Fatalf("seed %d: %s", seed, tally.Findings[0])
		}
	}
}
