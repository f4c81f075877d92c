package allocate

import (
	"cmp"
	"slices"
)

// entry is a bid in an auction among scopes.
type entry struct {
	*bid
	// counts has the orders whose reductions it would lower. If its unit serves none of them, it is a bystander's.
	counts    Orders
	bystander bool
	// turn is when it is decided: first those that must run, then the bystanders', and then the rest, each from the strongest down.
	turn int32
}

// scoped reports whether step k has such an auction.
func (x *Section) scoped(k int) bool { return x.Scopes != nil && x.InForce[k] != 0 }

// clearScopes decides step k, so that each scope gives its own aim and no other's. Units that serve no order in force
// have the room that they would have with no cut. It leaves each site only its bids that have won.
func (x *Section) clearScopes(k int, firm, unfit float32) {
	entries, aside := x.openScopes(k)
	room, given, feederBar := x.Recovery[k]-firm, float32(0), -1
	for i := range x.Sites {
		if s := &x.Sites[i]; s.Orders&x.InForce[k] != 0 {
			given += s.Baseline[k] - s.firm
		}
	}
	aimed := false
	for _, e := range entries {
		grade, wins := e.grade(), true
		if !aimed && !e.bystander && grade < claimGrades {
			x.takeAims(k)
			aimed = true
		}
		check := func(left float32, bar *int) {
			if grade < claimGrades && (grade < *bar || left < e.expected) {
				*bar, wins = max(*bar, grade), false
			}
		}
		if e.bystander {
			check(aside, &feederBar)
		} else {
			check(room, new(-1))
		}
		for i := range x.Scopes {
			if o := &x.Scopes[i]; !e.bystander && e.counts&o.All != 0 {
				check(o.left, &o.bar)
			}
		}
		if e.claim = -mustRun; !wins {
			continue
		}
		e.win()
		if room -= e.expected; e.bystander {
			aside -= e.expected
		}
		if e.counts != 0 {
			given -= e.expected
		}
		for i := range x.Scopes {
			if o := &x.Scopes[i]; e.counts&o.All != 0 {
				o.left -= e.expected
			}
		}
	}
	for i := range x.Sites {
		x.Sites[i].bids = slices.DeleteFunc(x.Sites[i].bids, func(b bid) bool { return b.claim < 0 })
	}
	clear(x.auction.demand[:])
	x.auction.bar = feederBar
	x.judgeCut(k, x.Feeder.Baseline[k]-x.Ceiling[k]-given)
	set := bar{from: x.Steps[k].From, grade: feederBar, unfit: unfit}
	for i := range x.Scopes {
		set.scopes = append(set.scopes, scopeBar{x.Scopes[i].All & x.InForce[k], x.Scopes[i].bar})
	}
	x.Guide.bars = append(x.Guide.bars, set)
}

// openScopes leaves each scope what it gives if every bid loses. It returns the bids in the order in which they are decided, and the bystanders' room.
func (x *Section) openScopes(k int) (entries []entry, aside float32) {
	for i := range x.Scopes {
		x.Scopes[i].left, x.Scopes[i].bar = 0, -1
	}
	entries, aside = x.auction.entries[:0], max(0, x.Recovery[k]-x.Feeder.Baseline[k])
	for i := range x.Sites {
		s := &x.Sites[i]
		covering := s.Orders & x.InForce[k]
		if covering == 0 {
			aside += s.Baseline[k] - s.firm
		} else {
			x.credit(s, k, s.firm, func(o *Scope) *float32 { return &o.left })
		}
		for u := range s.units {
			if covering != 0 && u.Orders&covering == 0 && !s.coasting {
				aside += u.gives(k)
			}
		}
		for j := range s.bids {
			serves := s.Units[s.bids[j].unit].Orders & covering
			turn := claimGrades - s.bids[j].grade()
			if serves != 0 && turn > 0 {
				turn += claimGrades
			}
			entries = append(entries, entry{&s.bids[j], cmp.Or(serves, covering), serves == 0, int32(turn)})
		}
	}
	x.auction.entries = entries
	return x.auction.inTurn(), aside
}

// inTurn returns the entries in the order in which they are decided. Equal ones keep theirs.
func (a *auction) inTurn() []entry {
	var before [2*claimGrades + 2]int32
	for _, e := range a.entries {
		before[e.turn+1]++
	}
	for turn := 1; turn < len(before); turn++ {
		before[turn] += before[turn-1]
	}
	a.sorted = slices.Grow(a.sorted[:0], len(a.entries))[:len(a.entries)]
	for _, e := range a.entries {
		a.sorted[before[e.turn]] = e
		before[e.turn]++
	}
	return a.sorted
}

// takeAims sets aside each scope's aim, in it and in those that contain it. What it cannot give is asked of no other.
// It then gives its share of wider scopes' aims on top.
func (x *Section) takeAims(k int) {
	for i := range x.Scopes {
		o := &x.Scopes[i]
		aim := min(o.aim[k], max(0, o.left))
		for j := range x.Scopes {
			if outer := &x.Scopes[j]; outer.contains(o) {
				outer.left -= aim
			}
		}
	}
	for i := range x.Scopes {
		for j, share := range x.Scopes[i].Bears {
			x.Scopes[i].left -= min(share*x.Scopes[j].aim[k], max(0, x.Scopes[i].left))
		}
	}
}
