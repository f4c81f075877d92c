package estimate

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Most simulated fleets give from leastGivenX to mostGivenX of their estimate. docs/estimate.md has the trials.
const leastGivenX, mostGivenX = 0.85, 1.15

// Estimate is the answer. Power is in kW.
type Estimate struct {
	Terms
	// Fleet has the figures of all feeders together. Its firm kW are more than the sum of theirs, whose worst quarter hours differ.
	Fleet   Area
	Feeders []Area
	// Days come coldest first, and may repeat with other luck. Builds is empty if the homes' history showed how they are built.
	Days, Builds []Case
	// Transformers has those that were played, worst first.
	Transformers []Transformer
	// PlainDoes says what the plain programme does, after the word "It".
	PlainDoes string
	// Money is nil if no price was given.
	Money       *Money
	Assumptions []Assumption
	// Warnings tell of what in the weather may make it wrong.
	Warnings []string
	// BrokePromise says that the judge found a guarantee broken in one of rebound's runs.
	BrokePromise bool
}

// Area is a feeder or the whole fleet.
type Area struct {
	Name, Region                  string
	Transformers, Homes, Enrolled int
	// Sampled says that its figures are scaled up from some of its transformers, or from feeders like it.
	Sampled bool
	// Low and High are the least and the most of rebound's firm kW, over all days and builds, widened by the method's own error.
	Low, High            float64
	NoEvent, Plain, Ours Figures
}

// Figures are one programme's. An area's cut is the mean over the days, and the rest is of the coldest.
type Figures struct {
	// Promised is what rebound admitted at the call, or a plain programme's ask. Given is the cut in its worst quarter hour.
	// Firm is the lesser on each day, since a cut cannot be sold unless it is both promised and given.
	Promised, Given, Firm float64
	// Peak is the highest quarter hour of load from the call on.
	Mean, Peak float64
	// Over counts the transformers that passed their limits, and Added those that the programme made to.
	Over, Added float64
	// Of enrolled homes, OverrodePct overrode, and at the worst moment ColdPct were over 1 °C colder than with no event.
	OverrodePct, ColdPct float64
	// These are for each enrolled home.
	ColdDegreeHours, PlanHours float64
}

// Case is the whole fleet on one day.
type Case struct {
	Start    time.Time
	OutdoorC float64
	// Build is empty for the likeliest homes. Otherwise only Ours has figures, and only of the cut.
	Build                string
	NoEvent, Plain, Ours Figures
	// These have the load in each minute from the start of the run.
	noEvent, plain, ours series
}

// Transformer has one transformer's figures on the coldest day.
type Transformer struct {
	ID, Feeder           string
	NameplateKW, LimitKW float64
	Homes, Enrolled      int
	NoEvent, Plain, Ours Loading
	// NoEventHighestPct is its highest peak in several plays with no event, whose thermostats differ only in phase. NoEvent is the first.
	NoEventHighestPct float64
	// These say that the programme overloads it.
	PlainAdds, OursAdds bool

	group *group
}

// total is what a programme did with a group, or with the fleet, scaled up from what was played.
type total struct {
	noEvent, cut, cold                             series
	enrolled, overrode, coldDegreeHours, planHours float64
	promised                                       float64
}

// add takes in a part, as a share of some extent. That is the part's group, or one feeder of it.
func (t *total) add(p *played, of extent) {
	sample := p.group.sample
	cutX, homesX := of.cutKW/sample.cutKW, of.enrolled/sample.enrolled
	t.noEvent, t.cut, t.cold = t.noEvent.plus(p.noEvent, of.loadKW/sample.loadKW), t.cut.plus(p.cut, cutX), t.cold.plus(p.cold, homesX)
	t.enrolled, t.overrode = t.enrolled+homesX*p.enrolled, t.overrode+homesX*p.overrode
	t.coldDegreeHours, t.planHours = t.coldDegreeHours+homesX*p.coldDegreeHours, t.planHours+homesX*p.planHours
	t.promised += cutX * p.promisedKW
}

func (t *total) load() series { return slices.Clone(t.noEvent).plus(t.cut, -1) }

// share says how much of each group an area is.
type share map[*group]extent

func wholeOf(groups []*group) share {
	whole := share{}
	for _, g := range groups {
		whole[g] = g.whole
	}
	return whole
}

func (s share) totalOf(outcomes []*outcome) (t total) {
	for _, o := range outcomes {
		for _, p := range o.parts {
			if of, in := s[p.group]; in {
				t.add(p, of)
			}
		}
	}
	return t
}

// The call and the cut's start come these many minutes into a run.
func (t *Terms) callMinute() int  { return int(runsBefore.Minutes()) }
func (t *Terms) startMinute() int { return t.callMinute() + int(t.Notice.Minutes()) }

func (t *Terms) peakOf(load series) float64 { return slices.Max(load[t.callMinute():].rolling()) }

func (t *Terms) duringCut(s series) series { return s[t.startMinute():][:int(t.Length.Minutes())] }

func (t *Terms) figuresOf(sum *total) Figures {
	cut := t.duringCut(sum.cut)
	given := max(slices.Min(cut.rolling()), 0)
	return Figures{
		Promised: sum.promised, Given: given, Firm: min(sum.promised, given), Mean: cut.mean(), Peak: t.peakOf(sum.load()),
		OverrodePct: 100 * sum.overrode / sum.enrolled, ColdPct: 100 * slices.Max(sum.cold) / sum.enrolled,
		ColdDegreeHours: sum.coldDegreeHours / sum.enrolled, PlanHours: sum.planHours / sum.enrolled,
	}
}

