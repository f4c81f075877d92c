package allocate

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
)

// The search for an offer's depth takes several simulations, and only the last, which makes the plans, needs every home.
// So a section of a large event searches on a sample: a section of its own, with one in every few of the sites, and as large
// a part of every ask and of the feeder's room. journal/searching-on-a-sample.md has its errors.

const (
	// A sample has one site in sparsest, or more if it would then have fewer than sampleSites or sampleUnits.
	sparsest, sampleSites, sampleUnits = 10, 10, 180
	// One that is at least widerBy times as large corrects it, or else the whole section does.
	widerBy = 3
	// What it leaves uncorrected evens out in an event with fewestAlike times the section's homes, and a smaller one is quick anyway.
	fewestAlike = 4
	// No more than one home in mostAsideOneIn may be out of scope. A sample's homes get those homes' room on the feeder.
	mostAsideOneIn = 5
)

// DrawSample has the searches of a whole round use a sample from now on, if the section can have one. Pool is the homes of the event in question.
func (x *Section) DrawSample(pool int) {
	if pool >= fewestAlike*x.Feeder.Homes && !slices.ContainsFunc(x.Cuts, func(c constraint.Cut) bool { return x.mixed(&c) }) {
		sites, homes, oneIn := x.rankByRoom()
		x.sampled, x.wider = x.part(sites, homes, oneIn), x.part(sites, homes, oneIn/widerBy)
	}
}

// homeIn returns the deepest share, up to top, that keeps the section within a strain. It starts from a guess and an earlier probe.
// It reports false if the strain does not simply grow with the depth, as when the promises alone are too much.
func (x *Section) homeIn(share, top float32, other probe, bound float32) (_ float32, found bool) {
	for i := range Tries {
		p, owed := x.probe(share, bound), float32(1)
		if p.strain <= 1 && share == top {
			return share, true
		}
		for j, d := range x.Depths {
			if x.Cuts[j].Last > 0 {
				owed = min(owed, d.owed)
			}
		}
		if p.strain > 1 && (share <= owed || x.Verdict.Sag > 0 || i > 0 && p.share < other.share && p.strain >= other.strain) {
			break
		}
		p.share = max(p.share, owed)
		if share, other = min(p.meeting(other), top), p; 2-Alarming < p.strain && p.strain < Alarming {
			return share, true
		}
	}
	return share, false
}

// meeting returns the share at which the strain would be one, if it goes as a power of the depth from this probe to another.
func (p probe) meeting(other probe) float32 {
	power := 3.0 // as with heaters alone; beside tanks and cars, the last few percent all fall on them
	if apart := math.Log(float64(other.share / p.share)); math.Abs(apart) > nearEnough/5 && min(p.strain, other.strain, p.share, other.share) > 0 {
		power = min(max(math.Log(float64(other.strain/p.strain))/apart, power/2), 4*power)
	}
	return p.share * float32(math.Pow(float64(max(p.strain, nearEnough)), -1/power))
}

// Roughly returns about the kW that first plans could promise in a step of the last cut, going by the sample. It is nil if there is none.
func (x *Section) Roughly() func(k int) float32 {
	m := x.sample()
	if m == nil {
		return nil
	}
	m.simulate(Afresh, x.Overrides.Rate, true)
	load := m.Load()
	return func(k int) float32 {
		_, firm := m.Promise(k, min(m.Feeder.Baseline[k]-load[k], m.DepthOf(m.Steps[k].Cut).Safe+m.Steps[k].Anyway))
		return firm / m.share
	}
}

// SizeAs takes the place of Size in the round that follows an offer of all there is, which has found an ease. It reports false if the section has no sample:
// its search is then quick, or its event too small for errors to even out.
func (x *Section) SizeAs(ease float32, unwarmed bool) bool {
	if x.sample() == nil {
		return false
	}
	x.Guide.Level, x.Guide.strained, x.Guide.Unwarmed = 0, false, unwarmed
	x.Guide.Ease = max(ease, 1-x.flatShare())
	return true
}

// SizeOnSample is Size on the wider sample alone, whose verdict it takes for the section's. That will do for a figure
// which is only shown. It reports false if there is no such sample.
func (x *Section) SizeOnSample(bound float32) bool {
	m := x.widerSample()
	if m == nil {
		return false
	}
	share := m.deepestShare(bound)
	x.Guide.Ease, x.Guide.strained, x.Verdict = 1-share, m.Guide.strained, m.Verdict
	return true
}

