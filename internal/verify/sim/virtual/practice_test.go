package virtual

import (
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/schema"
)

// onPracticeFleet sits an operator down before the fleet of `rebound demo --stay`, on its Thursday at 16:40 and with no events.
func onPracticeFleet(t *testing.T, work func(*desk)) {
	short.Skip(t)
	t.Parallel()
	atDesk(t, practiceFleet(t), work)
}

func practiceFleet(t *testing.T) *scenario.Scenario {
	text := string(must[[]byte](t)(os.ReadFile(scenarioFolder + "living-fleet.yaml")))
	text, _, _ = strings.Cut(strings.Replace(text, "start: d1 12:00", "start: d4 16:30", 1), "timeline:")
	return parse(t, text)
}

// callBesideAnother calls all that the west has left beside an event of the whole fleet.
func (d *desk) callBesideAnother() schema.Event {
	d.wait(5 * time.Minute)
	d.call(schema.Call{Start: d.in(10), DurationMin: 120, AskKWPerHome: 0.8})
	d.wait(time.Minute)
	return d.call(schema.Call{Scope: schema.Scope{"west"}, Start: d.in(10), DurationMin: 120, AllAvailable: true})
}

func (d *desk) tryExtension(event schema.Event) float64 {
	result, err := d.change(event.ID, schema.ChangeRequest{ByMin: 30, DryRun: true})
	d.check(err)
	return result.BookedKW + result.MovingKW
}

func TestAnExtensionBesideAnotherEventIsBookedAsItWasShown(t *testing.T) {
	onPracticeFleet(t, func(d *desk) {
		event := d.callBesideAnother()
		d.wait(27*time.Minute + 30*time.Second)
		for range 8 {
			shown := d.tryExtension(event)
			d.wait(20 * time.Second)
			_, err := d.change(event.ID, schema.ChangeRequest{ByMin: 30, ShownKW: &shown})
			d.wait(20 * time.Second)
			if booked := d.event(event.ID).AdmittedAt(event.End); err != nil || booked < 0.99*shown || shown < 0.9*event.AdmittedKW {
				d.Errorf("an event of %.1f kW was shown %.1f for its extension, and got %.1f (error: %v)", event.AdmittedKW, shown, booked, err)
				return
			}
			_, err = d.change(event.ID, schema.ChangeRequest{ByMin: -30})
			d.check(err)
			d.wait(time.Minute)
		}
	})
}

// morningAndEvening returns tomorrow's two peaks, which ask for all that both can have in full.
func (d *desk) morningAndEvening() []schema.Peak {
	start := d.Now().Truncate(time.Hour).Add(14 * time.Hour)
	peaks := []schema.Peak{{Start: start, DurationMin: 180, AskKW: 1000}, {Start: start.Add(10 * time.Hour), DurationMin: 180, AskKW: 1000}}
	kW := d.trySeries(peaks)
	peaks[0].AskKW, peaks[1].AskKW = min(kW[0], kW[1]), min(kW[0], kW[1])
	return peaks
}

func TestAMorningThatIsMovedOrCalledAgainKeepsWhatItHad(t *testing.T) {
	onPracticeFleet(t, func(d *desk) {
		peaks := d.morningAndEvening()
		morning := d.callSeries(peaks)[0]
		d.wait(2 * time.Minute)
		moved, err := d.change(morning.ID, schema.ChangeRequest{Amend: &schema.Amendment{Start: peaks[0].Start.Add(time.Hour)}})
		d.check(err)
		_, err = d.change(moved.Event.ID, schema.ChangeRequest{Cancel: true})
		d.check(err)
		d.wait(5 * time.Minute)
		if again := d.call(peaks[0].Call("")); min(moved.Event.AdmittedKW, again.AdmittedKW) < 0.99*morning.AdmittedKW || morning.AdmittedKW == 0 {
			d.Errorf("it had %.1f kW, and gets %.1f an hour later, and %.1f if it is called again", morning.AdmittedKW, moved.Event.AdmittedKW, again.AdmittedKW)
		}
	})
}

