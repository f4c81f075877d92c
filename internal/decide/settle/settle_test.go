package settle

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	start   = protocol.Minute(30_000_000)
	end     = start + 60
	restart = end + 10
)

// homes are four heaters that normally draw 1 kW, on two transformers. Each is
// held for an hour, waits ten minutes, and then repays at 3 kW for 35 minutes.
type homes struct {
	book    *Book
	now     protocol.Minute
	plan    *protocol.Plan
	samples []forecast.Sample
	drawn   []float64
	// These can be changed between runs.
	silent, unpowered, metered bool
	// acknowledged, if not nil, is the plan that they are known to hold, and sent those that they have not answered.
	acknowledged *protocol.Plan
	sent         []*protocol.Plan
	excused      []grid.Slot
	leftOut      bool
	feeders      map[string]string // where that is not F
	episodes     map[grid.Slot][]grid.Episode
	// facts are those beside the episodes, and absent the homes that are in another shard.
	facts  map[grid.Slot]Facts
	absent []grid.Slot
	// draw, if not nil, changes what a home would draw in the present minute.
	draw func(home int, planned protocol.Watts) protocol.Watts
}

func newHomes() *homes {
	h := &homes{now: start - 10, drawn: make([]float64, 4)}
	h.plan = &protocol.Plan{
		Version: 1, Events: []protocol.EventID{1, 2}, AdoptBy: start, CutEnd: end,
		Caps: protocol.Schedule{}.Then(start, 0).Then(restart, 3000).Then(restart+35, protocol.Free),
	}
	for i := range 4 {
		h.samples = append(h.samples, forecast.Sample{
			Slot: grid.Slot(i), Home: fmt.Sprint("H", i), Transformer: fmt.Sprint("T", i/2), First: true, Scale: 1, Rated: 3000, Most: 3000, Running: 3000, Normal: 1000, Swing: 90_000,
		})
	}
	h.book = New(h, h)
	h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: start, End: end, Admitted: 3000})
	return h
}

func (h *homes) Samples(_ string, visit func(*forecast.Sample)) {
	for _, sample := range h.samples {
		if !slices.Contains(h.absent, sample.Slot) {
			visit(&sample)
		}
	}
}

func (h *homes) OverrideRate(string) float64           { return 0 }
func (h *homes) held(grid.Slot) *protocol.Plan         { return cmp.Or(h.acknowledged, h.plan) }
func (h *homes) Unanswered(grid.Slot) []*protocol.Plan { return h.sent }
func (h *homes) Excused(slot grid.Slot, _ protocol.EventID, _ protocol.Minute) bool {
	return slices.Contains(h.excused, slot)
}
func (h *homes) Facts(slot grid.Slot) Facts {
	facts := h.facts[slot]
	facts.Episodes = h.episodes[slot]
	return facts
}

func (h *homes) Feeder(transformer string) string { return cmp.Or(h.feeders[transformer], "F") }
func (h *homes) Role(slot grid.Slot, event protocol.EventID) Role {
	serves := h.Serves(slot, h.held(slot), event)
	return Role{Planned: serves, Armed: serves, LeftOut: h.leftOut}
}
func (h *homes) Serves(slot grid.Slot, plan *protocol.Plan, event protocol.EventID) bool {
	return slices.Contains(plan.Events, event) && (event == 1 || h.samples[slot].Transformer == "T1")
}
func (h *homes) Sample(slot grid.Slot, visit func(*forecast.Sample)) bool {
	visit(new(h.samples[slot]))
	return true
}

func (h *homes) settlements() []schema.Settlement {
	rows, _ := h.book.Settlements(1, h.held)
	return rows
}

func (h *homes) runUntil(until protocol.Minute) {
	for h.now < until {
		for i := range h.samples {
			s, watts := &h.samples[i], h.plan.Caps.At(h.now)
			if watts == protocol.Free {
				watts = 1000
			} else if s.OverrodeAt != 0 && h.now >= s.OverrodeAt {
				watts = 2700 // under its nameplate, so that the measured total has something to correct
			}
			if h.draw != nil {
				watts = h.draw(i, watts)
			}
			if s.Dark = h.unpowered && h.metered; h.unpowered {
				continue
			}
			if h.drawn[i] += float64(watts) / 60; !h.silent {
				s.At, s.Drawn, s.Power = (h.now + 1).Start(), protocol.WattHours(math.Round(h.drawn[i])), watts
			}
		}
		h.now++
		h.book.Tick(h.now.Start(), h.held)
		h.book.Committed(1, "F")
	}
}

