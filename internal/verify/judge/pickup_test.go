package judge

import (
	"slices"
	"testing"

	"northmere.example/rebound/protocol"
)

// Heater a is held off by its plan, and from minute 100 its pickup gives it the first half of every 40 minutes.
func TestPickupsCountInBookings(t *testing.T) {
	pickup := protocol.Pickup{Turns: protocol.Fallback{On: 20, Period: 40, Until: 200}, Standby: zero + 900}
	for name, c := range map[string]struct {
		device string
		turn   protocol.Minute
		limit  protocol.Watts
		untold bool
		broken bool
	}{
		"a neighbour's turn between its own":    {device: "b", turn: 160, limit: 4000},
		"a neighbour's turn beside its own":     {device: "b", turn: 140, limit: 4000, broken: true},
		"the same, before anyone could know":    {device: "b", turn: 140, limit: 4000, untold: true},
		"its own turn repeated, with no room":   {device: "a", turn: 140, limit: 2000},
		"another turn for it, with no room":     {device: "a", turn: 160, limit: 2000, broken: true},
		"a turn after its pickup, with no room": {device: "a", turn: 340, limit: 2000, broken: true},
	} {
		j := NewJudge(nil)
		book := func(m protocol.Minute, plans map[string]*protocol.Plan) (entries []Entry) {
			figures := &Figures{Minute: zero + m, Limit: c.limit}
			for _, id := range []string{"a", "b"} {
				row := DeviceFigures{Device: id, Rated: 3000, Held: 1, Issued: 1}
				if plan := plans[id]; plan != nil {
					row.Held, row.Issued, row.Booked = plan.Version-1, plan.Version, true
					entries = slices.Concat(sent(m, id, plan), entries, adopted(m+1, id, plan.Version))
				}
				figures.Devices = append(figures.Devices, row)
			}
			return append([]Entry{{At: at(m), Kind: Headroom, Transformer: "T", Schedule: protocol.Schedule{{From: zero, Watts: 9000}}, Figures: figures}}, entries...)
		}
		held := map[string]*protocol.Plan{}
		for id, end := range map[string]protocol.Minute{"a": 500, "b": 900} {
			held[id] = &protocol.Plan{Version: 1, AdoptBy: zero + 5, Caps: protocol.Schedule{}.Then(zero+10, 0).Then(zero+end, protocol.Free), Pickup: &pickup}
		}
		next := &protocol.Plan{Version: 2, AdoptBy: zero + 123, Pickup: &protocol.Pickup{Turns: pickup.Turns, Standby: pickup.Standby, TakesOver: zero + 123, Cut: zero + 50}}
		next.Caps = next.Caps.Then(zero+10, 0).Then(zero+c.turn, 3000).Then(zero+c.turn+20, 0).Then(held[c.device].End(), protocol.Free)
		entries := append(book(0, held),
			Entry{At: at(100), Kind: Noted, Device: "a", Note: protocol.Note{Number: 1, Kind: protocol.NotePowerCut, At: at(50)}},
			Entry{At: at(100), Kind: Noted, Device: "a", Note: protocol.Note{Number: 2, Kind: protocol.NoteFallback}})
		if !c.untold {
			entries = append(entries, Entry{At: at(105), Kind: Told, Device: "a", Note: protocol.Note{Number: 2}})
		}
		for _, e := range append(entries, book(120, map[string]*protocol.Plan{c.device: next})...) {
			j.Add(e)
		}
		if tally, _ := j.Finish(); tally.Violations.OverbookedMinutes > 0 != c.broken {
			t.Errorf("%s: %+v\n%v", name, tally.Violations, tally.Findings)
		}
	}
}
