package shard

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/cluster/migrate/old/ledger"
	"northmere.example/rebound/internal/cluster/migrate/old/record"
	"northmere.example/rebound/protocol"
)

const (
	// planGrace is how long an ended plan is kept. It is charged nothing, but an
	// owner whose clock has jumped ahead cannot then erase a plan still in force.
	planGrace protocol.Minute = 2 * 60
	// weatherKept is how much past weather stays, for learning from history.
	weatherKept = 31 * protocol.Horizon
	// deviceSetsKept is for how many days an event remembers which devices took part.
	deviceSetsKept record.Day = 14
)

// SetWeather replaces each zone's points from the first given to the last.
type SetWeather struct{ Zones []grid.Weather }

func (w *SetWeather) apply(a *applier) error {
	for _, zone := range w.Zones {
		if len(zone.Points) == 0 {
			continue
		}
		i := slices.IndexFunc(a.Weather, func(known grid.Weather) bool { return known.Zone == zone.Zone })
		if i < 0 {
			i, a.Weather = len(a.Weather), append(a.Weather, grid.Weather{Zone: zone.Zone})
		}
		old := a.Weather[i].Points
		search := func(m protocol.Minute) int {
			at, _ := slices.BinarySearchFunc(old, m, func(t grid.Temperature, m protocol.Minute) int { return int(t.At - m) })
			return at
		}
		from, until := search(zone.Points[0].At), search(zone.Points[len(zone.Points)-1].At+1)
		a.Weather[i].Points = slices.Concat(old[min(search(a.now-weatherKept), from):from], zone.Points, old[max(from, until):])
	}
	return nil
}

// Learn saves what an owner has learned about a section, for the next owner. Only an owner makes one.
type Learn struct {
	Section int32
	// Models, if empty, is left as it was.
	Models, Totals []byte
	// Finals are settlements that will change no more, and move to the record.
	Finals []Final
}

// Final is one event's last figures in a section.
type Final struct {
	Event   protocol.EventID
	Figures []byte
}

func (l *Learn) apply(a *applier) error {
	if l.Section < 0 || int(l.Section) >= len(a.Sections) {
		return fmt.Errorf("section %d is unknown", l.Section)
	}
	section := a.Sections[l.Section]
	if len(l.Models) > 0 {
		section.Models = l.Models
	}
	section.Totals = l.Totals
	for _, final := range l.Finals {
		if e := a.Event(final.Event); e != nil && !slices.Contains(e.Settled, l.Section) {
			e.Settled = append(e.Settled, l.Section)
			row := record.Settlement{Day: e.FirstDay, Event: e.Event, Section: uint32(l.Section), Figures: final.Figures}
			a.result.Record.Settlements = append(a.result.Record.Settlements, row)
		}
	}
	return nil
}

// Retain sets for how many days the record is kept. Zero means for ever.
type Retain struct{ Days int32 }

func (r *Retain) apply(a *applier) error {
	a.RetentionDays = max(0, r.Days)
	return nil
}

// Sweep forgets what has ended: plans, devices that have left, and the record
// past its retention. It frees no charge that time had not freed already.
type Sweep struct {
	// ReportGap is kept for the next owner.
	ReportGap protocol.Millis
}

func (s *Sweep) apply(a *applier) error {
	a.ReportGap = s.ReportGap
	// Going by the earlier of two commands' times, one wild clock reading erases nothing.
	at := min(a.at, a.Clock)
	for i := range a.Transformers {
		a.sweepLedger(int32(i), at.Minute()-planGrace)
	}
	today := record.DayOf(at)
	for _, e := range a.Events {
		if e.LastDay+deviceSetsKept < today {
			e.Planned, e.Armed, e.Overrode = nil, nil, nil
		}
	}
	if a.RetentionDays > 0 && int32(today)-a.RetentionDays > int32(a.FirstDay) && a.FirstDay != 0 {
		a.dropRecord(today-record.Day(a.RetentionDays), at.Minute())
	}
	return nil
}

func (a *applier) sweepLedger(transformer int32, ended protocol.Minute) {
	l := &a.Transformers[transformer].Ledger
	for i := range l.Accounts {
		account := &l.Accounts[i]
		d, expires := &a.Devices[account.Slot], account.Expires(ended)
		account.Expire(ended)
		if account.Departed {
			continue
		}
		if d.UnsureUntil != 0 && d.UnsureUntil <= ended {
			d.UnsureUntil, d.Known = 0, 0
		}
		if d.Standing == Leaving && len(account.Plans) == 0 {
			a.remove(account.Slot)
		} else if expires {
			a.result.Devices = append(a.result.Devices, account.Slot)
		}
	}
	if l.End() == 0 && l.Headroom.Until() <= ended {
		l.Headroom = ledger.Headroom{}
	}
	a.closeAccounts(transformer)
}

// closeAccounts drops the accounts of departed devices that are no longer charged.
func (a *applier) closeAccounts(transformer int32) {
	l := &a.Transformers[transformer].Ledger
	before := len(l.Accounts)
	l.Accounts = slices.DeleteFunc(l.Accounts, func(account ledger.Account) bool { return account.Departed && len(account.Plans) == 0 })
	if len(l.Accounts) == before {
		return
	}
	for i := range l.Accounts {
		if !l.Accounts[i].Departed {
			a.Devices[l.Accounts[i].Slot].Account = int32(i)
		}
	}
	a.changed(transformer)
}

// dropRecord drops the days before keep, but none of an event that is still under way.
func (a *applier) dropRecord(keep record.Day, now protocol.Minute) {
	for _, e := range a.Events {
		if e.Stage == Reserving || max(e.End, e.PlansEnd)+protocol.Horizon > now {
			keep = min(keep, e.FirstDay)
		}
	}
	if keep > a.FirstDay {
		a.Events = slices.DeleteFunc(a.Events, func(e *Event) bool { return e.LastDay < keep })
		a.FirstDay, a.LastDay, a.result.Record.KeepFrom = keep, max(a.LastDay, keep), keep
	}
}

// Code implements codec.Coder.
func (w *SetWeather) Code(c *codec.Codec) { codec.Structs(c, &w.Zones) }

// Code implements codec.Coder.
func (l *Learn) Code(c *codec.Codec) {
	codec.Int(c, &l.Section)
	codec.Bytes(c, &l.Models)
	codec.Bytes(c, &l.Totals)
	codec.Slice(c, &l.Finals, func(c *codec.Codec, f *Final) {
		codec.Int(c, &f.Event)
		codec.Bytes(c, &f.Figures)
	})
}

// Code implements codec.Coder.
func (r *Retain) Code(c *codec.Codec) { codec.Int(c, &r.Days) }

// Code implements codec.Coder.
func (s *Sweep) Code(c *codec.Codec) { codec.Int(c, &s.ReportGap) }
