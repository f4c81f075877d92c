package ledger

import "northmere.example/rebound/protocol"

// Sure is an account's plans and debt as they were when a restore put them in doubt. The account goes on counting
// by plans that its device may have left. If that sends back the one that it has followed, the count starts again from here.
type Sure struct {
	Plans  []*protocol.Plan `wire:"1"`
	Owed   WattMinutes      `wire:"2"`
	OwedAt protocol.Minute  `wire:"3"`
}

// Doubt keeps the account's plans and debt as they stand.
func (a *Account) Doubt() {
	if a.Sure = nil; len(a.issued()) > 0 {
		a.Sure = &Sure{a.issued(), a.Owed, a.OwedAt}
	}
}

// OwesUnderLost returns what the device owes as minute now begins, if it has followed a plan that a restore lost.
// Before that plan it followed the known ones, or else others that were lost too, and that added no more than unknown.
func (a *Account) OwesUnderLost(p *protocol.Plan, unknown WattMinutes, now protocol.Minute) WattMinutes {
	start := p.Start()
	if start == 0 || start > now {
		return 0
	}
	follower := *a
	follower.Plans, follower.Owed, follower.OwedAt = nil, 0, 0
	if a.Sure != nil {
		follower.Plans, follower.Owed, follower.OwedAt = a.Sure.Plans, a.Sure.Owed, a.Sure.OwedAt
		// A minute under one plan leaves a device at most its full draw further behind than a minute under another.
		unknown = min(unknown, energy(a.Draws(), max(0, start-a.Sure.OwedAt)))
	}
	follower.advance(start)
	follower.Owed = max(follower.Owed+unknown, a.debtor(a.Normal).swing)
	return follower.owedUnder(p, now)
}

// MostOwed returns the most that any lost plans can have left a heater owing as minute now begins: they held it off in
// every minute since its plans were last sure. It reports false if that says nothing.
func (a *Account) MostOwed(now protocol.Minute) (WattMinutes, bool) {
	if a.Sure == nil || a.Sure.OwedAt > now || !a.Nameplate.Kind.Warms() {
		return 0, false
	}
	d := a.debtor(a.Normal)
	return max(a.Sure.Owed, d.swing) + energy(d.needs, now-a.Sure.OwedAt), true
}
