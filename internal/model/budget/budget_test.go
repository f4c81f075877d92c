package budget

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/protocol"
)

const noon protocol.Minute = 30_000_000

func flat(watts protocol.Watts) Profile { return Profile{Watts: []protocol.Watts{watts}} }

func section(n int) Section { return Section{fmt.Sprint("f", n), grid.Shard(n + 1)} }

// sharing is a budget of 1,000 W whose sections hear of every change at once.
type sharing struct {
	Budget
	version uint64
}

func newSharing(sections int) *sharing {
	s := &sharing{Budget: Budget{Key: Key{Order: 1}, Limit: protection.Steps{{From: noon, Watts: 1000}}}, version: 1}
	for n := range sections {
		s.Shares = append(s.Shares, NewShare(section(n), 50, 1))
	}
	return s
}

// settle polls until nothing moves, and returns the next quarter's shares. A nil need is that of a section which does not answer.
func (s *sharing) settle(t *testing.T, given ...*Need) (shares string) {
	for polls := 0; ; polls++ {
		needs := map[Section]*Need{}
		for n, need := range given {
			if need != nil {
				needs[section(n)], need.Version = need, s.version
			}
		}
		moves := s.Moves(needs, noon)
		if moves == nil {
			break
		}
		if s.version++; polls > 3 {
			t.Fatal("the shares never come to rest")
		}
		s.Budget = s.After(moves, noon, s.version)
	}
	for _, share := range s.Shares {
		shares += fmt.Sprint(share.Allowed.At(noon+Quarter), " ")
	}
	return shares
}

func TestSharesFollowNeeds(t *testing.T) {
	need := func(wanted, flexible protocol.Watts) *Need {
		return &Need{Wanted: flat(wanted), Flexible: flat(flexible)}
	}
	for name, c := range map[string]struct {
		first, second *Need
		want          string
	}{
		"nobody is short":             {need(300, 0), need(450, 0), "500 500 "},
		"one leaves what one needs":   {need(200, 0), need(600, 0), "250 750 "},
		"a lack goes by what can go":  {need(600, 300), need(600, 100), "450 550 "},
		"nobody can give":             {need(500, 0), need(750, 0), "400 600 "},
		"one does not answer":         {nil, need(900, 300), "500 500 "},
		"one's plans still use some":  {&Need{Wanted: flat(200), Booked: flat(400)}, need(600, 0), "250 600 "},
		"an event counts on one":      {&Need{Wanted: flat(200), Promised: grid.Spans{{From: noon, Until: noon + 60}}}, need(600, 0), "500 500 "},
		"one is under its own rating": {&Need{Wanted: flat(600), Flexible: flat(300), Rated: flat(400)}, need(600, 300), "400 600 "},
	} {
		s := newSharing(2)
		if got := s.settle(t, need(400, 100), nil); got != "500 500 " {
			t.Fatalf("it was first divided into %s", got)
		}
		if got := s.settle(t, c.first, c.second); got != c.want {
			t.Errorf("%s: the shares are %s, want %s", name, got, c.want)
		}
	}
}

// As models/budget.pml, with more sections, passing time, and moves that are applied late and twice.
func TestWhatIsBookedNeverPassesTheLimit(t *testing.T) {
	const sections, at = 3, noon + 600
	raised := 0
	for seed := range uint64(60) {
		random, s, now := rand.New(rand.NewPCG(seed, 0)), newSharing(sections), noon
		s.settle(t)
		var known [sections]sharing
		var booked [sections]protocol.Watts
		var proposed [][]Move
		needs := map[Section]*Need{}
		for n := range known {
			known[n] = *s
		}
		for range 300 {
			switch n := random.IntN(sections); random.IntN(6) {
			case 0:
				known[n], now = *s, now+protocol.Minute(random.IntN(5))
			case 1:
				booked[n] = max(booked[n], known[n].For(section(n).Shard).On(section(n).Feeder).At(at))
			case 2:
				booked[n] = protocol.Watts(random.IntN(int(booked[n]) + 1))
			case 3:
				needs[section(n)] = &Need{Wanted: flat(protocol.Watts(random.IntN(900))), Flexible: flat(100), Booked: flat(booked[n]), Version: known[n].version}
				proposed = append(proposed, s.Moves(needs, now))
			default:
				if len(proposed) > 0 {
					was := s.Shares[0].Allowed.At(at)
					s.version++
					if s.Budget = s.After(proposed[max(len(proposed)-1-random.IntN(3), 0)], now, s.version); s.Shares[0].Allowed.At(at) > was {
						raised++
					}
				}
			}
			if booked[0]+booked[1]+booked[2] > 1000 {
				t.Fatalf("seed %d: %v are booked", seed, booked)
			}
		}
	}
	if raised < 60 {
		t.Errorf("a share was raised only %d times", raised)
	}
}
