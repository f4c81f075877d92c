package settle

import (
	"iter"
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// withHoldout is homes at level 8, of which the draw fell on the last.
func withHoldout() *homes {
	h := newHomes()
	h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: start, End: end, Admitted: 3000, Stores: true, Holds: true, Compares: true, WantsMeters: true})
	for _, set := range []func(protocol.EventID, string, *Freezing){h.book.SetStrata, h.book.SetSample} {
		h.runUntil(h.now + 1)
		f := NewFreezing(1, commitment.Span{From: start, Until: end}, false)
		for i := range h.samples {
			f.AddHome(h.samples[i].Home, "heat_pump", i == 3)
		}
		set(1, "F", f)
	}
	return h
}

// readFrom gives every home readings of one length between two minutes.
func (h *homes) readFrom(from, until, length protocol.Minute) {
	for i := range h.samples {
		var readings []intake.Interval
		for m := from; m < until; m += length {
			var drew protocol.Watts
			for minute := m; minute < m+length; minute++ {
				if watts := h.plan.Caps.At(minute); watts == protocol.Free {
					drew += 1000
				} else {
					drew += watts
				}
			}
			readings = append(readings, intake.Interval{From: m, Until: m + length, Load: 500 + drew/protocol.Watts(length)})
		}
		h.samples[i].HousesRead = max(h.samples[i].HousesRead, until)
		h.book.TakeHouseMeter("F", &grid.HouseReadings{Meter: "m", Home: h.samples[i].Home, Interval: length}, slices.Values(readings))
	}
}

func TestTheArchiveGivesWhatTheBookCalledFinal(t *testing.T) {
	h := withHoldout()
	h.runUntil(start + 5)
	h.silent = true
	h.runUntil(start + 20)
	h.facts = map[grid.Slot]Facts{0: {Retired: h.now.Start()}}
	h.runUntil(end + Recovery + Patience + 1)
	rows, moved := h.book.Rows(1, h.held)
	_, sums, _ := h.book.Compared(1, h.held)
	archive, err := Open(h.book.Archive(1, "F"))
	if err != nil || len(rows) == 0 || !rows[0].Final || sums.Homes != 3 {
		t.Fatalf("the rows are %+v, and the holdout speaks for %d homes: %v", rows, sums.Homes, err)
	}
	if _, filed, _ := archive.Compared(1, nil); filed.Homes != sums.Homes {
		t.Errorf("in the archive, the holdout speaks for %d homes", filed.Homes)
	}
	for _, book := range []*Book{h.book, archive} {
		for _, e := range book.sheets[0].entries {
			e.rows[0].baseline, e.left = 0, h.now.Start()
		}
		if again, parts := book.Rows(1, h.held); !reflect.DeepEqual(again, rows) || !reflect.DeepEqual(parts, moved) {
			t.Errorf("%+v has become %+v", rows, again)
		}
	}
}

func TestHourlyMetersCountOnlyIfTheCutKeepsToTheirOwnHours(t *testing.T) {
	for offset, counts := range map[protocol.Minute]bool{0: true, 30: false, 45: false} {
		h := withHoldout()
		h.runUntil(end + Recovery - 1)
		h.readFrom(start-60+offset, end+beside+60, 60)
		h.runUntil(end + Recovery + 1)
		if homes := h.book.Sampled(1, h.held); !h.settlements()[0].Final || homes[0].Metered != counts {
			t.Errorf("with readings from %d minutes past, the holdout has %+v", offset, homes[0])
		}
	}
}

func TestLaterReadingsDoNotEndTheWaitForThoseOfTheCut(t *testing.T) {
	h := withHoldout()
	h.runUntil(end + Recovery - 1)
	h.readFrom(end+60, end+Recovery, Quarter)
	if h.runUntil(h.now + 10); h.settlements()[0].Final {
		t.Error("the rows are final with no readings of the cut")
	}
	h.readFrom(start-60, end+60, Quarter)
	if h.runUntil(h.now + 2); !h.settlements()[0].Final {
		t.Error("the rows wait, though all has been read")
	}
}

func TestDowntimeDoesNotUseUpTheWaitForMeters(t *testing.T) {
	h := withHoldout()
	h.samples[0].HousesRead = start - 60
	h.runUntil(end + 5)
	h.now = end + Recovery + MeterPatience + 60
	if h.runUntil(h.now + 20); h.settlements()[0].Final {
		t.Error("the rows are final just after the servers have returned")
	}
}

