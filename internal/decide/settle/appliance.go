package settle

import "northmere.example/rebound/protocol"

// waited returns what a tank or a car probably drew in minute m, if it would take so many watt-minutes to catch up.
func (g *gap) waited(m protocol.Minute, wanted float32, freed bool) float32 {
	s, plan := g.sample, g.own.at(m)
	most := max(s.Running, float32(s.Power))
	switch {
	case g.powerCut(m):
		return 0
	case freed || plan == nil || plan.Caps.At(m) == protocol.Free:
	case g.lostClock(m):
		if !plan.Fallback.Heats(m - s.PowerBackAt) {
			return 0
		}
	case !g.reachedFloor(m):
		most = min(most, float32(plan.Caps.At(m)))
	}
	return min(max(wanted, 0), most)
}