func (h *homes) report(id protocol.EventID) schema.Reduction {
	r, _ := h.book.Reduction(id, schema.ReductionQuery{}, h.held)
	return r
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if !(math.Abs(got-want) <= 0.1) {
		t.Errorf("%s is %.3f, want %.3f", what, got, want)
	}
}

// wantWhole checks the figures of the undisturbed story, once recovery is over.
func wantWhole(t *testing.T, r schema.Reduction) {
	t.Helper()
	near(t, "firm kW", r.FirmKW, 4)
	near(t, "mean kW", r.MeanKW, 4)
	near(t, "cut kWh", r.CutKWh, 4)
	near(t, "rebound kWh", r.ReboundKWh, 4)
	near(t, "reduction in recovery", r.Points[restart+5-start].ReductionKW, -8)
}

func TestACutAndItsReboundAreMeasured(t *testing.T) {
	h := newHomes()
	h.runUntil(end + 120)
	r := h.report(1)
	wantWhole(t, r)
	if r.Homes != 4 || !r.AsOf.Equal(h.now.Start().Time()) || len(r.Points) != 180 || r.Parts[0].Name != "F" {
		t.Errorf("%d homes as of %v, with %d points and parts %v", r.Homes, r.AsOf, len(r.Points), r.Parts)
	}
	one, _ := h.book.Reduction(1, schema.ReductionQuery{Transformer: "T1"}, h.held)
	near(t, "one transformer's firm kW", one.FirmKW, 2)
	if _, found := h.book.Reduction(1, schema.ReductionQuery{Transformer: "T9"}, h.held); found {
		t.Error("an unknown transformer has a report")
	}
}

func TestAReportCoversTheMinuteUnderWay(t *testing.T) {
	h := newHomes()
	h.runUntil(start)
	now := start.Start().Add(5 * protocol.Second)
	h.book.Tick(now, h.held)
	near(t, "reduction before any report from the cut", h.report(1).MeanKW, 4)

	h.runUntil(start + 10)
	saved, now := h.book.Save("F"), h.now.Start().Add(36*protocol.Second)
	h.samples[0].At, h.samples[0].Drawn = now, h.samples[0].Drawn+30 // 3 kW
	h.book.Tick(now, h.held)
	r := h.report(1)
	if !r.AsOf.Equal(now.Time()) || len(r.Points) != 11 || !slices.Equal(saved, h.book.Save("F")) {
		t.Fatalf("as of %v, with %d points; or else asking changed the book", r.AsOf, len(r.Points))
	}
	near(t, "reduction in the last 36 seconds", r.Points[10].ReductionKW, 1)
	near(t, "mean kW", r.MeanKW, (4*10+0.6)/10.6)
}

func TestWhatABatteryWouldHaveSuppliedIsNotAReduction(t *testing.T) {
	h := newHomes()
	h.plan.Caps, h.plan.Discharge = protocol.Schedule{}.Then(start, 0).Then(end, protocol.Free), protocol.Schedule{}.Then(start, 1800).Then(end, protocol.Free)
	h.samples = h.samples[:1]
	b := &h.samples[0]
	b.Battery, b.Normal, b.Swing, b.HomeLoad = true, -1200, 0, 2000
	for m := start - 1; m <= end; m++ {
		b.At, b.Supplied = m.Start(), b.Supplied+30
		h.book.Tick(b.At, h.held)
	}
	near(t, "firm kW", h.report(1).FirmKW, 0.6)
}

func TestSilenceIsUnconfirmedUntilTheTotalsFillIt(t *testing.T) {
	h := newHomes()
	h.runUntil(end - 20)
	h.silent = true
	h.runUntil(end + 60)
	r := h.report(1)
	wantWhole(t, r)
	near(t, "unconfirmed before the silence", r.Points[30].UnconfirmedKW, 0)
	near(t, "unconfirmed in it", r.Points[50].UnconfirmedKW, 4)
	if home := h.settlements()[0]; !home.Unconfirmed || home.Final {
		t.Errorf("settlement is %+v", home)
	}
	h.silent = false
	h.runUntil(end + 120)
	r = h.report(1)
	wantWhole(t, r) // spread evenly, recovery's energy would have eaten into the cut
	near(t, "unconfirmed afterwards", r.Points[50].UnconfirmedKW, 0)
}

