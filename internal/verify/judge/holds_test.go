package judge

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestJudgeWorksOutWhatTimedHoldsTake(t *testing.T) {
	// Beside 16 kW of other load and their own 24 kW, five restarts fit at a time.
	hold := func(together int, change func(*protocol.Plan)) func(int) protocol.Plan {
		return func(i int) protocol.Plan {
			h := protocol.Hold{From: zero + 10, Until: zero + 195 + protocol.Minute(i/together*35), Offset: 180}
			p := protocol.Plan{CutEnd: zero + 190, Restart: h.Until - 5, FloorBelow: 250, Hold: h, Caps: h.Caps(3000, h.Until+30)}
			change(&p)
			return p
		}
	}
	same := func(*protocol.Plan) {}
	for name, c := range map[string]struct {
		plan              func(int) protocol.Plan
		overbooks, chills bool
	}{
		"five at a time":                        {plan: hold(5, same)},
		"six, as if held homes drew nothing":    {plan: hold(6, same), overbooks: true},
		"five, on top of their cold walls":      {plan: hold(5, func(p *protocol.Plan) { p.Hold.Warming, p.Hold.WarmBy = 2000, p.End()+60 }), overbooks: true},
		"a restart that is too short":           {plan: hold(5, func(p *protocol.Plan) { p.Caps = p.Hold.Caps(3000, p.Hold.Until+25) }), overbooks: true},
		"a restart under the nameplate":         {plan: hold(5, func(p *protocol.Plan) { p.Caps = p.Hold.Caps(2900, p.Hold.Until+30) }), overbooks: true},
		"a hold whose swing reaches past floor": {plan: hold(5, func(p *protocol.Plan) { p.FloorBelow = 220 }), chills: true},
	} {
		j := NewJudge(nil)
		bookStreet(j, 0, 1, 16_000, 1200, c.plan)
		if tally, _ := j.Finish(); tally.Violations.OverbookedMinutes > 0 != c.overbooks || tally.Violations.ComfortBreaches > 0 != c.chills {
			t.Errorf("%s: %+v, %v", name, tally.Violations, tally.Findings)
		}
	}
}
