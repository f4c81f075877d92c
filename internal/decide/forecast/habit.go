package forecast

import (
	"cmp"
	"slices"

	"northmere.example/rebound/protocol"
)

// A habit has half hours from two sources. What a device has reported stays, and the rest follows the latest histories.

// slotSet has a bit for each half hour of a week.
type slotSet [slotsPerWeek / 8]byte

func (s *slotSet) has(slot int) bool { return s != nil && s[slot/8]&(1<<(slot%8)) != 0 }

// markTaught notes that a half hour of the habit is a history's.
func (d *deviceMemory) markTaught(slot int) {
	if d.taughtSlots == nil {
		d.taughtSlots = new(slotSet)
	}
	d.taughtSlots[slot/8] |= 1 << (slot % 8)
}

func (d *deviceMemory) unmarkTaught(slot int) {
	if d.taughtSlots.has(slot) {
		if d.taughtSlots[slot/8] &^= 1 << (slot % 8); *d.taughtSlots == (slotSet{}) {
			d.taughtSlots = nil
		}
	}
}

// seeHabit takes a level that the device has reported.
func (d *device) seeHabit(m wallTime, level float32) {
	d.habit.set(m, level)
	d.unmarkTaught(slotOf(m))
}

// teachHabit takes a history's levels for the halves of the hour that begins in minute m.
func (d *device) teachHabit(m wallTime, first, second float32) {
	for i, level := range [...]float32{first, second} {
		m := m + wallTime(i)*wallTime(slotMinutes)
		if slot := slotOf(m); d.habit[slot] == 0 || d.taughtSlots.has(slot) {
			d.habit.set(m, level)
			d.markTaught(slot)
		}
	}
}

// unteachHabit forgets what histories said of an hour of the week.
func (d *device) unteachHabit(m wallTime) {
	for _, slot := range [...]int{slotOf(m), slotOf(m + wallTime(slotMinutes))} {
		if d.taughtSlots.has(slot) {
			d.habit[slot] = 0
			d.unmarkTaught(slot)
		}
	}
}

func (d *device) dropHabit() { d.habit, d.taughtSlots, d.habitRated = nil, nil, 0 }

// extremes returns the least and the most of the levels that have been seen, or zeros.
func (w *week) extremes() (least, most float32) {
	seen := slices.DeleteFunc(slices.Clone(w[:]), func(level uint8) bool { return level == 0 })
	if len(seen) == 0 {
		return 0, 0
	}
	return float32(slices.Min(seen)) - 128, float32(slices.Max(seen)) - 128
}

// habitScale returns the watts that a battery's habit is in shares of. A new rating leaves them, so that a wrong one can be undone.
func (d *device) habitScale() float32 { return cmp.Or(d.habitRated, d.plant.Rated) }

// useLevel returns a battery's power as a level of its habit. If that would not fit, or be too coarse, it first rescales the habit.
func (d *device) useLevel(watts float32) float32 {
	rated, scale := d.plant.Rated, d.habitScale()
	watts = min(max(watts, -rated), rated)
	if size := max(watts, -watts); size > scale || scale > rated {
		least, most := d.habit.extremes()
		if size = max(size, max(most, -least)*powerStep*scale); size > scale || 2*max(size, rated) < scale {
			if d.habitRated = max(size, rated); size > scale {
				d.habitRated = min(rated, 2*size)
			}
			for slot, level := range d.habit {
				if level != 0 {
					d.habit.set(wallTime(weekBegins+protocol.Minute(slot)*slotMinutes), (float32(level)-128)*scale/d.habitRated)
				}
			}
		}
	}
	return watts / (powerStep * d.habitScale())
}