func TestAnOverrideMadeOfflineIsPutInItsPlace(t *testing.T) {
	h := newHomes()
	h.runUntil(start + 10)
	h.silent = true
	h.runUntil(start + 40)
	h.samples[0].OverrodeAt = h.now
	h.runUntil(end + 5)
	h.silent = false
	h.runUntil(end + 10)
	r := h.report(1)
	near(t, "reduction before the override", r.Points[30].ReductionKW, 4)
	near(t, "and after it", r.Points[50].ReductionKW, 1.3)
	if homes := h.settlements(); !homes[0].Overrode || homes[1].Overrode {
		t.Errorf("settlements are %+v", homes)
	}
}

func TestAPowerCutIsNotAReduction(t *testing.T) {
	for _, metered := range []bool{true, false} {
		h := newHomes()
		h.runUntil(start + 20)
		h.unpowered, h.metered = true, metered
		h.runUntil(start + 40)
		if metered {
			near(t, "reduction while the meter is dark", h.report(1).Points[30].ReductionKW, 0)
		}
		h.unpowered = false
		for i := range h.samples {
			h.samples[i].PowerCutAt, h.samples[i].PowerBackAt = start+20, start+40
		}
		h.runUntil(end)
		near(t, "cut kWh", h.report(1).CutKWh, 4*40.0/60)
	}
}

func TestOverlappingEventsShareEachWatt(t *testing.T) {
	h := newHomes()
	h.book.SetEvent(Event{ID: 2, Feeder: "F", Start: start + 20, End: start + 40, Admitted: 1000, Only: []string{"T1"}})
	h.runUntil(end + 120)
	first, second := h.report(1), h.report(2)
	// T1 has 2 kW. The first needs 1 of them beside what T0 gives, and the second has no other homes.
	near(t, "the second event's kW", second.MeanKW, 1)
	both := first.Points[30]
	near(t, "the first's baseline meanwhile", both.BaselineKW, 4)
	near(t, "its kW that went to the second", both.OtherEventsKW, 1)
	near(t, "kWh cut by both", first.CutKWh+second.CutKWh, 4)
	near(t, "kWh of rebound from both", first.ReboundKWh+second.ReboundKWh, 4)
}

func TestAResetTotalIsNotEnergy(t *testing.T) {
	h := newHomes()
	h.drawn[0], h.drawn[1] = 9e6, 5
	h.runUntil(start + 30)
	h.drawn[0], h.drawn[1] = 0, 9e9
	h.runUntil(end + 120)
	wantWhole(t, h.report(1))
}

func TestAFailoverLosesNoEnergy(t *testing.T) {
	h := newHomes()
	h.runUntil(end - 10)
	saved := h.book.Save("F")
	h.runUntil(end + 20)
	h.book = New(h, h)
	if err := h.book.Restore(saved); err != nil {
		t.Fatal(err)
	}
	h.runUntil(end + 120)
	wantWhole(t, h.report(1))
	if New(h, h).Restore(saved[:len(saved)/2]) == nil {
		t.Error("half of a save was accepted")
	}
}

func TestFinalFiguresReadBackFromTheArchive(t *testing.T) {
	h := newHomes()
	h.runUntil(end + Recovery - 1)
	if h.book.Archive(1, "F") != nil {
		t.Fatal("it is final before recovery is over")
	}
	h.runUntil(end + Recovery + 1)
	want := h.settlements()
	archive, err := Open(h.book.Archive(1, "F"))
	if err != nil {
		t.Fatal(err)
	}
	r, _ := archive.Reduction(1, schema.ReductionQuery{}, nil)
	wantWhole(t, r)
	if got, _ := archive.Settlements(1, nil); !reflect.DeepEqual(got, want) || len(got) != 4 || !got[0].Final || got[0].Unconfirmed {
		t.Errorf("settlements are %+v, want %+v", got, want)
	}
	near(t, "one home's kWh", want[0].ReductionKWh, 1)
	if h.book.Forget(1); h.book.Save("F") != nil {
		t.Error("a forgotten event left something behind")
	}
}

func TestADeviceThatNeverReturnsIsSettledOnItsPlan(t *testing.T) {
	h := newHomes()
	h.runUntil(start + 10)
	h.silent = true
	h.runUntil(end + Recovery + Patience)
	if home := h.settlements()[0]; !home.Final || !home.Unconfirmed {
		t.Errorf("settlement is %+v", home)
	}
	wantWhole(t, h.report(1))
}

