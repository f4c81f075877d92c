package hub_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/hub/steward"
	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/verify/conform"
	"northmere.example/rebound/protocol"
)

func TestEveryModel(t *testing.T) {
	t.Parallel()
	p := startPeers(t)
	t.Run("conforms", func(t *testing.T) { eachModel(t, p, conforms) })
	t.Run("takes its turns", func(t *testing.T) { eachModel(t, p, takesTurns) })
	t.Run("a car keeps its deadline through a reboot", func(t *testing.T) {
		t.Parallel()
		c := startCut(newRig(t, p, models[4]))
		due := c.latest.Car.Due
		c.run(10)
		c.reboot()
		if c.run(1); due == 0 || c.latest.Car.Due != due {
			t.Errorf("it was due at %d, and is now %+v", due, c.latest.Car)
		}
	})
	t.Run("a stale cache is not believed", func(t *testing.T) {
		t.Parallel()
		r := newRig(t, p, models[0])
		r.bridge.Fresh = time.Hour
		// A cached message shows 22 °C. The first reading's questions must be answered first, or they would wipe that mark out.
		r.Cached = 21
		r.live(0)
		apitest.Eventually(t, "the survey is answered", func() bool { return must(r.port.Read(t.Context())).Temperature.Value != 2200 })
		r.Cached = 12.5
		r.live(0)
		apitest.Eventually(t, "the message has come", func() bool {
			reading := must(r.port.Read(t.Context()))
			if reading.Setpoint.Value != 2100 {
				t.Fatalf("it reads %+v", reading)
			}
			return reading.Temperature.Value == 2200
		})
	})
	for name, mishap := range mishaps {
		t.Run(name, func(t *testing.T) {
			eachModel(t, p, func(t *testing.T, r *rig) {
				c := startCut(r)
				mishap(t, c)
				c.finish()
			})
		})
	}
}

func conforms(t *testing.T, r *rig) {
	conform.Run(r, conform.Options{
		Kind: kinds[r.Kind],
		Ask: func(action string) {
			switch {
			case strings.Contains(action, "override"):
				for range 3 { // a person sees the hold before undoing it
					r.Next(r.Now().Add(protocol.OneMinute))
				}
				r.override()
			case strings.Contains(action, "deadline"):
				r.ReadyBy = r.Now().Add(5 * protocol.OneMinute).Time().Local().Format(steward.TimeOfDay)
				r.restart()
			case strings.Contains(action, "plug"):
				r.Away = !r.Away
			case strings.Contains(action, "kill"):
				r.restart()
			default:
				r.reboot()
			}
		},
		Progress: func(result conform.Result) {
			if result.Outcome == conform.Failed || result.Outcome == conform.Skipped && !mayBeSkipped(result) {
				t.Error(result)
			}
		},
	})
}

func mayBeSkipped(result conform.Result) bool {
	return strings.HasPrefix(result.Check, "resumes") || strings.HasPrefix(result.Detail, "needs a heating device")
}

// takesTurns follows a plan of several steps, in which a battery also covers its home.
func takesTurns(t *testing.T, r *rig) {
	c := startCut(r)
	now, turn := c.Now().Minute(), c.Rated
	if !c.hasControls() {
		turn = 2400
	}
	c.offer(&protocol.Plan{
		Caps:      protocol.Schedule{{From: now}, {From: now + 8, Watts: turn}, {From: now + 11}, {From: now + 15, Watts: protocol.Free}},
		Discharge: protocol.Schedule{{From: now, Watts: 3000}, {From: now + 3, Watts: 1000}, {From: now + 6, Watts: protocol.Free}},
		CutEnd:    now + 8, Restart: now + 8, FloorBelow: 400,
	})
	expected := map[protocol.Minute]protocol.Watts{1: 0, 4: 0, 7: 0, 9: turn, 12: 0, 16: c.Rated}
	if c.Kind == driver.Battery {
		expected[1], expected[4] = -2000, -1000
	}
	for c.Now().Minute() <= now+16 {
		c.run(1)
		if want, ok := expected[c.Now().Minute()-now]; ok && (c.Watts != float64(want) || c.latest.Fault != 0) {
			t.Errorf("in minute %d it draws %.0f W, and not %d, and reports %+v", c.Now().Minute()-now, c.Watts, want, c.latest)
		}
	}
	if c.finish(); c.Kind == driver.Battery && (c.latest.HomeLoad == 0 || c.latest.Supplied < 100) {
		t.Errorf("it reports %+v", c.latest)
	}
}

