package nights

import "strings"

// during returns a moment from just after the call until an hour after the main cut, or one time in three after the last.
func (s *schedule) during(r dice) minute {
	if r.percent("late", 33) {
		return r.moment(s.called+3, s.lastEnd+hour)
	}
	return r.moment(s.called+3, s.main.end()+hour)
}

// someHomes returns about a percentage of the homes.
func (f *fleet) someHomes(pct int) int { return max(f.homes*pct/100, 1) }

// orders are what a control room does on a rough night, besides booking cuts.
var orders = []feature{
	{name: "protection", pct: 40, add: func(d *draft, r dice) { d.do(d.called-minute(pick(r, "before", 20, 80)), "protect") }},
	{name: "limit", pct: 15, add: func(d *draft, r dice) {
		ash := d.feeders[0]
		kw := d.eveningKW(d.meanC) * r.between("of the peak", 0.9, 1.1) * float64(ash.each+d.unenrolled) / float64(ash.each)
		d.do(d.called-minute(pick(r, "before", 15, 75)), "protect, scope: ash, limit_kw_per_home: %.2f", kw)
	}},
	{name: "programme", pct: 10, add: func(d *draft, r dice) {
		if r.percent("by events", 50) {
			d.do(d.called-30, "set_programme, max_events_per_day: 1")
		} else {
			d.do(d.called-30, "set_programme, max_hours_per_day: %d", int(d.first.length/hour)+1)
		}
	}},
	{name: "emergency_cut", pct: 20, add: func(d *draft, r dice) {
		at, length := r.moment(d.called+3, d.main.end()+2*hour), pick(r, "length", 30, 60)
		transformer := r.whole("transformer", 0, d.feeders[0].transformers+d.feeders[1].transformers-1)
		d.book(at, at+minute(length)+5, "shed_transformer, event: S1, scope: t%d, duration_min: %d", transformer, length)
	}},
	{name: "cancel", pct: 25, add: func(d *draft, r dice) {
		from := d.called + 3
		for _, s := range d.steps {
			if strings.Contains(s.text, "event: "+d.main.event+",") {
				from = max(from, s.at+1)
			}
		}
		d.do(r.moment(from, d.main.end()-20), "cancel_event, event: %s", d.main.event)
	}},
	{name: "freeze", pct: 10, add: func(d *draft, r dice) {
		d.do(r.moment(d.lastBooking+45, d.main.end()+hour), "freeze_dispatch, for_min: %d", pick(r, "length", 30, 120))
	}},
	{name: "derating", pct: 25, add: func(d *draft, r dice) {
		d.do(d.during(r), "derate_transformers, scope: %s, most_loaded: 2, limit_pct_of_before: 85", d.anyScope(r))
	}},
	{name: "opt_outs", pct: 12, add: func(d *draft, r dice) {
		d.do(r.moment(d.called-30, d.main.end()), "opt_out_homes, homes: %d, for_min: %d", d.someHomes(pick(r, "homes", 1, 3)), pick(r, "length", 180, 1440))
	}},
	{name: "exclusions", pct: 10, add: func(d *draft, r dice) { d.do(d.during(r), "exclude_homes, homes: %d", d.someHomes(1)) }},
	{name: "releases", pct: 10, add: func(d *draft, r dice) { d.do(d.during(r), "release_homes, homes: %d", d.someHomes(1)) }},
	{name: "moves", pct: 40, needs: "wrong_map", add: func(d *draft, r dice) { d.do(d.during(r), "correct_transformer_map, pct_of_errors: 80") }},
	{name: "unenrolments", pct: 6, add: func(d *draft, r dice) { d.do(d.during(r), "unenroll_homes, homes: %d", d.someHomes(1)) }},
}