func TestMergedShardsAddUpAndAreAsOldAsTheOldest(t *testing.T) {
	a, b := newHomes(), newHomes()
	a.runUntil(start + 30)
	b.runUntil(start + 33)
	one, both := a.report(1), Merge(a.report(1), b.report(1))
	near(t, "firm kW", both.FirmKW, 8)
	near(t, "error band", both.Points[0].ErrorKW, math.Sqrt2*one.Points[0].ErrorKW)
	if !both.AsOf.Equal(one.AsOf) || len(both.Points) != 30 || len(both.Parts) != 1 || both.Parts[0].Homes != 8 {
		t.Errorf("as of %v, with %d points and parts %v", both.AsOf, len(both.Points), both.Parts)
	}
}

func TestAShedTakesWhatAnEventLeaves(t *testing.T) {
	h := newHomes()
	h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: start, End: end, Admitted: 1000})
	h.book.SetEvent(Event{ID: 2, Feeder: "F", Start: start + 20, End: start + 40, Shed: true, Only: []string{"T1"}})
	h.runUntil(end)
	near(t, "the shed's kW", h.report(2).MeanKW, 1.5)
}

func TestABookOpenedAfterTheCutGoesByThatHoursBaseline(t *testing.T) {
	h := newHomes()
	h.now = end + 300
	for i := range h.samples {
		h.samples[i].Normal, h.samples[i].Luck = 1600, 600
	}
	h.runUntil(h.now + 2)
	near(t, "baseline as the cut began", h.report(1).Points[0].BaselineKW, 4)
}

func credits(rows []schema.Settlement) (kWh []float64) {
	for _, row := range rows {
		kWh = append(kWh, math.Round(100*row.ReductionKWh)/100)
	}
	return kWh
}

func TestOnlyWhatWasGivenIsCredited(t *testing.T) {
	drawing := func(watts protocol.Watts) func(int, protocol.Watts) protocol.Watts {
		return func(home int, planned protocol.Watts) protocol.Watts {
			return []protocol.Watts{watts, planned}[min(home, 1)]
		}
	}
	for name, c := range map[string]struct {
		arrange func(*homes)
		want    []float64
	}{
		"bad luck is pooled":         {func(h *homes) { h.draw = drawing(1600) }, []float64{0, 0.8, 0.8, 0.8}},
		"a car waited for its timer": {func(h *homes) { h.samples[0].TimedSince = start + 10 }, []float64{0, 1, 1, 1}},
		"turning up costs no other":  {func(h *homes) { h.draw, h.samples[0].Raised = drawing(1600), true }, []float64{0, 1, 1, 1}},
		"an override is its own":     {func(h *homes) { h.draw, h.samples[0].OverrodeAt = drawing(1600), start+5 }, []float64{-0.6, 1, 1, 1}},
		"so is a release": {func(h *homes) {
			h.draw, h.episodes = drawing(1600), map[grid.Slot][]grid.Episode{0: {{Kind: grid.Released, From: start + 5, By: start + 5, Until: end}}}
		}, []float64{-0.6, 1, 1, 1}},
		"excused before the cut":    {func(h *homes) { h.excused = []grid.Slot{0} }, []float64{0, 1, 1, 1}},
		"overridden before the cut": {func(h *homes) { h.draw, h.samples[0].Mode = drawing(0), protocol.ModeOverride }, []float64{0, 1, 1, 1}},
		"ignoring its plan":         {func(h *homes) { h.samples[0].Defiant = true }, []float64{0, 1, 1, 1}},
		"unmeasured":                {func(h *homes) { h.samples[0].Scale = 0 }, []float64{0, 1, 1, 1}},
		"overstating its watts":     {func(h *homes) { h.samples[0].Scale = 0.8 }, []float64{0.8, 1, 1, 1}},
	} {
		h := newHomes()
		c.arrange(h)
		if h.runUntil(end + 1); !slices.Equal(credits(h.settlements()), c.want) {
			t.Errorf("%s: the credits are %v, want %v", name, credits(h.settlements()), c.want)
		}
	}
}

func TestADeviceThatWinsTrustBackInACutIsPaidUnlessItIgnoredThatCut(t *testing.T) {
	for defiedAt, want := range map[protocol.Minute]float64{start - 3*24*60: 1, start + 1: 0} {
		h := newHomes()
		h.samples[0].Defiant, h.samples[0].DefiedAt = true, defiedAt
		h.runUntil(start + 35)
		h.samples[0].Defiant, h.samples[0].DefiedAt = false, 0
		if h.runUntil(end + 1); credits(h.settlements())[0] != want {
			t.Errorf("having last ignored a plan %d minutes into the cut, it gets %v", defiedAt-start, credits(h.settlements()))
		}
	}
}
