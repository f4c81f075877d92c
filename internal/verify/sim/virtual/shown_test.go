package virtual

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

var (
	dryRuns   = flag.Int("dry-runs", 10, "how many dry runs must agree")
	deskAfter = flag.Int("desk-after", 10, "the minutes for which a fleet has reported when its operator begins")
)

// question is something that an operator may try, and then confirm. Each has a figure for every peak.
type question struct {
	// try gives a dry run's figures. Unless askKW is zero, it takes the place of the question's own ask.
	try func(askKW float64) []float64
	// confirm gives the figures that were booked. A peak that was refused has zero, and if all were it gives nil.
	confirm func(shown []float64) []float64
}

var questions = []struct {
	name string
	pose func(*desk) question
}{{"call", (*desk).poseCall}, {"extension", (*desk).poseExtension}, {"amendment", (*desk).poseAmendment}, {"series", (*desk).poseSeries}}

// drawCall returns a call that starts at one of some minutes ahead.
func (d *desk) drawCall(notices ...int) schema.Call {
	return schema.Call{
		Scope: oneOf[schema.Scope](d, nil, nil, schema.Scope{"ash"}), Start: d.in(oneOf(d, notices...)),
		DurationMin: oneOf(d, 60, 120, 180), AskKWPerHome: oneOf(d, 0.3, 0.6, 3, 3),
	}
}

func withAsk(call schema.Call, askKW float64) schema.Call {
	if askKW > 0 {
		call.AskKW, call.AskKWPerHome = askKW, 0
	}
	return call
}

func admitted(events ...schema.Event) (kW []float64) {
	for _, e := range events {
		kW = append(kW, e.AdmittedKW)
	}
	if slices.Max(kW) == 0 {
		return nil
	}
	return kW
}

func (d *desk) poseCall() question {
	call := d.drawCall(15, 15, 60, 240, 900)
	return question{
		try: func(askKW float64) []float64 { return []float64{d.preview(withAsk(call, askKW)).FirmKW} },
		confirm: func(shown []float64) []float64 {
			call.ShownKW = &shown[0]
			return admitted(d.call(call))
		},
	}
}

func (d *desk) poseExtension() question {
	call, change := d.drawCall(10), schema.ChangeRequest{ByMin: oneOf(d, 30, 30, 60)}
	event := d.call(call)
	if event.Decision == schema.Refused {
		return question{}
	}
	d.wait(time.Duration(oneOf(d, 5, 20, 40)) * time.Minute)
	return question{
		try: func(float64) []float64 {
			result, err := d.change(event.ID, schema.ChangeRequest{ByMin: change.ByMin, DryRun: true})
			d.check(err)
			return []float64{result.BookedKW + result.MovingKW}
		},
		confirm: func(shown []float64) []float64 {
			change.ShownKW = &shown[0]
			_, err := d.change(event.ID, change)
			d.wait(20 * time.Second)
			after := d.event(event.ID)
			if schema.CodeOf(err) == schema.Conflict && after.End.Equal(event.End) {
				return nil
			}
			d.check(err)
			return []float64{max(after.AdmittedAt(after.End.Add(-time.Minute)), 0.001)} // it was made, so nothing is too little
		},
	}
}

func (d *desk) poseAmendment() question {
	call := d.drawCall(60, 240, 900)
	event := d.call(call)
	if event.Decision == schema.Refused {
		return question{}
	}
	d.wait(3 * time.Minute)
	to := schema.Amendment{Start: call.Start.Add(time.Duration(oneOf(d, -30, 30, 60)) * time.Minute)}
	return question{
		try: func(askKW float64) []float64 {
			result, err := d.change(event.ID, schema.ChangeRequest{Amend: &schema.Amendment{Start: to.Start, AskKW: askKW}, DryRun: true})
			if d.check(err); err != nil {
				return []float64{0}
			}
			return []float64{result.Preview.Offers[0].FirmKW}
		},
		confirm: func(shown []float64) []float64 {
			result, err := d.change(event.ID, schema.ChangeRequest{Amend: &to, ShownKW: &shown[0]})
			if d.check(err); result.Event.Decision == schema.Refused && d.event(event.ID).Cancelled {
				d.Error("the amendment was refused, and the event is cancelled")
			}
			return admitted(result.Event)
		},
	}
}

// drawPeaks returns a morning's and an evening's peak, or the like.
func (d *desk) drawPeaks(askKW float64) []schema.Peak {
	first := withAsk(d.drawCall(60, 240, 780), askKW).Peak()
	second := first
	second.Start = first.Start.Add(time.Duration(oneOf(d, 6, 10, 10)) * time.Hour)
	return []schema.Peak{first, second}
}

