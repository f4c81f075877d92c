package audit

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// payTolerance is how far the credit for a large event may be from its true reduction, as for a report.
const payTolerance = 0.1

// served returns the events that the plans sent to a home named.
func (home *Home) served() map[protocol.EventID]bool {
	served := map[protocol.EventID]bool{}
	for _, d := range home.Devices {
		for _, plan := range d.Sent {
			for _, id := range plan.Events {
				served[id] = true
			}
		}
	}
	return served
}

func (v *Verdict) checkProgrammeLimits(h *History, events map[protocol.EventID]schema.Event) {
	type use struct {
		events int
		hours  float64
	}
	terms, spent := h.Winter.Programme, 0
	for _, t := range h.Transformers {
		for _, home := range t.Homes {
			season, days := use{}, map[string]use{}
			for id := range home.served() {
				event := events[id]
				if hours, day := event.End.Sub(event.Call.Start).Hours(), event.Call.Start.UTC().Format(time.DateOnly); hours > 0 {
					season, days[day] = use{season.events + 1, season.hours + hours}, use{days[day].events + 1, days[day].hours + hours}
				}
			}
			v.expect(season.events <= terms.MaxEvents && season.hours <= terms.MaxHours, Programmes, "%s had plans for %d events and %g hours in the season", home.ID, season.events, season.hours)
			for day, used := range days {
				v.expect(used.events <= terms.MaxEventsPerDay && used.hours <= terms.MaxHoursPerDay, Programmes, "%s had plans for %d events and %g hours on %s", home.ID, used.events, used.hours, day)
			}
			if season.events == terms.MaxEvents {
				spent++
			}
		}
	}
	v.figure("%d homes served all the events that their programme allows", spent)
}

// checkStatement prices the settlement's rows afresh, and requires every copy to have the statement as it was issued.
func (v *Verdict) checkStatement(h *History, events map[protocol.EventID]schema.Event) {
	issued := h.Winter.Issued
	if !v.expect(len(issued.Statements) == 1, Programmes, "%d statements were issued for one day", len(issued.Statements)) {
		return
	}
	statement := issued.Statements[0]
	for _, held := range h.Copies {
		same := reflect.DeepEqual(held.Books.Statements, issued.Statements) && reflect.DeepEqual(held.Books.Lines, issued.Lines)
		v.expect(same, Programmes, "%s has other statements than the one issued", held.Holder)
		v.expect(reflect.DeepEqual(held.Books.Rows, issued.Rows), Programmes, "%s has other final rows than those that were paid", held.Holder)
	}
	for _, event := range h.cuts() {
		if (Span{statement.From, statement.Until}).covers(event.Call.Start) {
			v.checkRows(h, event, slices.DeleteFunc(slices.Clone(issued.Rows), func(row schema.Settlement) bool { return row.Event != event.ID }))
		}
	}
	rate, _ := strconv.ParseFloat(h.Winter.Programme.RatePerKWh, 64) // the run's own figure
	owed, total := map[string]int64{}, int64(0)
	for _, row := range issued.Rows {
		v.expect(events[row.Event].Call.Start.Before(statement.Until), Programmes, "%s is paid for event %d, of a later period", row.Home, row.Event)
		// Watt-hours times millionths are in units of 1e-7 cents.
		cents := (int64(math.Round(1000*max(0, row.ReductionKWh)))*int64(math.Round(1e6*rate)) + 5e6) / 1e7
		owed[h.home(row.Home).Account] += cents
		total += cents
	}
	for _, line := range issued.Lines {
		v.expect(line.Amount == money(owed[line.Account]), Programmes, "account %s is paid %s, and is owed %s", line.Account, line.Amount, money(owed[line.Account]))
		delete(owed, line.Account)
	}
	v.expect(len(owed) == 0 && statement.Amount == money(total), Programmes, "the statement comes to %s of %s, and lacks %d accounts", statement.Amount, money(total), len(owed))
	v.figure("statement: %s for %d rows in %d lines", statement.Amount, len(issued.Rows), len(issued.Lines))
}

// checkRows compares one event's settlement with what its homes were sent and truly drew.
func (v *Verdict) checkRows(h *History, event schema.Event, rows []schema.Settlement) {
	cut, count := Span{event.Call.Start, event.End}, map[string]int{}
	v.expect(len(rows) > 0, Programmes, "event %d was admitted %.0f kW, and pays nobody", event.ID, event.AdmittedKW)
	var creditKWh, statedKWh, drawnKWh, baselineKWh float64
	for _, row := range rows {
		home := h.home(row.Home)
		count[row.Home]++
		v.expect(row.Final && count[row.Home] == 1 && (home.served()[event.ID] || row.ReductionKWh <= 0), Programmes, "this row is provisional, repeated, or for a home with no plan: %+v", row)
		creditKWh, statedKWh, baselineKWh = creditKWh+row.ReductionKWh, statedKWh+row.ActualKWh, baselineKWh+row.BaselineKWh
		for _, hour := range h.hoursOf(home, cut) {
			drawnKWh += hour.DevicesKWh
		}
	}
	for _, home := range h.homesIn(event) {
		held := slices.ContainsFunc(home.Devices, func(d *Device) bool {
			plan := d.heldAt(cut.From)
			return slices.Contains(plan.Events, event.ID) && valueAt(plan.Caps, minuteOf(cut.From)) == 0
		})
		v.expect(!held || count[home.ID] > 0, Programmes, "%s was held in event %d, and has no row", home.ID, event.ID)
	}
	v.expect(math.Abs(statedKWh-drawnKWh) <= energyTolerance*baselineKWh, Programmes, "event %d is settled on a draw of %.1f kWh, which was really %.1f", event.ID, statedKWh, drawnKWh)
	l := h.loadOf(h.under(event)...)
	trueKWh := l.mean(cut).reduction() * cut.Until.Sub(cut.From).Hours()
	v.expect(l.homes < confidentHomes || math.Abs(creditKWh-trueKWh) <= payTolerance*trueKWh, Programmes, "event %d is credited with %.0f kWh, and gave %.0f", event.ID, creditKWh, trueKWh)
	v.figure("event %d: credited %.0f kWh, gave %.0f; settled on a draw of %.0f kWh, drew %.0f", event.ID, creditKWh, trueKWh, statedKWh, drawnKWh)
}

func money(cents int64) string { return fmt.Sprintf("%d.%02d", cents/100, cents%100) }
