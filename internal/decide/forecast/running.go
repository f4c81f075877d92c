package forecast

import "northmere.example/rebound/internal/model/grid"

// In the cold a compressor draws less than its nameplate, and so has less heat to spare. A thermostat's cycle takes
// hours, so at a call many have yet to show that. Their neighbours stand in for them.

// usualScale is the share by which meters may correct watts that are right.
const usualScale = 0.07

// runningShare returns what the section's single-speed heat pumps draw flat out, as a share of their nameplates. It is at most 1.
func (m *Models) runningShare(s *section) float32 {
	sum, count := float32(1), float32(1)
	for _, t := range s.transformers {
		for _, slot := range t.slots {
			if d := &m.devices[slot]; d.plant.Kind == grid.HeatPump && d.showsFullDraw() && !d.modulates() {
				sum, count = sum+max(leastShare, min(1, d.unit.running.value*d.scale()/d.nameplate.Rated)), count+1
			}
		}
	}
	return sum / count
}

func (d *device) showsFullDraw() bool {
	return d.unit.running.count >= fewestMinutes && (d.unit.switches || d.unit.flatOut)
}

// assumeRunning gives a heat pump that has not shown its full draw so large a share of its nameplate. What its house needs stays the same.
func (d *device) assumeRunning(h *Heater, share float32) {
	if d.plant.Kind != grid.HeatPump || d.modulates() || d.timed != nil {
		return
	}
	if d.showsFullDraw() {
		share = 0
	}
	ratio := min(1, max(share*d.nameplate.Rated, d.unit.running.value*h.scale)/h.plant.Rated)
	// The further the meters have had to correct its watts, the likelier it is that they are merely still too low.
	ratio += (1 - ratio) * min(1, max(0, (h.scale-1)/usualScale-1))
	h.plant.Rated, h.house.Warming, h.house.Loss = h.plant.Rated*ratio, h.house.Warming*ratio, h.house.Loss/ratio
}
