package settle

import (
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/protocol"
)

func TestASecondShedTakesNothingFromTheFirst(t *testing.T) {
	h := newHomes()
	h.absent = []grid.Slot{0, 1}
	h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: start, End: end - 15, Shed: true, Only: []string{"T1"}})
	h.book.SetEvent(Event{ID: 2, Feeder: "F", Start: start + 5, End: end, Shed: true, Only: []string{"T1"}})
	h.runUntil(end + 120)
	near(t, "the first's kW", h.report(1).MeanKW, 2)
	near(t, "the second's kWh, which are those after the first", h.report(2).CutKWh, 0.5)
	near(t, "the second's rebound", h.report(2).ReboundKWh, 0.5)
}

func TestAMorningsReboundEndsBeforeTheEveningsPreheating(t *testing.T) {
	const evening = end + 7*60
	h := newHomes()
	h.book.SetEvent(Event{ID: 2, Feeder: "F", Start: evening, End: evening + 120, Admitted: 3000})
	h.absent = []grid.Slot{0, 1}
	h.runUntil(end + 120)
	h.plan = &protocol.Plan{
		Version: 2, Events: []protocol.EventID{2}, AdoptBy: evening - 60, CutEnd: evening + 120, Boost: 90, BoostUntil: evening,
		Caps: protocol.Schedule{}.Then(evening-60, 2000).Then(evening, 0).Then(evening+120, 3000).Then(evening+150, protocol.Free),
	}
	h.runUntil(evening + 240)
	near(t, "the morning's rebound", h.report(1).ReboundKWh, 2)
	near(t, "the evening's", h.report(2).ReboundKWh, 2)
}

func TestTheReportsReboundIsThatOfTheRows(t *testing.T) {
	h := newHomes()
	h.book.Forget(1)
	h.book.SetEvent(Event{ID: 2, Feeder: "F", Start: start, End: end, Admitted: 2000})
	h.draw = func(home int, planned protocol.Watts) protocol.Watts { return []protocol.Watts{1400, planned}[home/2] }
	h.runUntil(end + 120)
	rows, _ := h.book.Settlements(2, h.held)
	near(t, "the report's rebound", h.report(2).ReboundKWh, 2)
	near(t, "the rows'", rows[0].ReboundKWh+rows[1].ReboundKWh, 2)
}

func TestAMoveAfterTheCutChangesNoRow(t *testing.T) {
	h := newHomes()
	h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: start, End: end, Admitted: 2000, Only: []string{"T1"}})
	h.absent = []grid.Slot{1}
	plan := h.plan
	h.acknowledged = &protocol.Plan{}
	h.runUntil(start - 5)
	h.acknowledged = plan
	h.runUntil(end + 5)
	h.samples[0].Transformer, h.samples[3].Transformer = "T1", "T0"
	h.runUntil(end + 120)
	rows, moved := h.book.Settlements(1, h.held)
	rows = append(rows, Join(moved)...)
	if len(rows) != 2 || rows[1].Home != "H3" || rows[1].Transformer != "T1" || !slices.Equal(credits(rows), []float64{1, 1}) {
		t.Errorf("the rows are %+v", rows)
	}
	near(t, "rebound", h.report(1).ReboundKWh, 2)
}

func TestTheRowsAddUpWhenAHomeMovesToAnotherShard(t *testing.T) {
	if left := unsettledAfterAMove(func(*row) {}); math.Abs(left) > 0.0005 {
		t.Errorf("the report's cut less the rows is %.4f kWh", left)
	}
}

func TestTheRowsStillAddUpHighWhenAHomeMovedUnderFormat4(t *testing.T) {
	left := unsettledAfterAMove(func(r *row) { r.handedOn, r.brought = false, nil })
	knownbug.Expect(t, "moved_homes_provisional_rows_add_up_high", left <= -0.0005, "the report's cut less the rows is %.4f kWh", left)
}

