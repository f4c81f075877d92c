package settle

import (
	"reflect"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// newTimedHomes has H0 on a timed hold. Half of what that withholds comes out of its walls.
func newTimedHomes(stores bool) *homes {
	h := newHomes()
	h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: start, End: end, Admitted: 3000, Stores: stores})
	h.samples[0].Abilities, h.samples[0].Exchange, h.samples[0].WallRate = protocol.Timed, 2.5, 0.5
	return h
}

func (h *homes) tellOfOverride(slot grid.Slot, at protocol.Minute) {
	h.episodes = map[grid.Slot][]grid.Episode{slot: {{Kind: grid.Overridden, From: at, By: at, Until: restart}}}
}

func TestATimedHoldIsPaidOnlyUntilItsOverrideHoweverLateThatIsLearned(t *testing.T) {
	for _, learned := range []protocol.Minute{end - 1, end + 30, end + 600} {
		h := newTimedHomes(true)
		h.runUntil(learned)
		saved := h.book.Save("F")
		h.book = New(h, h)
		if err := h.book.Restore(saved); err != nil {
			t.Fatal(err)
		}
		h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: start, End: end, Admitted: 3000, Stores: true})
		h.tellOfOverride(0, start+30)
		h.runUntil(end + Recovery + 5)
		rows := h.settlements()
		if !rows[0].Overrode || !rows[0].Final {
			t.Errorf("the row is %+v", rows[0])
		}
		near(t, "half an hour's kWh, less the air's catching up", rows[0].ReductionKWh, 0.25)
		near(t, "a neighbour's kWh", rows[1].ReductionKWh, 1)
		near(t, "the report's kWh", h.report(1).CutKWh, 3.25)
	}
}

func TestALateOverrideChangesNoOtherFigures(t *testing.T) {
	for name, c := range map[string]struct {
		slot    grid.Slot
		stores  bool
		learned protocol.Minute
		draws   protocol.Watts // from the override until the cut's end
	}{
		"a device that measures":      {1, true, end + 30, 0},
		"a final row":                 {0, true, end + Recovery + 5, 0},
		"below level 8":               {0, false, end + 30, 0},
		"one known in the usual time": {0, true, start + 45, 0},
		"a hold that ended in it":     {0, true, end + 30, 2000},
	} {
		h := newTimedHomes(c.stores)
		h.draw = func(home int, planned protocol.Watts) protocol.Watts {
			if home == 0 && h.now >= start+30 && h.now < end {
				return c.draws
			}
			return planned
		}
		h.runUntil(c.learned)
		before := h.settlements()[c.slot]
		h.tellOfOverride(c.slot, start+30)
		h.runUntil(h.now + 30)
		if after := h.settlements()[c.slot]; after.ActualKWh != before.ActualKWh || before.Final && !reflect.DeepEqual(before, after) {
			t.Errorf("%s: %+v became %+v", name, before, after)
		}
	}
}