func TestNoPeakIsCalledIfOneWouldNotGetItsFigure(t *testing.T) {
	onPracticeFleet(t, func(d *desk) {
		peaks := d.morningAndEvening()
		peaks[1].AskKW = 1000
		shown := d.trySeries(peaks)
		peaks[0].ShownKW, peaks[1].ShownKW = &shown[0], new(1.03*shown[1])
		_, err := d.CallSeries(d.Context(), "ana", schema.Series{RequestID: "series", Peaks: peaks})
		if events, _ := d.Events(d.Context()); schema.CodeOf(err) != schema.Conflict || len(events) > 0 {
			d.Errorf("%d events were made (error: %v)", len(events), err)
		}
	})
}

func TestACeilingThatBindsBesideAnotherEventIsNamed(t *testing.T) {
	onPracticeFleet(t, func(d *desk) {
		call := schema.Call{Start: d.in(30), DurationMin: 120, AskKWPerHome: 0.6}
		d.call(call)
		d.wait(2 * time.Minute)
		call.AskKWPerHome = 3
		usual := d.preview(call)
		call.ReboundCeilingPct = 70
		if lower := d.preview(call); usual.Limited["promised"] == 0 || lower.FirmKW > usual.FirmKW/2 || lower.Limited["feeder_ceiling"] <= lower.Limited["promised"] {
			d.Errorf("%.1f kW are limited by %v, and under a ceiling of 70%% %.1f by %v", usual.FirmKW, usual.Limited, lower.FirmKW, lower.Limited)
		}
	})
}

// firmOfWeek returns the week's figure for an hour, once it is worked out.
func (d *desk) firmOfWeek(start time.Time) float64 {
	for range 600 {
		week, err := d.Week(d.Context(), schema.WeekQuery{DurationMin: 180})
		d.check(err)
		for _, hour := range week.Hours {
			if hour.Start.Equal(start) && hour.FirmKW != nil {
				return *hour.FirmKW
			}
		}
		d.wait(100 * time.Millisecond)
	}
	return math.NaN()
}

func TestALowerRatingNamesThePeaksThatItPutsAtStake(t *testing.T) {
	onPracticeFleet(t, func(d *desk) {
		peaks := d.morningAndEvening()
		for i := range peaks {
			peaks[i].Scope, peaks[i].AskKW = schema.Scope{"west"}, 1000
		}
		events := d.callSeries(peaks)
		d.call(schema.Call{Scope: schema.Scope{"east"}, Start: peaks[0].Start.Add(48 * time.Hour), DurationMin: 60, AskKW: 20})
		free := schema.Call{Start: peaks[1].Start.Add(24 * time.Hour), DurationMin: 180}
		before := d.firmOfWeek(free.Start)
		ratings := schema.Ratings{Feeders: []schema.FeederRating{{Name: "oak", LimitKW: new(250.0)}, {Name: "meadow", LimitKW: new(90.0)}}}
		result, err := d.Rate(d.Context(), "ana", ratings, schema.ImportOptions{Confirm: true})
		if d.check(err); len(result.AtStake) != 2 || result.AtStake[1].Event != events[1].ID {
			d.Errorf("these are at stake: %+v", result.AtStake)
		}
		var fall *schema.Shortfall
		for range 6 {
			d.wait(time.Minute)
			fall = d.event(events[0].ID).Shortfall
		}
		if fall == nil || fall.Causes[0] != schema.CauseFeederLimit {
			d.Errorf("the morning's shortfall is %+v", fall)
		}
		if week, offer := d.firmOfWeek(free.Start), d.preview(free); !(week < 0.9*before) || math.Abs(week-offer.FirmKW) > 0.05*week {
			d.Errorf("the week offered %.1f kW and now offers %.1f, where a preview gives %.1f", before, week, offer.FirmKW)
		}
	})
}
