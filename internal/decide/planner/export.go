package planner

import "northmere.example/rebound/internal/decide/planner/measure"

// shareExports lowers what each exporting store may give, so that together they stay within the transformer's limit through every cut.
// Fixed shares fit whichever of their plans the devices hold, so they never have to wait for each other's answers.
func (r *round) shareExports(s *site) {
	var rated float32
	for i := range s.Units {
		if supply := s.Units[i].Supply; supply != nil && supply.Exports {
			rated += supply.Most
		}
	}
	room := rated
	for k := 0; k < len(r.Steps) && rated > 0; k++ {
		if step := &r.Steps[k]; step.Cutting {
			room = min(room, measure.KW(s.Headroom.ExportRoom(step.Middle())))
		}
	}
	for i := 0; i < len(s.Units) && room < rated; i++ {
		if supply := s.Units[i].Supply; supply != nil && supply.Exports {
			supply.Most *= room / rated
		}
	}
}
