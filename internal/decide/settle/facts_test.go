package settle

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestARowGoesByTheRecordHoweverLateThatComes(t *testing.T) {
	for name, c := range map[string]struct {
		episode grid.Episode
		credit  float64
		marked  bool
	}{
		"an override in the cut":   {grid.Episode{Kind: grid.Overridden, From: start + 5, By: start + 5, Until: restart}, -0.6, true},
		"one with no date":         {grid.Episode{Kind: grid.Overridden, From: start - 5, By: end + 5, Until: restart}, -0.6, true},
		"a release":                {grid.Episode{Kind: grid.Released, From: end - 3, By: end - 3, Until: restart}, -0.6, true},
		"one from an earlier plan": {grid.Episode{Kind: grid.Overridden, From: start - 90, By: start - 90, Until: start + 20}, 0, false},
		"a forgotten plan":         {grid.Episode{Kind: grid.PlanForgotten, From: start + 5, By: start + 5, Until: restart}, 0, false},
	} {
		h := newHomes()
		h.draw = func(home int, planned protocol.Watts) protocol.Watts {
			return []protocol.Watts{1600, planned}[min(home, 1)]
		}
		h.runUntil(end + 30)
		h.episodes = map[grid.Slot][]grid.Episode{0: {c.episode}}
		h.runUntil(end + Recovery + 1)
		if rows := h.settlements(); !slices.Equal(credits(rows), []float64{c.credit, 1, 1, 1}) || rows[0].Overrode != c.marked || !rows[0].Final {
			t.Errorf("%s: the rows are %+v", name, rows)
		}
	}
}

func TestEveryPowerCutOfAGapHasNoBaseline(t *testing.T) {
	h := newHomes()
	h.runUntil(start - 5)
	h.unpowered = true
	h.runUntil(end)
	h.unpowered, h.episodes = false, map[grid.Slot][]grid.Episode{0: {
		{Kind: grid.PowerCut, From: start - 5, Until: start - 4}, {Kind: grid.PowerCut, From: start - 2, Until: end},
	}}
	h.runUntil(end + 5)
	near(t, "baseline", h.settlements()[0].BaselineKWh, 0)
}

func TestTheServersAbsenceIsNotTheDevicesSilence(t *testing.T) {
	h := newHomes()
	h.runUntil(start + 10)
	h.silent, h.now = true, end+Recovery+Patience+60
	if h.runUntil(h.now + Patience - 5); h.settlements()[0].Final {
		t.Error("it is final before its devices have had their time")
	}
	if h.runUntil(h.now + 10); !h.settlements()[0].Final {
		t.Error("it is never final")
	}
}

func TestNoRowIsFinalUntilItIsCommitted(t *testing.T) {
	h := newHomes()
	h.runUntil(end + Recovery - 1)
	for i := range h.samples {
		h.samples[i].At = (h.now + 1).Start()
	}
	if h.book.Tick((h.now + 1).Start(), h.held); h.book.Archive(1, "F") == nil || h.settlements()[0].Final {
		t.Errorf("it is not concluded, or is final already: %+v", h.settlements()[0])
	}
}

func TestADeviceGivesOnlyToTheEventsThatHeldIt(t *testing.T) {
	h := newHomes()
	h.book.SetEvent(Event{ID: 3, Feeder: "F", Start: start, End: end, Admitted: 3000})
	if h.runUntil(end + 1); !slices.Equal(credits(h.settlements()), []float64{1, 1, 1, 1}) {
		t.Errorf("the credits are %v", credits(h.settlements()))
	}
}

func TestATurnAfterHoursOfFreedomIsNoCatchingUp(t *testing.T) {
	h := newHomes()
	const later = end + 300
	h.plan.CutEnd, h.plan.Caps = later+30, h.plan.Caps.Then(later, 3000).Then(later+30, protocol.Free)
	h.draw = func(_ int, planned protocol.Watts) protocol.Watts {
		if h.now >= later {
			return 1000
		}
		return planned
	}
	h.runUntil(start)
	h.silent = true
	h.runUntil(later + 60)
	h.silent = false
	h.runUntil(later + 62)
	near(t, "reduction in the turn", h.report(1).Points[later+10-start].ReductionKW, 0)
}

func TestAHomeThatWasOverriddenBeforeTheCutEarnsNothingByItsOtherDevice(t *testing.T) {
	h := newHomes()
	h.samples[1].Home, h.samples[1].First = h.samples[0].Home, false
	h.episodes = map[grid.Slot][]grid.Episode{0: {{Kind: grid.Overridden, From: start - 5, By: start - 5, Until: restart}}}
	h.runUntil(end + 1)
	rows := h.settlements()
	near(t, "its credit", rows[0].ReductionKWh, 0)
	near(t, "a neighbour's", rows[1].ReductionKWh, 1)
}
