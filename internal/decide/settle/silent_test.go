package settle

import (
	"fmt"
	"math"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A crowd is as many copies of the four homes, so its figures should be as many times theirs, which are worked out afresh for each view.
func TestViewsOfManySilentDevicesEstimateTheirGapsOnceAMinute(t *testing.T) {
	const times = 500
	few, crowd := newHomes(), newCrowd(times)
	both := func(do func(*homes)) { do(few); do(crowd) }
	compare := func(when string) (lookups int) {
		want := few.report(1)
		got, _ := crowd.book.Reduction(1, schema.ReductionQuery{}, func(slot grid.Slot) *protocol.Plan { lookups++; return crowd.held(slot) })
		last := len(want.Points) - 1
		for name, pair := range map[string][2]float64{
			"cut": {got.CutKWh, want.CutKWh}, "rebound": {got.ReboundKWh, want.ReboundKWh}, "last minute": {got.Points[last].ReductionKW, want.Points[last].ReductionKW},
		} {
			if math.Abs(pair[0]/times-pair[1]) > 0.01 {
				t.Errorf("%s, the crowd's %s is %.3f for each %.3f", when, name, pair[0]/times, pair[1])
			}
		}
		if got, want := crowd.settlements()[0], few.settlements()[0]; math.Abs(got.BaselineKWh-want.BaselineKWh)+math.Abs(got.ActualKWh-want.ActualKWh) > 0.003 {
			t.Errorf("%s, a row is %+v, want %+v", when, got, want)
		}
		return lookups
	}
	both(func(h *homes) { h.runUntil(start); h.silent = true })
	for _, minute := range []protocol.Minute{start + 40, start + 41, restart + 10} {
		both(func(h *homes) { h.runUntil(minute) })
		for _, second := range []protocol.Millis{0, 10, 50} {
			both(func(h *homes) { h.book.Tick(minute.Start().Add(second*protocol.Second), h.held) })
			if lookups := compare(fmt.Sprintf("at %d min %d s", minute-start, second)); second > 0 && lookups > 0 {
				t.Errorf("a later view in minute %d went through %d gaps again", minute-start, lookups)
			}
		}
	}
	both(func(h *homes) {
		h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: start, End: end + 30, Admitted: 3000})
	})
	compare("after an extension")
	for _, after := range []protocol.Minute{-1, 0, 5} {
		minute := end + 30 + Recovery + after
		both(func(h *homes) { h.runUntil(minute) })
		compare("as its recovery ends")
		both(func(h *homes) { h.book.Tick(minute.Start().Add(10*protocol.Second), h.held) })
		if lookups := compare("as its recovery ends"); lookups > 0 {
			t.Errorf("a later view, %d minutes after the recovery, went through %d gaps again", after, lookups)
		}
	}
	both(func(h *homes) { h.silent = false; h.runUntil(h.now + 10) })
	compare("once they are back")
}

func BenchmarkAViewOfSilentDevices(b *testing.B) {
	for _, minutes := range []protocol.Minute{1, 59} {
		h := newCrowd(1250)
		h.runUntil(start)
		h.silent = true
		h.runUntil(start + minutes)
		h.book.Tick(h.now.Start().Add(10*protocol.Second), h.held)
		b.Run(fmt.Sprint(minutes, " minutes"), func(b *testing.B) {
			for b.Loop() {
				h.report(1)
			}
		})
	}
}

func newCrowd(times int) *homes {
	h := newHomes()
	for i, few := len(h.samples), len(h.samples); i < times*few; i++ {
		s := h.samples[i%few]
		s.Slot, s.Home = grid.Slot(i), fmt.Sprint("H", i)
		h.samples, h.drawn = append(h.samples, s), append(h.drawn, 0)
	}
	return h
}