func (d *desk) poseSeries() question {
	peaks := d.drawPeaks(0)
	return question{
		try: func(askKW float64) []float64 {
			return d.trySeries([]schema.Peak{withAsk(peaks[0].Call(""), askKW).Peak(), withAsk(peaks[1].Call(""), askKW).Peak()})
		},
		confirm: func(shown []float64) []float64 {
			peaks[0].ShownKW, peaks[1].ShownKW = &shown[0], &shown[1]
			return admitted(d.callSeries(peaks)...)
		},
	}
}

// callAnother books an event for most operators to work beside.
func (d *desk) callAnother() {
	if other := d.drawCall(10, 10, 120, 480, 1200); d.dice.IntN(4) > 0 {
		other.AskKWPerHome = oneOf(d, 0.2, 0.4, 0.6)
		event := d.call(other)
		d.Logf("beside %s", told(event))
		d.wait(2 * time.Minute)
	}
}

func told(e schema.Event) string {
	return fmt.Sprintf("%v %s to %s, %.1f of %.1f kW", e.Call.Scope, e.Call.Start.Format("2 15:04"), e.End.Format("15:04"), e.AdmittedKW, e.AskedKW)
}

// rates counts how often each statement holds. A planner is judged by rates, since any one fleet may truly change between two questions.
type rates struct {
	sync.Mutex
	held, tried map[string]int
}

// newRates fails a test, once it is over, if a statement held in fewer cases than its percentage.
func newRates(t *testing.T, leastPct map[string]int) *rates {
	r := &rates{held: map[string]int{}, tried: map[string]int{}}
	t.Cleanup(func() {
		for _, statement := range slices.Sorted(maps.Keys(leastPct)) {
			held, tried := r.held[statement], r.tried[statement]
			if t.Logf("%s: %d of %d", statement, held, tried); tried == 0 || held < tried*leastPct[statement]/100 {
				t.Errorf("%s should hold in %d%% of cases", statement, leastPct[statement])
			}
		}
	})
	return r
}

func (r *rates) note(d *desk, statement string, holds bool, figures ...any) {
	r.Lock()
	defer r.Unlock()
	d.Logf("%s %s %t %.1f", d.Name(), statement, holds, figures)
	if r.tried[statement]++; holds {
		r.held[statement]++
	}
}

func TestWhatWasShownIsWhatIsBooked(t *testing.T) {
	short.Skip(t)
	r := newRates(t, map[string]int{"agree": 90, "more": 90, "kept": 100, "taken": 95})
	for i, kind := range questions {
		t.Run(kind.name, func(t *testing.T) {
			eachSeed(t, 3, func(t *testing.T, seed int64) {
				atDesk(t, drawnFleet(t, 4*seed+int64(i)), func(d *desk) {
					d.callAnother()
					q := kind.pose(d)
					if q.try == nil {
						return
					}
					d.checkAgreement(q, r)
					if kind.name != "extension" {
						d.checkAskingForMore(q, r)
					}
					d.checkConfirmation(q, r)
				})
			})
		})
	}
}

func (d *desk) checkAgreement(q question, r *rates) {
	var runs [][]float64
	for range *dryRuns {
		runs = append(runs, q.try(0))
		d.wait(75 * time.Second / time.Duration(*dryRuns))
	}
	holds := true
	for _, a := range runs {
		for _, b := range runs {
			for i := range a {
				holds = holds && a[i] >= 0.98*b[i]
			}
		}
	}
	r.note(d, "agree", holds, runs)
}

func (d *desk) checkAskingForMore(q question, r *rates) {
	most := slices.Max(q.try(3 * float64(d.homes)))
	var got [][]float64
	holds := true
	for _, share := range []float64{0.5, 0.8, 0.95, 1.05, 1.3, 2, 5} {
		kW := q.try(max(share*most, 20*share))
		for _, less := range got {
			holds = holds && sum(kW) >= 0.99*sum(less)
		}
		got = append(got, kW)
	}
	r.note(d, "more", holds, most, got)
}

func (d *desk) checkConfirmation(q question, r *rates) {
	shown := q.try(0)
	if slices.Max(shown) == 0 {
		return
	}
	d.wait(time.Duration(oneOf(d, 5, 20, 90)) * time.Second)
	booked := q.confirm(shown)
	holds, taken := true, booked != nil
	for i := range booked {
		taken = taken && (booked[i] > 0 || shown[i] == 0)
		holds = holds && (booked[i] == 0 || booked[i] >= 0.99*shown[i])
	}
	r.note(d, "kept", holds, shown, booked)
	r.note(d, "taken", taken, shown, booked)
}

