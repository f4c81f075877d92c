package ledger

import "northmere.example/rebound/protocol"

// FirstTurn returns the first minute, from the given one on, in which a plan has a cap above zero, or else the end of its caps.
func FirstTurn(p *protocol.Plan, from protocol.Minute) protocol.Minute {
	if p.Caps.At(from) > 0 || from >= p.Caps.End() {
		return from
	}
	for _, step := range p.Caps[p.Caps.Index(from)+1:] {
		if step.Watts > 0 {
			return step.From
		}
	}
	return p.Caps.End()
}

// Slotless reports whether a plan serves no cut, and so has no restart slot. Its turns are charged like any others.
func Slotless(p *protocol.Plan) bool {
	return p.Restart == 0 && p.CutEnd == 0 && len(p.Events) == 0 && len(p.Caps) > 0
}

// OnlyProtects reports whether a plan has protection's turns or a pickup schedule, and nothing else.
func OnlyProtects(p *protocol.Plan) bool { return Slotless(p) || p.End() == 0 && len(p.Events) == 0 }

// EarliestSlot returns the earliest restart slot that p may name as the device's next plan. That is its first
// turn after its cut, or else the slot that a plan in force has in that episode: taking a turn away must not need room to move the slot.
func (a *Account) EarliestSlot(p *protocol.Plan, now protocol.Minute) protocol.Minute {
	if Slotless(p) {
		return 0
	}
	earliest := min(FirstTurn(p, p.CutEnd), p.End())
	for _, held := range a.Plans {
		if slot, named := Rival(held, p, p.CutEnd); named && held.End() > now {
			earliest = min(earliest, slot)
		}
	}
	return earliest
}

// KeepingSlot adds one minute of an old plan to some caps, if they would otherwise end before its restart slot.
// A slot needs room to move while its plan has turns, and none once they are gone, so the next wave can drop that minute.
func KeepingSlot(old *protocol.Plan, caps protocol.Schedule, now protocol.Minute) protocol.Schedule {
	if old.RestartLoad() == 0 || caps.End() <= now || caps.End() >= old.Restart {
		return caps
	}
	m := min(old.Restart, old.Caps.End()-1)
	switch {
	case old.Caps.At(old.Restart-1) == 0:
		m = old.Restart - 1 // an excluded home may get no hold that it did not have
	case old.Caps.At(m) == protocol.Free:
		m = old.Caps[old.Caps.Index(m)+1].From
	}
	return Map(caps, m, m+1, func(protocol.Watts) protocol.Watts { return 0 })
}