func unsettledAfterAMove(save func(*row)) (left float64) {
	from, to := newHomes(), newHomes()
	from.absent, to.absent = []grid.Slot{3}, []grid.Slot{0, 1, 2}
	from.draw = func(home int, planned protocol.Watts) protocol.Watts {
		return []protocol.Watts{1600, planned}[min(home, 1)]
	}
	from.runUntil(start + 40)
	to.runUntil(start + 40)
	now := from.now.Start()
	to.facts, to.absent = map[grid.Slot]Facts{2: {Arrived: now, Unbooked: from.book.Hand(2, now)}}, []grid.Slot{0, 1}
	from.book.Leave([]grid.Slot{2}, from.held)
	from.absent = []grid.Slot{2, 3}

	var moved []Part
	for _, h := range []*homes{from, to} {
		h.runUntil(end + 5)
		for _, e := range h.book.sheets[0].entries {
			for i := range e.rows {
				save(&e.rows[i])
			}
		}
		rows, parts := h.book.Settlements(1, h.held)
		moved, left = append(moved, parts...), left+h.report(1).CutKWh
		for _, row := range rows {
			left -= row.ReductionKWh
		}
	}
	return left - Join(moved)[0].ReductionKWh
}

func TestAHomeThatIsEnrolledAgainWhileSilentIsPaidByItsTotals(t *testing.T) {
	h := newHomes()
	h.draw = func(int, protocol.Watts) protocol.Watts { return 0 }
	h.plan.Caps = protocol.Schedule{}.Then(start, 0).Then(start+30, 3000).Then(restart, protocol.Free)
	h.runUntil(start + 10)
	h.facts = map[grid.Slot]Facts{0: {Retired: h.now.Start()}}
	h.runUntil(start + 20)
	h.silent = true
	h.runUntil(start + 30)
	h.facts[0] = Facts{Rejoined: h.now.Start()}
	h.runUntil(start + 50)
	h.silent = false
	h.runUntil(end + 5)
	_, moved := h.book.Settlements(1, h.held)
	row := Join(moved)[0]
	near(t, "its draw", row.ActualKWh, 0)
	if near(t, "its credit, for 40 minutes", row.ReductionKWh, 0.67); row.Unconfirmed {
		t.Error("it is unconfirmed")
	}
}

func TestAHeaterThatWasOffAnywayIsNoReduction(t *testing.T) {
	h := newHomes()
	h.samples[0].UnprovenAt = start - 30
	for _, until := range []protocol.Minute{end, end + Recovery + 1} {
		h.runUntil(until)
		near(t, "firm kW", h.report(1).FirmKW, 3)
		near(t, "cut kWh", h.report(1).CutKWh, 3)
	}
}

func TestWhatProtectionWouldHaveWithheldIsNotTheEvents(t *testing.T) {
	for _, silent := range []bool{false, true} {
		h := newHomes()
		h.runUntil(start)
		for _, step := range []struct {
			share float32
			until protocol.Minute
		}{{0.75, end}, {0, end + 120}} {
			for i := range h.samples {
				h.samples[i].ForFeeder = step.share
			}
			h.silent = silent && step.share > 0
			h.runUntil(step.until)
		}
		near(t, "cut kWh", h.report(1).CutKWh, 1)
		near(t, "a home's kWh", h.settlements()[0].ReductionKWh, 0.25)
	}
}

func TestAnOrderThatBeginsAfterAnUnwatchedCutTakesNothingFromIt(t *testing.T) {
	var present protection
	present.add(&forecast.Sample{ForFeeder: 0.75})
	targets := []target{{event: &Event{Start: 100, End: 160}}}
	for since, want := range map[protocol.Minute]float32{90: 0.75, 200: 0} {
		if present.since = since; present.share(targets, 130) != want {
			t.Errorf("an order from minute %d takes %v", since, present.share(targets, 130))
		}
	}
}
