package control

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// ProtectedBy lists the protection orders that cover a home, and have not ended.
func (s *State) ProtectedBy(home string, now protocol.Minute) (ids []int) {
	row := s.Directory.homes.get(home)
	if row == nil {
		return nil
	}
	sources := row.sources()
	behind := s.Directory.transformers.get(sources.inForce().Transformer)
	for i := range s.protections {
		if p := &s.protections[i]; p.order.Until > now && p.endedBy == "" && behind != nil && p.order.Scope.Covers(&behind.Transformer) {
			ids = append(ids, int(p.order.ID))
		}
	}
	return ids
}

// describeOrders says on whose orders a home's devices are held, which its shard knows only by their numbers.
func (s *State) describeOrders(view *schema.Home, behind *grid.Transformer, now protocol.Minute) {
	// A shard forgets an order as it is ended, so what that has left is put down to the one in force, or else to the last that was.
	var latest *protectionRow
	view.ProtectedBy = s.ProtectedBy(view.ID, now)
	for i := range s.protections {
		row := &s.protections[i]
		if !row.order.Scope.Covers(behind) {
			continue
		}
		if row.order.From <= now && now-2*protocol.Horizon < row.order.Until && (latest == nil || row.order.Until >= latest.order.Until) {
			latest = row
		}
	}
	for _, device := range view.Devices {
		for i := range device.HeldFor {
			switch reason := &device.HeldFor[i]; {
			case reason.Lost:
			case reason.Event != 0:
				s.event(reason.Event).describeIn(reason)
			case reason.Protection != 0:
				row, _ := s.findProtection(protection.ID(reason.Protection)) // retention may have dropped it
				row.describeIn(reason)
			case reason.Reason != schema.ForWithdrawal:
				latest.describeIn(reason)
			}
		}
	}
}

// describeIn does nothing if e is nil.
func (e *event) describeIn(reason *schema.HeldFor) {
	if e == nil {
		return
	}
	reason.Name, reason.By = e.call.Name, e.revisions[0].by
	if e.cancelled() {
		reason.EndedBy = e.latest().by
	}
}

// describeIn does nothing if r is nil.
func (r *protectionRow) describeIn(reason *schema.HeldFor) {
	if r != nil {
		reason.Protection, reason.Name, reason.By, reason.EndedBy, reason.LimitKW = int(r.order.ID), r.name, r.by, r.endedBy, r.order.Limit.KW()
	}
}