var mishaps = map[string]func(*testing.T, *cut){
	"the internet is cut, and the hub crashes": func(t *testing.T, c *cut) {
		c.offline = true
		c.run(2)
		c.restart()
		c.run(2)
		if c.Watts > 0 || c.latest.Mode != protocol.ModePlan {
			t.Errorf("it draws %.0f W in mode %d", c.Watts, c.latest.Mode)
		}
		if c.run(34); c.Setting != c.own {
			t.Errorf("after its plan, with no link, it is set to %v", c.Setting)
		}
	},
	"the hub reboots with no clock": func(t *testing.T, c *cut) {
		c.offline = true
		c.reboot()
		if c.run(2); c.Watts > 0 || c.latest.Mode != protocol.ModeFallback {
			t.Errorf("it draws %.0f W in mode %d", c.Watts, c.latest.Mode)
		}
		c.offline = false
		if c.run(1); c.count(protocol.NotePowerCut) != 1 || c.latest.Mode != protocol.ModePlan {
			t.Errorf("it is in mode %d, with notes %+v", c.latest.Mode, c.notes)
		}
	},
	"the hub is dead until after the plan": func(t *testing.T, c *cut) {
		c.steward = nil
		if c.run(31); c.Kind == driver.Charger && c.Watts > 0 {
			t.Error("it has not kept its schedule")
		}
		if c.run(9); !c.hasControls() && c.Setting != c.own {
			t.Error("its own timer has not freed it")
		}
		c.restart()
	},
	"the power is cut under a pickup, and the hub crashes in it": func(t *testing.T, c *cut) {
		standby := &protocol.Pickup{Turns: protocol.Fallback{Wait: 6, On: 4, Period: 20, Until: 60}, Standby: c.Now().Minute() + 600}
		c.offer(&protocol.Plan{FloorBelow: 400, Pickup: standby})
		c.run(1)
		c.offline = true
		c.reboot()
		c.run(3)
		c.restart()
		for i, turn := range []bool{false, c.Kind != driver.Battery, false} {
			if c.run([]protocol.Millis{2, 3, 4}[i]); c.Watts > 0 != turn || c.latest.Mode != protocol.ModeFallback {
				t.Errorf("after %v it draws %.0f W in mode %d", c.timer().Duration(), c.Watts, c.latest.Mode)
			}
		}
		c.offline = false
		c.run(1)
		if c.offer(&protocol.Plan{}); c.count(protocol.NotePowerCut) != 1 {
			t.Errorf("its notes are %+v", c.notes)
		}
	},
	"the device reboots": func(t *testing.T, c *cut) {
		c.Dark = true
		if c.run(2); c.Now().Sub(c.heard) < protocol.OneMinute {
			t.Error("reports go on for a device of which nothing is known")
		}
		c.Dark = false
		if c.run(2); c.Watts > 0 || c.latest.Mode != protocol.ModePlan {
			t.Errorf("it draws %.0f W in mode %d", c.Watts, c.latest.Mode)
		}
	},
	"the device ignores its orders": func(t *testing.T, c *cut) {
		c.offer(&protocol.Plan{})
		c.run(1)
		c.Deaf = true
		c.hold()
		c.run(3)
		acknowledged := c.latest.Held
		c.hold()
		if c.run(1); c.latest.Fault != protocol.FaultDisobeys || c.latest.Mode != protocol.ModeNormal || c.latest.Held != acknowledged {
			t.Errorf("it reports %+v", c.latest)
		}
		c.Deaf = false
	},
	"the resident overrides, and the hub crashes": func(_ *testing.T, c *cut) {
		c.override()
		c.overrides++
		for range 3 {
			c.step()
		}
		c.restart()
		c.run(1)
		c.expectOverridden()
	},
	"the resident overrides while the hub is dead": func(_ *testing.T, c *cut) {
		if !c.hasControls() {
			return
		}
		c.steward = nil
		c.override()
		c.overrides++
		c.run(2)
		c.restart()
		c.run(1)
		c.expectOverridden()
	},
}

// cut is the dispatcher's side of one hold, which checks what must be true whatever happens.
type cut struct {
	*rig
	offline bool
	// latest is the last report, heard or not. Heard is when one last got through.
	latest protocol.Report
	heard  protocol.Instant
	plans  []*protocol.Plan
	notes  []protocol.Note
	// overrides is how many there have been, and unexplained how long it has drawn past its cap with the hub not saying so.
	overrides   int
	unexplained protocol.Millis
}