// casesOf returns an area's figures in each trial.
func (f *fleet) casesOf(s share, trials []*trial) (days, builds []Case) {
	for _, t := range trials {
		ours := s.totalOf(t.ours)
		c := Case{Start: t.start, OutdoorC: t.outdoorC, Ours: f.figuresOf(&ours)}
		if t.unknown != nil {
			c.Build = t.unknown.String()
			builds = append(builds, c)
			continue
		}
		plain := s.totalOf(t.plain)
		c.noEvent, c.plain, c.ours = ours.noEvent, plain.load(), ours.load()
		c.NoEvent.Peak, c.Plain = f.peakOf(c.noEvent), f.figuresOf(&plain)
		days = append(days, c)
	}
	return days, builds
}

// averageCut takes the nth day into the means of the cut.
func (f *Figures) averageCut(day Figures, n int) {
	mean := func(soFar, next float64) float64 { return soFar + (next-soFar)/float64(n) }
	f.Promised, f.Given, f.Firm, f.Mean = mean(f.Promised, day.Promised), mean(f.Given, day.Given), mean(f.Firm, day.Firm), mean(f.Mean, day.Mean)
}

// peakFall is how far a programme lowers an area's peak. It is negative if the rebound raises it.
func (a *Area) peakFall(f Figures) float64 { return a.NoEvent.Peak - f.Peak }

// fill gives an area its figures.
func (a *Area) fill(s share, days, builds []Case, transformers []Transformer) {
	a.Low = math.Inf(1)
	for _, c := range slices.Concat(days, builds) {
		a.Low, a.High = min(a.Low, leastGivenX*c.Ours.Firm), max(a.High, mostGivenX*c.Ours.Firm)
	}
	a.NoEvent, a.Plain, a.Ours = days[0].NoEvent, days[0].Plain, days[0].Ours
	for i, c := range days {
		a.Plain.averageCut(c.Plain, i+1)
		a.Ours.averageCut(c.Ours, i+1)
	}
	for _, t := range transformers {
		of, in := s[t.group]
		if !in {
			continue
		}
		a.Sampled = a.Sampled || t.group.sampled() || len(t.group.feeders) > 1
		count := func(sum *float64, counts bool) {
			if counts {
				*sum += of.transformers / t.group.sample.transformers
			}
		}
		count(&a.NoEvent.Over, t.NoEvent.MinutesOver > 0)
		count(&a.Plain.Over, t.Plain.MinutesOver > 0)
		count(&a.Ours.Over, t.Ours.MinutesOver > 0)
		count(&a.Plain.Added, t.PlainAdds)
		count(&a.Ours.Added, t.OursAdds)
	}
}

func (f *fleet) conclude(groups []*group, trials []*trial, programmes []programme) *Estimate {
	whole, shares := wholeOf(groups), map[*feeder]share{}
	e := &Estimate{Terms: *f.Terms, PlainDoes: f.choosePlain(programmes, whole, trials)}
	e.Transformers = transformersOf(trials[0])
	for _, g := range groups {
		for i, feeder := range g.feeders {
			shares[feeder] = share{g: g.ofFeeder[i]}
		}
	}
	for _, feeder := range f.feeders {
		size := extentOf(feeder.transformers...)
		a := Area{Name: feeder.name, Region: feeder.region, Transformers: len(feeder.transformers), Homes: int(size.homes), Enrolled: int(size.enrolled)}
		if s := shares[feeder]; s != nil {
			days, builds := f.casesOf(s, trials)
			a.fill(s, days, builds, e.Transformers)
		}
		e.Feeders, e.Fleet.Transformers = append(e.Feeders, a), e.Fleet.Transformers+a.Transformers
	}
	e.Fleet.Homes, e.Fleet.Enrolled = len(f.homes), f.enrolled
	e.Days, e.Builds = f.casesOf(whole, trials)
	e.Fleet.fill(whole, e.Days, e.Builds, e.Transformers)
	e.Money = f.Prices.value(e)
	for _, t := range trials {
		e.BrokePromise = e.BrokePromise || slices.ContainsFunc(t.ours, func(o *outcome) bool { return o.brokePromise })
	}
	if idle := len(f.feeders) - len(shares); idle > 0 {
		f.assume(Grid, "Feeders with no enrolled home are not played, so their load is in no total. There are %d.", idle)
	}
	f.assumeTheRest(groups)
	e.Assumptions, e.Warnings = f.assumed, f.warnings
	return e
}

// transformersOf puts first those that a programme overloads, and then goes by their peaks with the plain one.
func transformersOf(coldest *trial) (rows []Transformer) {
	for batch, o := range coldest.ours {
		for part, p := range o.parts {
			for i, t := range p.transformers {
				ours, plain := p.strains[i], coldest.plain[batch].parts[part].strains[i]
				rows = append(rows, Transformer{
					ID: t.ID, Feeder: t.Feeder, NameplateKW: t.Nameplate.KW(), LimitKW: t.Limit.KW(), Homes: len(t.homes), Enrolled: int(extentOf(t).enrolled),
					NoEvent: ours.without, NoEventHighestPct: ours.highestWithoutPct, Plain: plain.with, Ours: ours.with, group: p.group,
					PlainAdds: overloads(plain.with, ours.highestWithoutPct), OursAdds: overloads(ours.with, ours.highestWithoutPct),
				})
			}
		}
	}
	rank := func(t *Transformer) float64 {
		if t.PlainAdds || t.OursAdds {
			return math.MaxInt32 + t.Plain.PeakPct
		}
		return t.Plain.PeakPct
	}
	slices.SortFunc(rows, func(a, b Transformer) int { return cmp.Or(cmp.Compare(rank(&b), rank(&a)), cmp.Compare(a.ID, b.ID)) })
	return rows
}
