package planner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const (
	// lead is the place of the first minute that a trim can change.
	lead = int(constraint.Lead)
	// shortestTrim is the fewest minutes that are worth a plan.
	shortestTrim = 4
	// fading is how much each minute counts against the one before. Later ones can still be mended by later trims.
	fading = 0.2
	// wellUsed is the share of its change of cap by which a trim should move a draw. Others are tried only if those will not do.
	wellUsed = 0.5
	// A gap is left alone within slackShare of the target, or slackSwings of the section's chance swing.
	slackShare, slackSwings = 0.015, 0.4
)

// trimmer closes the gap between what a section's plans should give in the next minutes, and a corridor.
type trimmer struct {
	*round
	// given is what they should give, and the corridor is from low to high in the minutes that are cutting.
	given, low, high minutes
	cutting          [course]bool
	// step has the place of each minute in the timeline.
	step [course]int
	// baseline is the section's load with no event, and swing how far chance moves that.
	baseline, swing float32
	streets         []trimmedStreet
}

// trimmedStreet is a site's part in that.
type trimmedStreet struct {
	*site
	// open means that its plans may be trimmed.
	open  bool
	homes []trimmedHome
	// claimed is what its devices would draw if every turn were used.
	claimed minutes
	trims   *compile.Trims
}

// trimmedHome has a home's units, those that supply last, and what they should give together.
type trimmedHome struct {
	units []int
	given minutes
}

func newTrimmer(r *round, proposed []Proposal) *trimmer {
	t := &trimmer{round: r, streets: make([]trimmedStreet, len(r.sites))}
	for i, k := 0, 0; i < course; i++ {
		for k+1 < len(r.Steps) && r.Steps[k].Until <= r.now.Minute()+protocol.Minute(i) {
			k++
		}
		t.step[i] = k
	}
	var variance float32
	for i := range r.sites {
		s, street := &r.sites[i], &t.streets[i]
		street.site, t.baseline = s, t.baseline+s.Baseline[1]
		// A turn that is given or taken must count for every event alike, or one would gain what another loses.
		var some, all = false, true
		for j := range r.orders {
			if o := &r.orders[j]; !o.apart && o.cut().Has(r.Origin()) {
				some, all = some || o.covers(s.position), all && o.covers(s.position)
			}
		}
		if !some {
			continue
		}
		variance += s.Swing() * s.Swing()
		street.open = all && !s.view.Recovering && !slices.Contains(r.problem.protecting.Positions, s.position) &&
			!slices.ContainsFunc(proposed, func(p Proposal) bool { return p.Transformer == s.position })
		street.homes = make([]trimmedHome, s.Homes)
		for j := range s.Units {
			home := &street.homes[s.Units[j].Home]
			home.units = append(home.units, j)
		}
		for j := range street.homes {
			home := &street.homes[j]
			home.given = t.follow(s, home, -1, nil, &street.claimed)
			t.given.add(&home.given, 1)
		}
	}
	t.swing = measure.Sqrt(variance)
	return t
}

func (m *minutes) add(other *minutes, times float32) {
	for i := range m {
		m[i] += times * other[i]
	}
}

// excess returns by how much a minute would lie above the corridor if it gave so much more. It is negative below it.
func (t *trimmer) excess(i int, more float32) float32 {
	if !t.cutting[i] {
		return 0
	}
	given := t.given[i] + more
	return given - measure.Clamp(given, t.low[i], t.high[i])
}

// gap returns the mean excess, of which the nearest minutes count most, and miss the like sum of its squares. Both are after a change.
func (t *trimmer) gap(change *minutes) (gap, miss float32) {
	weight := float32(1 - fading)
	for i := lead; i < course; i++ {
		excess := t.excess(i, change[i])
		gap, miss, weight = gap+weight*excess, miss+weight*excess*excess, weight*fading
	}
	return gap, miss
}

// candidate is a device whose plan might be trimmed.
type candidate struct {
	street *trimmedStreet
	unit   int
	// unspent is the kWh that a deeper cut may take of it.
	unspent float32
	// Those of the lowest order go first.
	order float32
}

// slack returns the gap that is left alone.
func (t *trimmer) slack() float32 { return max(slackShare*t.high[lead], slackSwings*t.swing) }