// startCut returns a device that has been held for three minutes of thirty-five.
func startCut(r *rig) *cut {
	c := &cut{rig: r}
	c.run(1)
	c.hold()
	if c.run(3); c.Watts > 0 || c.latest.Mode != protocol.ModePlan || c.latest.Fault != 0 {
		r.t.Fatalf("it draws %.0f W, and reports %+v", c.Watts, c.latest)
	}
	return c
}

func (c *cut) offer(p *protocol.Plan) {
	p.Version, p.AdoptBy = protocol.Version(len(c.plans)+1), c.Now().Minute()+2
	c.plans = append(c.plans, p)
	c.Send(&protocol.Downlink{Plan: p})
}

func (c *cut) hold() {
	now := c.Now().Minute()
	c.offer(&protocol.Plan{
		Caps:   protocol.Schedule{{From: now}, {From: now + 35, Watts: protocol.Free}},
		CutEnd: now + 35, Restart: now + 35, FloorBelow: 250, Fallback: protocol.Fallback{Wait: 30, Until: 30},
	})
}

func (c *cut) run(minutes protocol.Millis) {
	for range minutes * protocol.OneMinute / tick {
		if r := c.step(); r != nil {
			c.hear(r)
		}
		if c.belowFloor() && !c.Dark {
			c.t.Fatalf("it is at %.2f °C after %v", c.Celsius, c.elapsed.Duration())
		}
		c.unexplained += tick
		if c.steward == nil && c.latest.Abilities.Has(protocol.Tethered) || !c.overdraws() || c.latest.Fault != 0 ||
			c.latest.Mode == protocol.ModeFloor || c.latest.Mode == protocol.ModeOverride {
			c.unexplained = 0
		}
		if allowed := map[bool]protocol.Millis{false: 20, true: 100}[c.Deaf] * protocol.Second; c.unexplained > allowed {
			c.t.Fatalf("it has drawn %.0f W for %v, and reports %+v", c.Watts, c.unexplained.Duration(), c.latest)
		}
	}
}

func (c *cut) overdraws() bool {
	return c.latest.Held != 0 && c.plans[c.latest.Held-1].Caps.At(c.Now().Minute()) == 0 && c.Watts > 0
}

func (c *cut) hear(r *protocol.Report) {
	if r.Drawn < c.latest.Drawn {
		c.t.Errorf("its total fell from %d to %d Wh", c.latest.Drawn, r.Drawn)
	}
	if c.latest = *r; c.offline {
		return
	}
	for _, n := range r.Notes {
		if int(n.Number) == len(c.notes)+1 {
			c.notes = append(c.notes, n)
		}
	}
	answer := protocol.Downlink{Recorded: uint32(len(c.notes))}
	if c.heard = c.Now(); r.AskTime != 0 {
		answer.Time, answer.TimeEcho = c.Now(), r.AskTime
	}
	c.Send(&answer)
}

func (c *cut) count(kind protocol.NoteKind) (n int) {
	for _, note := range c.notes {
		if note.Kind == kind {
			n++
		}
	}
	return n
}

func (c *cut) expectOverridden() {
	if c.latest.Mode != protocol.ModeOverride || c.Setting != c.own {
		c.t.Errorf("it is set to %v, in mode %d", c.Setting, c.latest.Mode)
	}
}

// finish ends the plan if it has yet to end.
func (c *cut) finish() {
	c.offline = false
	if c.Now().Minute() < c.plans[len(c.plans)-1].End() {
		c.offer(&protocol.Plan{})
	}
	c.run(2)
	if math.Abs(c.Setting-c.own) > 0.01 || c.kept.Altered() || c.latest.Fault != 0 {
		c.t.Errorf("it is left set to %v, with %+v kept, and reports %+v", c.Setting, c.kept, c.latest)
	}
	if c.count(protocol.NoteOverride) != c.overrides {
		c.t.Errorf("%d overrides are recorded as %+v", c.overrides, c.notes)
	}
	// One report's worth is yet to be told, and the hub cannot know of what came before its first reading.
	if told := float64(c.latest.Drawn); told < c.Drawn-float64(c.Rated)*20/3600 {
		c.t.Errorf("it told of %.0f Wh, and drew %.0f", told, c.Drawn)
	}
}
