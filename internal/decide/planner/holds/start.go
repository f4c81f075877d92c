package holds

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Cut is what is wanted of new holds.
type Cut struct {
	Start, End protocol.Minute
	// Want is the kW to be sure of in every minute.
	Want float32
	// Has is the simulated kW that earlier holds give it, and Sure the share of a simulated kW that can be counted on.
	Has, Sure func(protocol.Minute) float32
}

// candidate is a thermostat that may get a new hold.
type candidate struct {
	*response
	site *Site
	// Its hold is from slot start until end. Start is none if it has no hold, and end if that has no place yet.
	start, end int
	// ready is the first slot by which it can have been written.
	ready int
	// deep is its first choice, and shallow its second, or nil. Dropped means that it was found to have no room to end either.
	deep, shallow *response
	dropped       bool
	// overdue means that it is one of the few whose rooms may be cold after the recovery.
	overdue bool
}

// worthOverdue is the kW that a hold must give two hours after its start, to be one of the few that may leave their rooms cold.
const worthOverdue = 1

// giveWay takes a candidate whose hold had no room to end in time. A few that give much may end later, and so may one that is too shallow to leave the room cold.
func (s *starting) giveWay(c *candidate) {
	const least = 20
	t := c.thermostat
	if !c.lingers && !c.overdue && s.overdue < int(allocate.MostCold*float32(s.thermostats)) && -c.fall[ages[1]] >= worthOverdue {
		c.overdue, s.overdue = true, s.overdue+1
		return
	}
	if c.overdue {
		c.overdue, s.overdue = false, s.overdue-1
	}
	if c.lingers || t.shallow() < least {
		c.dropped, c.site.Full = true, true
		return
	}
	if c.shallow == nil {
		c.shallow = s.respond(c.site, t, t.shallow())
	}
	c.response = c.shallow
}

func (s *starting) respond(site *Site, t *Thermostat, offset protocol.CentiC) *response {
	slots := s.slotAfter(t.Terms.CutEnd+warmTime) - s.first
	r := newResponse(t, &site.Ledger.Accounts[t.Account], offset, s.minute(s.first), t.Terms.CutEnd+recoveryTime/2, slots)
	r.lingers = offset <= t.shallow()
	return r
}

const none = -1

// starting is the search for one cut's holds.
type starting struct {
	*Section
	candidates []*candidate
	// The cut's slots in which a hold can begin are from first until last. Has and sure are by slot.
	first, last int
	has, sure   []float32
	// overdue counts the holds that may leave their rooms cold, with those that have been sent.
	overdue int
}

// Start adds holds for a cut. It returns the most that it could have been sure of, in the minutes that are late enough for a write.
func (x *Section) Start(cut Cut) (capacity float32) {
	x.open(cut.End)
	s := starting{Section: x, first: max(x.slotAfter(x.Now+Lead-1), x.slotAfter(cut.Start-Slot+1)), last: x.slotAfter(cut.End)}
	if s.first >= s.last {
		return 0
	}
	s.has, s.sure = make([]float32, s.last), make([]float32, s.last)
	for k := s.first; k < s.last; k++ {
		m := min(max(x.minute(k), cut.Start), cut.End-1)
		s.has[k], s.sure[k] = cut.Has(m), cut.Sure(m)
	}
	for _, site := range x.Sites {
		for i := range site.Thermostats {
			t := &site.Thermostats[i]
			if p := t.Plan; p != nil && t.House != nil && p.Hold.Until > p.CutEnd+recoveryTime && measure.Degrees(p.Hold.Offset) > t.unnoticed()+0.05 {
				s.overdue++
			}
			if t.Offset > 0 {
				r := s.respond(site, t, t.Offset)
				s.candidates = append(s.candidates, &candidate{response: r, deep: r, site: site, ready: x.slotAfter(max(t.SentAt+t.Leeway.Lead(1)-1, t.NotBefore))})
			}
		}
	}
	slices.SortStableFunc(s.candidates, func(a, b *candidate) int { return cmp.Compare(a.thermostat.Rank, b.thermostat.Rank) })
	sent := s.overdue
	if capacity = s.settle(unbounded); cut.Want < capacity {
		for _, c := range s.candidates {
			c.response, c.dropped, c.overdue = c.deep, false, false
		}
		s.overdue = sent
		s.settle(cut.Want)
	}
	s.commit()
	return capacity
}

const unbounded = 1e9

// settle finds holds that give up to a level, and whose ends all have room. It returns what they are sure of.
func (s *starting) settle(want float32) float32 {
	const tries = 10
	for try := 1; ; try++ {
		if try <= tries {
			s.fill(min(want, s.highestLevel()))
		}
		late := s.placeEnds(s.candidates)
		if len(late) == 0 {
			return s.level()
		}
		// Those that stay may do with the room that the others leave. In the end no hold is started afresh, so the rest keep theirs.
		for i, c := range late {
			if try >= tries {
				c.dropped, c.start, c.site.Full = true, none, true
			} else if i%2 == 0 || try >= tries-2 {
				s.giveWay(c)
			}
		}
	}
}

// fill starts holds in turn wherever the cut would be under a level, and reports whether there were enough.
func (s *starting) fill(level float32) bool {
	given, next := slices.Clone(s.has), 0
	for _, c := range s.candidates {
		c.start = none
	}
	for k := s.first; k < s.last; k++ {
		for next < len(s.candidates) && (s.candidates[next].dropped || s.candidates[next].start != none) {
			next++
		}
		for i := next; given[k]*s.sure[k] < level; i++ {
			if i == len(s.candidates) {
				return false
			}
			if c := s.candidates[i]; !c.dropped && c.start == none && c.ready <= k {
				c.start = k
				for j := k; j < s.last; j++ {
					given[j] -= c.fall[j-k]
				}
			}
		}
	}
	return true
}

func (s *starting) highestLevel() float32 {
	low, high := float32(unbounded), float32(-unbounded)
	for k := s.first; k < s.last; k++ {
		low, high = min(low, s.has[k]*s.sure[k]), max(high, s.has[k])
	}
	for _, c := range s.candidates {
		high -= min(slices.Min(c.fall), 0)
	}
	const halvings = 14
	for range halvings {
		if middle := (low + high) / 2; s.fill(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// level returns what the holds are sure of in the worst slot.
func (s *starting) level() float32 {
	least := float32(unbounded)
	for k := s.first; k < s.last; k++ {
		given := s.has[k]
		for _, c := range s.candidates {
			if c.start != none && c.start <= k {
				given -= c.fall[k-c.start]
			}
		}
		least = min(least, given*s.sure[k])
	}
	return least
}

// commit turns the holds into plans.
func (s *starting) commit() {
	for _, c := range s.candidates {
		if c.start == none {
			continue
		}
		t, x := c.thermostat, c.riseAfter(c.end-c.start)
		plan := c.plan(s.minute(c.start), s.minute(c.end), s.Now, x)
		if !t.Movable || t.Plan != nil {
			c.site.Supposed = append(c.site.Supposed, ledger.Grant{Account: t.Account, Plan: plan})
		} else if !c.site.grant(t, plan, s.Now) {
			c.site.Full = true
			continue
		}
		for k := c.start; k < c.end+tailSlots; k++ {
			c.site.Effect.Add(s.minute(k), c.at(k, c.start, c.end, x))
		}
	}
}
