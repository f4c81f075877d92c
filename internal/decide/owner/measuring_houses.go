package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// HouseCheck is a section's part in the check of an event against billing meters.
type HouseCheck struct {
	Feeder string
	forecast.HouseCheck
	// Reported has the report's kW in each of the hours, with those of overlapping events, which no meter can tell apart.
	// Held is the part that is there only if a cut was made, whose plans a restore lost.
	Reported []float64
	Held     []float64 `json:",omitempty"`
	// ReportErrorKW is the part of its error that homes share. The rest is in the meters' own misses.
	ReportErrorKW float64
}

// Release leaves the check with the share of what was held that an operator's ruling pays.
func (c *HouseCheck) Release(share float64) {
	for hour, held := range c.Held {
		c.Reported[hour] -= (1 - share) * held
	}
	c.Held = nil
}

// AddReports fills in what a book reports for the hours of some checks.
func AddReports(checks []HouseCheck, book *settle.Book, hours grid.Span, held forecast.Held) {
	for i := range checks {
		c := &checks[i]
		report, found := book.Reduction(c.Event, schema.ReductionQuery{Feeder: c.Feeder}, held)
		if c.Transformers != nil {
			report, found = book.ReductionAt(c.Event, c.Transformers, held)
		}
		if !found {
			continue
		}
		c.Reported, c.ReportErrorKW = make([]float64, (hours.Until-hours.From)/60), 0
		c.Held = make([]float64, len(c.Reported))
		for _, p := range report.Points {
			if at := protocol.InstantOf(p.At).Minute(); at >= hours.From && at < hours.Until {
				c.Reported[(at-hours.From)/60] += (p.ReductionKW + p.OtherEventsKW + p.HeldKW) * float64(p.Minutes) / 60
				c.Held[(at-hours.From)/60] += p.HeldKW * float64(p.Minutes) / 60
				c.ReportErrorKW += p.CommonErrorKW * float64(p.Minutes) / float64(hours.Until-hours.From)
			}
		}
	}
}

func (o *Owner) learnHouses(r *Request) {
	streets := o.withMovedHomes(r.Houses)
	if r.DryRun {
		o.reply(r.ID, Reply{Unused: o.models.CheckHouses(o.now, streets).List}, nil)
		return
	}
	unused := o.models.ShareHouses(o.now, streets, o.pastEvents(), o.book.TakeHouseMeter).List
	sections := o.taught(len(streets), func(i int) string { return streets[i].Transformer })
	for _, s := range o.sections {
		if !slices.Contains(sections, s) && o.models.ChecksOthers(s.stored().Feeder, streets) {
			sections = append(sections, s)
		}
	}
	for _, s := range sections {
		s.checkCuts()
	}
	o.replyOnceFiled(r.ID, unused, o.models.HouseLoads(streets), sections)
}

// withMovedHomes adds to a request the homes that have left a transformer on which their meters still count.
func (o *Owner) withMovedHomes(streets []grid.Street) []grid.Street {
	streets = slices.Clone(streets)
	for i := range o.state.Homes {
		home := &o.state.Homes[i]
		for _, former := range home.Transformers {
			if home.Standing != shard.Gone && former == home.Transformers[len(home.Transformers)-1] {
				continue
			}
			id := o.state.Transformers[former].ID
			for _, mark := range o.models.HouseMeters(id) {
				if mark != intake.Mark(home.ID) {
					continue
				}
				at := slices.IndexFunc(streets, func(s grid.Street) bool { return s.Transformer == id })
				if at < 0 {
					at, streets = len(streets), append(streets, grid.Street{Transformer: id})
				}
				streets[at].Left = append(slices.Clip(streets[at].Left), mark)
			}
		}
	}
	return streets
}

func (o *Owner) houseMeters(transformers []string) map[string][]uint32 {
	marks := map[string][]uint32{}
	for _, id := range transformers {
		for meter := range o.models.HouseMeters(id) {
			marks[id] = append(marks[id], meter)
		}
	}
	return marks
}

// checkCuts has the section's events checked against its billing meters.
func (s *section) checkCuts() {
	// Homes may have been preheated before a cut, and catch up after it.
	const preheating, recovery = 9 * 60, 6 * 60
	o, feeder := s.owner, s.stored().Feeder
	var cuts []forecast.Cut
	var disturbed []forecast.Span
	for _, e := range o.state.Events {
		if e.Stage != shard.Admitted || e.End <= e.Start || e.End < o.now.Minute()-grid.HouseDays*protocol.Horizon {
			continue
		}
		only, carried := []string{}, false
		for _, t := range s.stored().Transformers {
			if o.state.InScope(&e.Order, t) {
				only, carried = append(only, o.state.Transformers[t].ID), carried || slices.Contains(e.Carried, t)
			}
		}
		if !carried && !slices.Contains(e.Measured(), s.index) {
			continue
		}
		disturbed = append(disturbed, forecast.Span{Feeder: feeder, From: e.Start - preheating, Until: max(e.End+recovery, e.PlansEnd)})
		cuts = append(cuts, forecast.Cut{Event: e.Event, Generation: e.Generation, Span: grid.Span{From: e.Start, Until: e.End}, Only: only})
	}
	o.models.CheckCuts(o.now.Minute(), feeder, cuts, disturbed)
}

func (o *Owner) houseChecks(id protocol.EventID) (checks []HouseCheck) {
	e := o.state.Event(id)
	if e == nil {
		return nil
	}
	for _, section := range o.state.Sections {
		if check, made := o.models.HouseCheck(section.Feeder, id, e.Generation); made {
			checks = append(checks, HouseCheck{Feeder: section.Feeder, HouseCheck: check})
		}
	}
	AddReports(checks, o.book, forecast.Cut{Span: grid.Span{From: e.Start, Until: e.End}}.Hours(), o.lastPlan)
	return checks
}