// rest returns in how many minutes there will be a gap to close. One that no trim would close is not worth another look so soon.
func (t *trimmer) rest(trimmed bool) protocol.Minute {
	open := func(i int) bool { return max(t.excess(i, 0), -t.excess(i, 0)) > t.slack() }
	if !trimmed && open(lead) {
		return longestRest / 2
	}
	rest := 1
	for rest < longestRest && !open(lead+rest) {
		rest++
	}
	return protocol.Minute(rest)
}

// close trims plans until the gap is closed, or none that is left would help.
func (t *trimmer) close() {
	gap, _ := t.gap(new(minutes))
	slack := t.slack()
	if -slack <= gap && gap <= slack {
		return
	}
	deeper := gap < 0
	candidates := t.candidates(deeper)
	for _, used := range [...]float32{wellUsed, resource.LeastShare} {
		candidates = slices.DeleteFunc(candidates, func(c candidate) bool {
			left, _ := t.gap(new(minutes))
			return left*gap <= 0 || max(left, -left) < slack/4 || t.try(c, deeper, used)
		})
	}
}

// candidates lists them in the order in which they are asked. What nobody feels goes first, and then what needs no compressor to start or stop.
// Among those alike, turns go to the emptiest, and are taken from the fullest.
func (t *trimmer) candidates(deeper bool) (all []candidate) {
	cut, origin := t.Steps[1].Cut, t.Origin()
	if deeper {
		t.Allow(cut)
	}
	for i := range t.streets {
		street := &t.streets[i]
		for j := 0; street.open && j < len(street.Units); j++ {
			u, m := &street.Units[j], &street.members[j]
			if m.plan == nil || m.stale || !u.Movable || u.Excluded || u.Protected || u.Unfit != resource.Fit || !u.InScope.Has(1) ||
				m.plan.Caps.At(origin) == protocol.Free || street.view.Ledger.Accounts[m.account].Pending() > 0 {
				continue
			}
			const class = 10 // more than any lack
			c := candidate{street: street, unit: j, order: -u.Lack}
			if deeper {
				if c.order, c.unspent = u.Lack, t.Unspent(u, cut); c.unspent <= 0 {
					continue
				}
			}
			if u.Felt {
				c.order += class * class
				if !u.Divisible() && u.MinRun > 0 && (m.plan.Caps.At(origin-1) > 0) == deeper {
					c.order += class
				}
			}
			all = append(all, c)
		}
	}
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Compare(a.order, b.order) })
	return all
}

// lasting returns for how many minutes the gap keeps its sign.
func (t *trimmer) lasting(deeper bool) protocol.Minute {
	i := lead
	for i < course && t.cutting[i] && (i < lead+shortestTrim || t.excess(i, 0) < 0 == deeper && t.excess(i, 0) != 0) {
		i++
	}
	return protocol.Minute(i - lead)
}

// try trims a candidate's plan, if at least a share of the change would be used, and that helps and fits. It reports whether it is done with the candidate.
func (t *trimmer) try(c candidate, deeper bool, used float32) bool {
	s, u, old := c.street, &c.street.Units[c.unit], c.street.members[c.unit].plan
	next, moved := t.trimmed(u, old, deeper)
	if moved <= 0 {
		return true
	}
	home := &s.homes[u.Home]
	given := t.follow(s.site, home, c.unit, &next, nil)
	change := given
	change.add(&home.given, -1)
	var spent float32
	for _, kW := range change {
		spent += max(0, kW) / 60
	}
	if max(change[lead+1], -change[lead+1]) < used*moved {
		return false
	}
	_, before := t.gap(new(minutes))
	_, after := t.gap(&change)
	claims := t.claims(u, old, &next)
	if after >= before || deeper && spent > c.unspent || !t.hasRoom(s, &claims) {
		return true
	}
	if s.trims == nil {
		s.trims = compile.OpenTrims(new(ledger.Draft), s.view.Ledger, t.now.Minute())
	}
	if s.trims.Try(s.members[c.unit].account, next, s.servedBy(c.unit).standing) {
		s.members[c.unit].plan, home.given = &next, given
		s.claimed.add(&claims, 1)
		t.given.add(&change, 1)
	}
	return true
}

