package backend

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/text/currency"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const longestSeason = 367 * protocol.Horizon

// Programmes implements api.Programmes.
func (b *Backend) Programmes(ctx context.Context) ([]schema.Programme, error) {
	return read(ctx, b, surely((*control.State).Programmes))
}

// SetProgramme implements api.Programmes.
func (b *Backend) SetProgramme(ctx context.Context, by string, terms schema.Programme) error {
	unit, unknown := currency.ParseISO(terms.Currency)
	millionths, readable := season.ParseRate(terms.RatePerKWh)
	span := spanOf(terms.From, terms.Until)
	switch err := identity.CheckName(terms.Name); {
	case err != nil:
		return schema.Errorf(schema.Invalid, "%v", err)
	case unknown != nil:
		return schema.Errorf(schema.Invalid, "%q is not a currency; give its ISO 4217 code, such as USD", terms.Currency)
	case !readable:
		return schema.Errorf(schema.Invalid, "the rate %q is not a decimal below a million, with up to %d places; write it as 0.55", terms.RatePerKWh, season.RateDigits)
	case span.Until <= span.From || span.Until-span.From > longestSeason:
		return schema.Errorf(schema.Invalid, "a season must end after it begins, and last at most a year")
	case terms.MaxHours > 0 && minutesOf(terms.MaxHours) == 0, terms.MaxHoursPerDay > 0 && minutesOf(terms.MaxHoursPerDay) == 0:
		return schema.Errorf(schema.Invalid, "a limit on hours is at least a minute; leave it out for none")
	}
	arrival := api.ArrivalOf(ctx)
	var refusal *schema.Error
	zone, err := read(ctx, b, func(s *control.State) (*time.Location, error) {
		if _, unknown := s.FindProgramme(terms.Name); terms.New && unknown == nil {
			refusal = &schema.Error{Code: schema.Conflict, Message: fmt.Sprintf("a programme is already named %q; nothing was changed, so look at its terms", terms.Name)}
		} else if terms.New { // it must still be unknown when the command is applied
			arrival.ExpectedVersion = cmp.Or(arrival.ExpectedVersion, s.ProgrammeVersion(terms.Name))
		}
		return localtime.Zone(s.Settings().TimeZone)
	})
	if err != nil {
		return err
	}
	digits, _ := currency.Standard.Rounding(unit)
	terms.Version, terms.New = 0, false // a repeat of the request finds both changed
	_, err = b.dispatch(api.AsStep(api.WithArrival(ctx, arrival), "", terms), control.Command{By: by, Refusal: refusal, Change: &control.Programme{
		Name: terms.Name, Rate: season.Rate{Millionths: millionths, Currency: unit.String(), Digits: int32(digits)},
		Limits: season.Limits{
			Days:   daysOf(span, zone),
			Events: int32(terms.MaxEvents), Minutes: minutesOf(terms.MaxHours), DayEvents: int32(terms.MaxEventsPerDay), DayMinutes: minutesOf(terms.MaxHoursPerDay),
		},
	}})
	return err
}

func minutesOf(hours float64) protocol.Minute { return protocol.Minute(math.Round(60 * hours)) }

func minuteOf(t time.Time) protocol.Minute { return protocol.InstantOf(schema.NextMinute(t)).Minute() }

func spanOf(from, until time.Time) grid.Span {
	return grid.Span{From: minuteOf(from), Until: minuteOf(until)}
}

// daysOf returns a span's ends, and each local midnight between them.
func daysOf(span grid.Span, zone *time.Location) []protocol.Minute {
	days := []protocol.Minute{span.From}
	for year, month, day := span.From.Start().Time().In(zone).Date(); days[len(days)-1] < span.Until; day++ {
		days = append(days, min(span.Until, minuteOf(localtime.StartOfDay(time.Date(year, month, day+1, 0, 0, 0, 0, time.UTC), zone))))
	}
	return days
}

// RemoveProgramme implements api.Programmes.
func (b *Backend) RemoveProgramme(ctx context.Context, by, name string) error {
	return b.order(ctx, by, "", &control.RemoveProgramme{Name: name})
}

// describeSeason says what a home has used of its programme's limits, and which events they keep it out of.
func (b *Backend) describeSeason(ctx context.Context, view *schema.Home, holder grid.Shard) error {
	if programmes, _ := peek(b, surely((*control.State).Programmes)); len(programmes) == 0 {
		return nil
	}
	if err := b.syncShards(ctx, []grid.Shard{holder}); err != nil {
		return err
	}
	now, use := b.Host.Clock.Now().Minute(), new(season.Use)
	b.Host.PeekShard(holder, func(s *shard.State) {
		home := s.FindHome(view.ID)
		if home == nil {
			return
		}
		use = s.Served(home, now)
		for _, e := range s.Events {
			if e.End > now-2*protocol.Horizon && s.InScope(&e.Order, home.Behind()) && s.Spared(home, e, now) {
				view.SparedFrom = append(view.SparedFrom, e.Event)
			}
		}
	})
	b.Host.PeekControl(func(s *control.State) {
		if p, running := s.ProgrammeAt(now); running {
			used := useOf(use, p.Season(), now, view.Unenrolled || view.Medical)
			view.Season = &schema.HomeSeason{Programme: s.DescribeProgramme(p), Events: used.Events, Hours: used.Hours, BookedEvents: used.BookedEvents, BookedHours: used.BookedHours}
		}
	})
	return nil
}

// checkLimits refuses an extension that would take a home past its programme's limits. To let those homes go instead would break the promise already made.
// It marks the command with what it went by, so that of two extensions at once the second is checked again.
func (b *Backend) checkLimits(ctx context.Context, command *control.Command) error {
	revise, ok := command.Change.(*control.Revise)
	if !ok || revise.ByMin <= 0 {
		return nil
	}
	event, shards, err := b.event(ctx, revise.Event)
	var programme control.Programme
	if b.Host.PeekControl(func(s *control.State) { programme, _ = s.ProgrammeAt(minuteOf(event.Call.Start)) }); err != nil || !programme.Any() {
		return err
	}
	schedule, err := b.settledSchedule(ctx, revise.Event, shards)
	if err == nil {
		err = b.syncShards(ctx, shards)
	}
	if err != nil {
		return err
	}
	command.Checked = schedule.Mark
	end, over := schedule.Ends[revise.Event], 0
	latest := end + revise.ByMin
	for _, id := range shards {
		b.Host.PeekShard(id, func(s *shard.State) {
			if e := s.Event(revise.Event); e != nil {
				homes, limit := s.Overstayers(e, end+revise.ByMin, b.Host.Clock.Now().Minute(), schedule.Ends)
				over, latest = over+homes, min(latest, limit)
			}
		})
	}
	if over == 0 {
		return nil
	}
	return schema.Errorf(schema.Conflict, "that would take %s past the hours that programme %q allows, and the event has %s to spare; a new event would take the homes that have hours left",
		schema.Count(over, "home"), programme.Name, schema.Count(int(max(0, latest-end)), "minute"))
}