func TestAHouseMeterBooksNoHeaterBelowNothing(t *testing.T) {
	h := newHomes()
	for i := len(h.samples); i < 2*fewestInClass; i++ {
		sample := h.samples[0]
		sample.Slot, sample.Home = grid.Slot(i), sample.Home+string(rune('a'+i))
		h.samples, h.drawn = append(h.samples, sample), append(h.drawn, 0)
	}
	h.samples[0].Figures = forecast.Unmeasured
	h.runUntil(end + beside + 5)
	h.readFrom(start, end+beside, Quarter)
	car := []intake.Interval{{From: end + 60, Until: end + beside, Load: 8700}}
	h.book.TakeHouseMeter("F", &grid.HouseReadings{Meter: "m", Home: "H0", Interval: Quarter}, slices.Values(car))
	if row := h.settlements()[0]; row.RestsOn != schema.RestsOnHouseMeter || row.ActualKWh < 0 || row.ReductionKWh > row.BaselineKWh {
		t.Errorf("beside a car that charges after the cut, the row is %+v", row)
	}
}

func TestWhatIsHeldIsPooledApart(t *testing.T) {
	// The first two homes are in doubt, and drew more than their baselines in the minutes that are not.
	a, figures := &account{}, [][2]float64{{1.5, 2}, {-0.7, -0.2}, {2, 0}, {1, 0}}
	var claims []claim
	for i, f := range figures {
		terms := &Terms{Gave: true, Apart: true, Doubt: schema.DoubtLostPlans, Less: f[1]}
		row := schema.Settlement{Home: string(rune('a' + i)), BaselineKWh: 3, ActualKWh: 3 - f[0], ReductionKWh: f[0]}
		claims = append(claims, claim{Part: Part{Settlement: row, Served: true, Terms: terms}, account: a})
	}
	var parts []Part
	pool := poolsOf(claims)[a]
	for _, c := range claims {
		c.Terms.Share, c.Terms.HeldShare, parts = pool.sure.share(), pool.held.share(), append(parts, c.Part)
	}
	var sure, held float64
	for _, row := range Join(parts) {
		sure, held = sure+row.ReductionKWh, held+row.HeldKWh
	}
	near(t, "the kWh if the cut was cancelled", sure, 2)
	near(t, "the kWh if it was made", sure+held, 3.8)
}

func TestAHoldoutsRowsAreHeldWithTheirStratumsAndPaidWithThem(t *testing.T) {
	pumps, tanks := Place{Stratum: Stratum{"F", "heat_pump"}}, Place{Stratum: Stratum{"F", "water_heater"}}
	held := Row{Place: pumps, Settlement: schema.Settlement{ReductionKWh: 1, ActualKWh: 5, HeldFor: schema.DoubtLostPlans, HeldKWh: 2}}
	strata := Strata{{Stratum: pumps.Stratum, Homes: 4}, {Stratum: tanks.Stratum, Homes: 1, KWh: 0.2}}
	strata.AddRow(&held)
	strata.AddRow(&Row{Place: pumps, Settlement: schema.Settlement{ReductionKWh: 3}})
	ruled := held.Settlement
	Release(&ruled, schema.AnswerMade, 0.5)
	for name, c := range map[string]struct {
		leftOut   Row
		stratum   *schema.Settlement
		kWh, held float64
	}{
		"before the ruling":    {Row{Place: pumps}, &held.Settlement, 2, 0.5},
		"after it":             {Row{Place: pumps}, &ruled, 2.25, 0},
		"in another stratum":   {Row{Place: tanks}, &held.Settlement, 0.4, 0},
		"alone in its stratum": {Row{Place: Place{Stratum: Stratum{"F", "battery"}}}, &ruled, 1.88, 0},
		"excused":              {Row{Place: pumps, Excused: true}, &held.Settlement, 0, 0},
		"cut by another event": {Row{Place: pumps, PaidElsewhere: 2}, &ruled, 0.25, 0},
	} {
		means := strata.Means(2)
		means.AddHeld(&held, c.stratum)
		c.leftOut.Final = true
		if row := means.Pay(&c.leftOut); !alike(row.ReductionKWh, c.kWh) || !alike(row.HeldKWh, c.held) || row.Final != (c.held == 0) {
			t.Errorf("%s: the row is %+v", name, row)
		}
	}
}

