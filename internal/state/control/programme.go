package control

import (
	"cmp"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// maxProgrammes is a century of winters and summers.
const maxProgrammes = 200

const programmeSubject = "programme"

// books is the programmes, and what has been earned and paid under them.
type books struct {
	programmes []Programme `wire:"1"` // in order of their seasons
	closed     []Close     `wire:"2"`
	statements []Statement `wire:"3"` // in order of issue
	papers     []filing    `wire:"4"`
	// narrowed has the seasons that programmes have let go of some of, while retention waits for that.
	narrowed []narrowing `wire:"61,since6"`
	// erasedUntil is just after the start of the last cut that retention has erased.
	erasedUntil protocol.Minute `wire:"1360,since6"`
	// restoredFrom is when a backup was taken, for the day after it is restored.
	restoredFrom protocol.Minute `wire:"1361,since6"`
	// dropped waits for WriteRows.
	dropped []Paper `wire:"-"`
}

// Programme adds one, or replaces its terms.
//
//wire:kind 1061 needs5
type Programme struct {
	Name          string `wire:"1"`
	season.Limits `wire:"2"`
	Rate          season.Rate `wire:"3"`
}

func (p *Programme) subject() subject { return subject{programmeSubject, p.Name} }

func (p *Programme) apply(s *State, c *Command) (Outcome, error) {
	b := &s.books
	others := b.without(p.Name)
	if len(others) >= maxProgrammes {
		return Outcome{}, schema.Errorf(schema.TooLarge, "there are already %d programmes; remove some first", maxProgrammes)
	}
	for _, other := range others {
		if span := other.Season(); span.Overlaps(p.Season()) {
			return Outcome{}, schema.Errorf(schema.Conflict, "programme %q runs from %s until %s, and seasons cannot overlap", other.Name, readable(span.From), readable(span.Until))
		}
	}
	for _, issued := range b.statements {
		if issued.Programme == p.Name && (issued.Rate.Currency != p.Rate.Currency || !p.Has(issued.From) || !p.Has(issued.Until-1)) {
			return Outcome{}, schema.Errorf(schema.Conflict, "statement %s has been issued in %s, from %s until %s, so the programme must keep that currency and that period",
				issued.ID(), issued.Rate.Currency, readable(issued.From), readable(issued.Until))
		}
	}
	s.spareSeason(p.Name, p, c.At)
	b.programmes = slices.Insert(others, 0, *p)
	slices.SortFunc(b.programmes, func(a, b Programme) int { return cmp.Compare(a.Days[0], b.Days[0]) })
	s.settingsChanged()
	s.note(c, action{verb: schema.VerbAdmin, detail: fmt.Sprintf("set programme %s: from %s until %s, %s %s a kWh; a home's limits, with 0 for none, are %d events and %d minutes, and in a day %d and %d",
		p.Name, readable(p.Season().From), readable(p.Season().Until), p.Rate, p.Rate.Currency, p.Events, p.Minutes, p.DayEvents, p.DayMinutes)})
	return Outcome{}, nil
}

func (b *books) without(name string) []Programme {
	return slices.DeleteFunc(slices.Clone(b.programmes), func(p Programme) bool { return p.Name == name })
}

// RemoveProgramme drops one for which nothing has been issued. Its events stay.
//
//wire:kind 1062 needs5
type RemoveProgramme struct {
	Name string `wire:"1"`
}

func (r *RemoveProgramme) subject() subject { return subject{programmeSubject, r.Name} }

func (r *RemoveProgramme) apply(s *State, c *Command) (Outcome, error) {
	if _, err := s.FindProgramme(r.Name); err != nil {
		return Outcome{}, err
	}
	if issued := s.Statements(r.Name); len(issued) > 0 {
		return Outcome{}, schema.Errorf(schema.Conflict, "statement %s has been issued under programme %q, so it cannot be removed", issued[0].ID(), r.Name)
	}
	s.spareSeason(r.Name, nil, c.At)
	s.books.programmes = s.books.without(r.Name)
	s.settingsChanged()
	s.note(c, action{verb: schema.VerbAdmin, detail: "removed programme " + r.Name})
	return Outcome{}, nil
}

// FindProgramme returns one by name.
func (s *State) FindProgramme(name string) (Programme, error) {
	if i := slices.IndexFunc(s.books.programmes, func(p Programme) bool { return p.Name == name }); i >= 0 {
		return s.books.programmes[i], nil
	}
	return Programme{}, schema.Errorf(schema.NotFound, "no programme is named %q", name)
}

// ProgrammeVersion returns the version of a name, whether or not a programme has it.
func (s *State) ProgrammeVersion(name string) schema.Version {
	return s.version(subject{programmeSubject, name})
}

// ProgrammeAt returns the one whose season has a minute.
func (s *State) ProgrammeAt(m protocol.Minute) (Programme, bool) {
	if i := slices.IndexFunc(s.books.programmes, func(p Programme) bool { return p.Has(m) }); i >= 0 {
		return s.books.programmes[i], true
	}
	return Programme{}, false
}

// Programmes describes them all, in order of their seasons.
func (s *State) Programmes() (all []schema.Programme) {
	for _, p := range s.books.programmes {
		all = append(all, s.DescribeProgramme(p))
	}
	return all
}

// DescribeProgramme puts one in the API's terms.
func (s *State) DescribeProgramme(p Programme) schema.Programme {
	return schema.Programme{
		Name: p.Name, From: p.Season().From.Start().Time(), Until: p.Season().Until.Start().Time(), Currency: p.Rate.Currency, RatePerKWh: p.Rate.String(),
		MaxEvents: int(p.Events), MaxHours: float64(p.Minutes) / 60, MaxEventsPerDay: int(p.DayEvents), MaxHoursPerDay: float64(p.DayMinutes) / 60,
		Version: s.version(p.subject()),
	}
}

func (b *books) seasons() (all []season.Limits) {
	for _, p := range b.programmes {
		all = append(all, p.Limits)
	}
	return all
}

// spare moves back the time before which retention erases, so that a season is whole while its limits count and for a month in which to pay.
func (b *books) spare(before, now protocol.Instant) protocol.Instant {
	for _, p := range b.programmes {
		if p.keepsRecord(now) {
			before = min(before, p.Season().From.Start())
		}
	}
	return before
}

func (p *Programme) keepsRecord(now protocol.Instant) bool {
	return now < p.Season().Until.Start().Add(31*day)
}

// Payees is ListHomes for whom they pay.
func (d *Directory) Payees(from int) (payees []season.Payee, next int) {
	next = min(from+SliceRows, len(d.homes.rows))
	payees = make([]season.Payee, 0, next-from)
	for i := from; i < next; i++ {
		payees = append(payees, d.payee(&d.homes.rows[i]))
	}
	return payees, next
}

func (d *Directory) payee(h *homeRow) season.Payee {
	payee := season.Payee{Home: h.ID, Account: h.sources().imported.Account, Enrolled: !h.unenrolled}
	if former := d.tenancies.get(h.ID); former != nil {
		payee.Former = former.list
	}
	return payee
}

// Payee returns whom a known home pays, and its position.
func (d *Directory) Payee(home string) (_ season.Payee, position int32, known bool) {
	if position, known = d.homes.index[home]; !known {
		return season.Payee{}, 0, false
	}
	return d.payee(&d.homes.rows[position]), position, true
}

// HomesOf returns the homes that have an account, or once had it.
func (d *Directory) HomesOf(account string) (homes []string) {
	for i := range d.homes.rows {
		if h := &d.homes.rows[i]; h.apart == nil && h.Account == account || h.apart != nil && h.apart.imported.Account == account {
			homes = append(homes, h.ID)
		}
	}
	for _, former := range d.tenancies.rows {
		if season.Had(former.list, account) {
			homes = append(homes, former.home)
		}
	}
	slices.Sort(homes)
	return slices.Compact(homes)
}

// tenancies are a home's former accounts. The list is never changed in place.
type tenancies struct {
	home string           `wire:"1"`
	list []season.Tenancy `wire:"2"`
}

func (t *tenancies) key() string { return t.home }

// formerAfter returns a home's former accounts once a row has given it an account. Those are kept for the events before that took over.
// now and doubt are for a row with no date. Below format 6, no time without an account is kept, and a date counts only with a new number.
func formerAfter(payee season.Payee, account string, row *grid.HomeRow, now protocol.Minute, doubt func() uint64, level wire.Level) []season.Tenancy {
	switch raised := level.Has(wire.Format6); {
	case payee.Account != account && raised && row.AccountFrom == 0:
		if payee.Account == "" && len(payee.Former) == 0 { // a first account has no date to doubt
			return nil
		}
		return season.End(payee.Former, season.Tenancy{Account: payee.Account, Until: now, ByClock: true, Import: doubt()})
	case payee.Account != account:
		former := season.Succeed(payee.Former, payee.Account, cmp.Or(row.AccountFrom, now))
		if last := len(former) - 1; !raised && last >= 0 && former[last].Account == "" {
			return former[:last]
		}
		return former
	case row.AccountFrom != 0 && level.Has(wire.Format7):
		return season.Correct(payee.Former, row.AccountFrom)
	case raised && row.AccountFrom != 0:
		return season.Redate(payee.Former, row.AccountFrom)
	}
	return payee.Former
}

// redating says how a row changes the date from which a home's account is paid, if it gives one.
func (d *Directory) redating(home *homeRow, account string, row *grid.HomeRow, level wire.Level) (changes fieldChanges) {
	since := func(former []season.Tenancy) string {
		if len(former) == 0 {
			return ""
		}
		return readable(former[len(former)-1].Until)
	}
	if row.AccountFrom != 0 && level.Has(wire.Format6) {
		payee := d.payee(home)
		compare(&changes, "account_from", since(payee.Former), since(formerAfter(payee, account, row, 0, nil, level)))
	}
	return changes
}

func (d *Directory) setFormerAccounts(home string, former []season.Tenancy) {
	if len(former) > 0 {
		d.tenancies.put(tenancies{home, former})
	} else if d.tenancies.get(home) != nil {
		d.tenancies.remove(home)
	}
}