// trimmed returns a plan that gives more in the next minutes, or less, and the kW by which its limit first changes. That is zero if there is no such plan.
func (t *trimmer) trimmed(u *allocate.Unit, old *protocol.Plan, deeper bool) (next protocol.Plan, moved float32) {
	from := t.Origin()
	next, until := *old, from+t.lasting(deeper)
	if u.Supply != nil {
		was, limit := old.Discharge.At(from), protocol.Watts(0)
		if deeper {
			limit = measure.Watts(u.Supply.Within(u.Supply.Most, 1))
		}
		if was == protocol.Free || limit > was != deeper {
			return next, 0
		}
		next.Discharge = ledger.Map(old.Discharge, from, until, towards(limit, !deeper))
		return next, min(measure.KW(max(limit-was, was-limit)), u.Supply.Within(u.Supply.Most, 1))
	}
	was, limit := old.Caps.At(from), measure.Watts(u.Turn)
	switch {
	case deeper && u.Divisible() && was > measure.Watts(u.Least)+1:
		limit = measure.Watts(u.Least) // a compressor that is slowed needs no rest, and a car that is paused may not wake
	case deeper:
		limit = 0
	case u.Divisible() && u.Felt:
		limit = min(limit, max(measure.Watts(u.Least), was+measure.Watts(u.Grain)))
	}
	if limit > was == deeper || limit == was && deeper {
		return next, 0
	}
	// A compressor's runs and rests may not be cut short, so a trim takes in any remnant of either that it would leave.
	run, rest := protocol.Minute(u.MinRun*60)+1, protocol.Minute(u.MinRest*60)+1
	own, other := run, rest
	if limit == 0 {
		own, other = rest, run
	}
	as := func(m protocol.Minute) bool { return old.Caps.At(m) != 0 == (limit != 0) }
	if u.MinRun > 0 && !as(from) {
		for m := from - 2; !as(from-1) && m >= from-other; m-- {
			if as(m) {
				return next, 0
			}
		}
		if !as(from - 1) {
			until = max(until, from+own)
		}
		for m := until; m < until+other; m++ {
			if as(m) {
				until = m
				break
			}
		}
	}
	if end := t.Steps[1].Cut.End; until > end {
		if until = end; limit > 0 && !as(from-1) && until < from+run {
			return next, 0
		}
	}
	next.Caps = ledger.Map(old.Caps, from, until, towards(limit, deeper))
	// A preheated room would use no turn until it had cooled. Kept warm, it has that heat for later in the cut.
	if !deeper && u.Felt && old.Boost > 0 && t.now.Minute() < old.BoostUntil && old.BoostUntil < until {
		next.BoostUntil = until
		return next, u.Under(measure.KW(limit))
	}
	return next, max(u.Under(measure.KW(limit))-u.Under(measure.KW(was)), u.Under(measure.KW(was))-u.Under(measure.KW(limit)))
}

// towards returns what lowers a value to a limit, or raises it. It leaves free minutes free.
func towards(limit protocol.Watts, lower bool) func(protocol.Watts) protocol.Watts {
	return func(was protocol.Watts) protocol.Watts {
		if lower || was == protocol.Free {
			return min(was, limit)
		}
		return max(was, limit)
	}
}

// claims returns how much more of its transformer a unit would claim under another plan. What a battery stops supplying counts too.
func (t *trimmer) claims(u *allocate.Unit, old, next *protocol.Plan) (more minutes) {
	for i := lead; i < course; i++ {
		if m := t.now.Minute() + protocol.Minute(i); next.Caps.At(m) > old.Caps.At(m) {
			more[i] = u.Under(measure.KW(next.Caps.At(m))) - u.Under(measure.KW(old.Caps.At(m)))
		}
	}
	return more
}

// hasRoom reports whether a transformer can take more beside what its devices may draw, with the margin that whole rounds keep.
func (t *trimmer) hasRoom(s *trimmedStreet, more *minutes) bool {
	for i := lead; i < course; i++ {
		if more[i] > 0 && s.claimed[i]+more[i] > s.Available[t.step[i]] {
			return false
		}
	}
	return true
}

func (t *trimmer) proposals() (proposals []Proposal) {
	for i := range t.streets {
		if s := &t.streets[i]; s.trims != nil && len(s.trims.Booking().Grants) > 0 {
			proposals = append(proposals, Proposal{Transformer: s.position, Purpose: s.view.purpose(), Booking: s.trims.Booking()})
		}
	}
	return proposals
}