// moveAndCallAgain books a series, tries its first peak at another time, and then cancels that and calls it again.
// It notes whether each gets nine tenths of what a fresh series would, since the series has had a little more notice.
func (d *desk) moveAndCallAgain(r *rates) {
	d.callAnother()
	peaks := d.drawPeaks(3 * float64(d.homes))
	if both := slices.Min(d.trySeries(peaks)); both == 0 {
		return
	} else if d.dice.IntN(3) > 0 {
		peaks[0].AskKW, peaks[1].AskKW = both, both
	}
	moved := slices.Clone(peaks)
	moved[0].Start = moved[0].Start.Add(time.Duration(oneOf(d, -30, 60, 60)) * time.Minute)
	fresh := d.trySeries(moved)
	events := d.callSeries(peaks)
	if events[0].Decision == schema.Refused {
		return
	}
	d.wait(2 * time.Minute)
	result, err := d.change(events[0].ID, schema.ChangeRequest{Amend: &schema.Amendment{Start: moved[0].Start}, DryRun: true})
	if d.check(err); err != nil {
		return
	}
	gets := result.Preview.Offers[0].FirmKW
	r.note(d, "moved", gets >= 0.9*fresh[0], admitted(events...), fresh, gets)
	_, err = d.change(events[0].ID, schema.ChangeRequest{Cancel: true})
	d.check(err)
	d.wait(5 * time.Minute)
	again := d.call(peaks[0].Call(""))
	r.note(d, "again", again.AdmittedKW >= 0.9*events[0].AdmittedKW, admitted(events...), again.AdmittedKW)
}

func TestAPeakThatIsMovedOrCalledAgainGetsWhatAFreshSeriesWould(t *testing.T) {
	short.Skip(t)
	r := newRates(t, map[string]int{"moved": 75, "again": 60})
	eachSeed(t, 8, func(t *testing.T, seed int64) {
		atDesk(t, drawnFleet(t, seed), func(d *desk) { d.moveAndCallAgain(r) })
	})
}

func TestSomePeaksThatAreCalledAgainStillGetLess(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRates(t, nil)
	for _, seed := range []int64{1008, 1020, 1021} {
		atDesk(t, drawnFleet(t, seed), func(d *desk) { d.moveAndCallAgain(r) })
	}
	knownbug.Expect(t, "peak_called_again_can_get_less", r.held["again"] != r.tried["again"],
		"%v of %v get as much. If all do, look for other seeds", r.held["again"], r.tried["again"])
}

func TestAFleetsOfferStillDipsInItsFirstMinutes(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	atDesk(t, drawnFleet(t, 1021), func(d *desk) {
		call := schema.Call{Start: d.in(780), DurationMin: 120, AskKWPerHome: 3}
		var kW []float64
		for range 6 {
			kW = append(kW, d.preview(call).FirmKW)
			d.wait(2 * time.Minute)
		}
		knownbug.Expect(t, "young_fleets_offer_dips", slices.Min(kW) <= 0.8*slices.Max(kW), "it is offered %.0f kW. If that is steady, look for another seed", kW)
	})
}

func sum(kW []float64) (all float64) {
	for _, each := range kW {
		all += each
	}
	return all
}

func TestEachStepOfAShapeGetsItsShare(t *testing.T) {
	short.Skip(t)
	r := newRates(t, map[string]int{"mean": 100, "deeper": 98})
	eachSeed(t, 8, func(t *testing.T, seed int64) {
		atDesk(t, drawnFleet(t, seed), func(d *desk) {
			peaks := d.drawPeaks(0)
			peaks[0].Start = d.in(oneOf(d, 1, 5, 10, 60, 780))
			for i := range peaks {
				peaks[i].DurationMin, peaks[i].AskKWPerHome = 0, 0
				for range oneOf(d, 2, 3, 4) {
					peaks[i].Shape = append(peaks[i].Shape, schema.AskStep{ForMin: oneOf(d, 8, 13, 20, 29, 60), AskKWPerHome: oneOf(d, 0.3, 0.5, 0.8, 1.3, 2)})
				}
			}
			peaks[1].Start = peaks[0].Start.Add(time.Duration(peaks[0].Call("").Length()+oneOf(d, 0, 10, 40, 120, 420)) * time.Minute)
			for _, e := range d.callSeries(peaks) {
				var mean float64
				var figures [][2]float64
				holds := true
				for _, step := range e.Steps {
					mean += step.AdmittedKW * step.Until.Sub(step.From).Minutes() / float64(e.Call.DurationMin)
					figures = append(figures, [2]float64{step.AskedKW, step.AdmittedKW})
					for _, other := range e.Steps {
						holds = holds && (step.AskedKW <= other.AskedKW || step.AdmittedKW >= 0.9*other.AdmittedKW)
					}
				}
				r.note(d, "mean", math.Abs(mean-e.AdmittedKW) < 0.01, mean, e.AdmittedKW)
				r.note(d, "deeper", holds, float64(e.ID), figures)
			}
		})
	})
}
