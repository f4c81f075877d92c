package planner

import "slices"

// leaveOutOthers takes the thermostats at their mean where orders name other transformers only. Those orders are measured
// on their own transformers, and would otherwise have to make up for the swings of a whole feeder.
func (r *round) leaveOutOthers() {
	if !slices.ContainsFunc(r.orders, func(o Order) bool { return !o.Shed && len(o.Only) > 0 }) {
		return
	}
	for i := range r.sites {
		s := &r.sites[i]
		if slices.ContainsFunc(r.orders, func(o Order) bool { return o.covers(s.position) }) {
			continue
		}
		r.Feeder.LeaveOut(&s.Transformer)
		for j := range s.Units {
			if u := &s.Units[j]; u.Following.Caps == nil && !u.Overriding {
				u.Blur()
			}
		}
	}
}