// Sample returns the section's sample as a section to be planned in its place, and the share of the homes that it has.
// That is zero if there is none. The section itself is of no more use.
func (x *Section) Sample() (_ Section, share float32) {
	m := x.sample()
	if m == nil {
		return Section{}, 0
	}
	standIn := *m
	standIn.Sites, standIn.sampled = slices.Clone(m.Sites), m
	share, m.share = m.share, 1
	return standIn, share
}

// sample returns the section's sample, aimed and guided as the section is now, or nil if it has none. It shares the section's
// units, so a simulation of either spoils the other's results.
func (x *Section) sample() *Section { return x.aimed(x.sampled) }

// widerSample is sample, for the one that corrects it.
func (x *Section) widerSample() *Section { return x.aimed(x.wider) }

func (x *Section) aimed(m *Section) *Section {
	if m == nil || x.smallAsk > 0 {
		return nil
	}
	for k := range x.Steps {
		m.Steps[k].Ask, m.Steps[k].Promised, m.Steps[k].Anyway = m.share*x.Steps[k].Ask, m.share*x.Steps[k].Promised, m.share*x.Steps[k].Anyway
	}
	m.Guide.Keep(&x.Guide)
	m.Guide.Level *= m.share
	m.First, m.offering = x.First, true // its homes give too unevenly to tell whether a promise is kept
	return m
}

// part returns a section of one in every few of some ranked sites, which have so many homes, or nil if that would save little.
func (x *Section) part(ranked []*Site, of, oneIn int) *Section {
	if oneIn < 2 {
		return nil
	}
	sites := make([]Site, len(ranked)/oneIn)
	for i := range sites {
		sites[i] = *ranked[(2*i+1)*len(ranked)/(2*len(sites))]
	}
	m := &Section{Simulating: x.Simulating, Frame: x.Beside(), Sites: sites, InForce: x.InForce, Guide: x.Guide, SizedFrom: x.SizedFrom, whole: x}
	homes := 0
	for i := range sites {
		homes += sites[i].Homes
	}
	share := float32(homes) / float32(of)
	m.share = share
	m.Feeder = x.Feeder.Part(&m.Frame, homes, m.Total(func(s *Site) []float32 { return s.Baseline }))
	m.Recovery, m.Ceiling, m.margins = m.Series(), m.Series(), make([]margin, len(x.Steps))
	for k, whole := range x.margins {
		m.Recovery[k] = m.Feeder.Baseline[k] + share*(x.Recovery[k]-x.Feeder.Baseline[k])
		m.margins[k] = margin{Errors: whole.Errors, missed: share * whole.missed}
		m.margins[k].Draw, m.margins[k].Swing = share*whole.Draw, share*whole.Swing
	}
	return m
}

// rankByRoom returns the sites from the tightest to the roomiest, since the tight ones have the cold homes. It also returns their homes,
// and one in how many a sample can do with. A few sites may be in no order's scope, as a holdout's are, and are left out.
// It returns none if the orders differ otherwise from site to site.
func (x *Section) rankByRoom() (ranked []*Site, homes, oneIn int) {
	var scope *Steps
	cutting := slices.ContainsFunc(x.Cuts, func(c constraint.Cut) bool { return c.Last > 0 })
	rooms, units := map[*Site]float32{}, 0
	for i := range x.Sites {
		s := &x.Sites[i]
		if cutting && s.InScope == (Steps{}) {
			continue
		}
		if scope = cmp.Or(scope, &s.InScope); s.InScope != *scope || s.Shed != (Steps{}) {
			return nil, 0, 0
		}
		var room float32
		for k, spare := range s.Spare {
			room += spare * x.Steps[k].Hours
		}
		if units, homes = units+len(s.Units), homes+s.Homes; len(s.Units) > 0 {
			ranked, rooms[s] = append(ranked, s), room/float32(s.Homes)
		}
	}
	if (x.Feeder.Homes-homes)*mostAsideOneIn > x.Feeder.Homes {
		return nil, 0, 0
	}
	slices.SortStableFunc(ranked, func(a, b *Site) int { return cmp.Compare(rooms[a], rooms[b]) })
	return ranked, homes, min(sparsest, len(ranked)/sampleSites, units/sampleUnits)
}