func TestATimedHoldThatNoOwnerWatchedRestsOnAnEstimate(t *testing.T) {
	h := newHomes()
	h.samples[0].Abilities = protocol.Timed
	h.runUntil(start - 2)
	h.now = end + 5
	if h.runUntil(end + 10); h.settlements()[0].RestsOn != schema.RestsOnEstimate || h.settlements()[1].RestsOn != schema.RestsOnDevice {
		t.Errorf("the rows are %+v", h.settlements())
	}
}

func TestAMoveThatIsFirstSeenAfterAnUnwatchedCutLosesNoRow(t *testing.T) {
	h := newHomes()
	h.acknowledged = &protocol.Plan{} // as after a restore
	h.runUntil(start - 4)
	h.now, h.silent, h.samples[0].Transformer = end, true, "T1"
	h.runUntil(end + 2)
	h.acknowledged, h.silent = nil, false
	h.runUntil(end + 10)
	if _, moved := h.book.Settlements(1, h.held); len(Join(moved)) != 1 {
		t.Errorf("the home that moved has the parts %+v, and no row", moved)
	}
}

func TestAnOldHandOverIsNotBookedAgainAfterTheEventsEnd(t *testing.T) {
	from, to := newHomes(), newHomes()
	from.runUntil(end + 5)
	unbooked := from.book.Hand(2, from.now.Start())
	to.absent, to.silent = []grid.Slot{2}, true
	to.runUntil(end + Recovery + 5)
	to.facts, to.absent = map[grid.Slot]Facts{2: {Arrived: to.now.Start(), Unbooked: unbooked}}, nil
	to.runUntil(to.now + 2)
	if _, moved := to.book.Settlements(1, to.held); len(moved) > 0 {
		t.Errorf("a home that came after the recovery has the parts %+v", moved)
	}
}

// readSteady gives one meter a steady load between two minutes, as an import does.
func (h *homes) readSteady(billing *intake.Billing, i int, meter string, from, until protocol.Minute) {
	sample := &h.samples[i]
	readings := grid.HouseReadings{Meter: meter + sample.Home, Home: sample.Home, Start: from, Interval: Quarter}
	for m := from; m < until; m += Quarter {
		readings.Load = append(readings.Load, 500+protocol.Watts(m%97))
	}
	h.send(billing, readings)
	sample.Houses, sample.HousesRead = billing, max(sample.HousesRead, until)
}

func (h *homes) send(billing *intake.Billing, readings grid.HouseReadings) {
	take := func(r *grid.HouseReadings, believed iter.Seq[intake.Interval]) {
		h.book.TakeHouseMeter("F", r, believed)
	}
	billing.AddAndShare(h.now, &grid.Street{Meters: []grid.HouseReadings{readings}}, intake.Site{Rating: 50_000}, new(intake.Refusals), take)
}

func TestAFewOfAStreetsMetersDoNotEndTheWaitForTheRest(t *testing.T) {
	h, billing := withHoldout(), new(intake.Billing)
	for i := range h.samples {
		h.samples[i].Transformer, h.samples[i].HousesRead = h.samples[0].Transformer, end+Recovery+60
	}
	h.runUntil(end + Recovery - 1)
	h.readSteady(billing, 0, "m", start-beside, end+beside)
	if h.runUntil(h.now + 10); h.settlements()[0].Final {
		t.Error("the rows are final with the readings of one home")
	}
	h.readFrom(start-beside, end+beside, Quarter)
	if h.runUntil(h.now + 2); !h.settlements()[0].Final {
		t.Error("the rows wait, though all has been read")
	}
}

func TestRowsWaitForAHomesSecondMeterButNotForOneThatWasReplaced(t *testing.T) {
	const before = start - Lead - 60
	for _, replaced := range []bool{false, true} {
		h, billing := withHoldout(), new(intake.Billing)
		read := func(meter string, from, until protocol.Minute) {
			for i := range h.samples {
				h.readSteady(billing, i, meter, from, until)
			}
		}
		h.runUntil(end + Recovery - 1)
		if read("heat", before-240, before); !replaced {
			read("house", before-240, before)
		}
		read("house", before, end+beside)
		if h.runUntil(h.now + 10); h.settlements()[0].Final != replaced {
			t.Errorf("with the old meter replaced: %t, the rows are final: %t", replaced, !replaced)
		}
		read("heat", before, end+beside)
		if h.runUntil(h.now + 2); !h.settlements()[0].Final {
			t.Error("the rows wait, though all has been read")
		}
	}
}
