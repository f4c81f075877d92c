package owner_test

import (
	"fmt"
	"math"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// These tests are about transformers that lose room in a freeze, when only their recovery may be planned.

// usualOther is the other load of a metered street. With no event, its homes take that to 57 kW.
const usualOther protocol.Watts = 20_000

// night is what a metered street went through.
type night struct {
	// peak is its highest load over a quarter of an hour, and means has that load as of each minute.
	peak    protocol.Watts
	means   []protocol.Watts
	atFloor map[*home]bool
	coldest float64
}

// metered lets some minutes pass on the first transformer, with a meter that shows the given other load beside the homes'.
func (r *rig) metered(minutes int, other protocol.Watts) night {
	n := night{atFloor: map[*home]bool{}, coldest: math.Inf(1)}
	var last [15]protocol.Watts
	var sum protocol.Watts
	for i := range minutes {
		r.run(1)
		load := other + protocol.Watts(r.random.IntN(1000)) - 500
		r.each(func(h *home) {
			n.coldest = min(n.coldest, h.indoor)
			if load += h.power; h.heater.Mode() == protocol.ModeFloor {
				n.atFloor[h] = true
			}
		})
		for _, b := range r.batteries {
			load += b.power
		}
		for _, a := range r.appliances {
			load += a.power
		}
		r.owner.Meter(r.now, grid.MeterReading{Transformer: "t0", End: r.now, Interval: protocol.OneMinute, Load: load})
		sum, last[i%15] = sum+load-last[i%15], load
		n.peak, n.means = max(n.peak, sum/15), append(n.means, sum/15)
	}
	return n
}

// newMeteredStreet has twenty homes that have just been called on for a deep cut, a quarter of an hour ahead.
func newMeteredStreet(t *testing.T, limit protocol.Watts, length protocol.Minute) *rig {
	r := newRig(t, 1, 20)
	r.setLimit(limit)
	r.metered(8*60, usualOther)
	r.admit(1, 15, length, 1500)
	return r
}

func TestDeratingInAFreezeTakesNoHomeToItsFloor(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, limit := range []protocol.Watts{54_000, 58_000, 64_000} {
		for _, ended := range []bool{false, true} {
			t.Run(fmt.Sprint(limit, " ", ended), func(t *testing.T) {
				t.Parallel()
				r := newMeteredStreet(t, 90_000, 120)
				r.metered(70, usualOther)
				r.freeze()
				r.setLimit(limit)
				if r.metered(20, usualOther); ended {
					r.setLimit(90_000)
				}
				if n := r.metered(6*60, usualOther); len(n.atFloor) > 0 || !ended && n.peak > max(limit, 57_000)+pump {
					t.Errorf("%d homes ran at their floors, and the load reached %d W", len(n.atFloor), n.peak)
				}
				r.each(func(h *home) {
					if ended && h.indoor < 20 {
						t.Errorf("five hours after the cut, %s is at %.1f °C", h.id, h.indoor)
					}
				})
			})
		}
	}
}

func TestReleasesFitBesideRisenLoadInAFreeze(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const risen = 35_000
	r := newMeteredStreet(t, 70_000, 120)
	r.metered(70, usualOther)
	r.freeze()
	r.metered(30, risen)
	for _, h := range r.homes[:3] {
		if err := r.replies[r.send(owner.Request{Change: &shard.FreeHome{Home: h.id}})].Err; err != nil {
			t.Error(err.Message)
		}
	}
	if n := r.metered(6*60, risen); len(n.atFloor) > 0 || n.peak > 57_000-usualOther+risen {
		t.Errorf("%d homes ran at their floors, and the load reached %d W", len(n.atFloor), n.peak)
	}
}

func afterOverridesInAFreeze(t *testing.T, limit protocol.Watts, after, overrides int) night {
	r := newMeteredStreet(t, limit, 120)
	r.metered(after, usualOther)
	r.freeze()
	for _, h := range r.homes[:overrides] {
		h.heater.Override(r.timer(), 0)
	}
	return r.metered(14*60, usualOther)
}

func TestNeighboursMakeRoomForOverridesInAFreeze(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for limit, counts := range map[protocol.Watts][]int{60_000: {4, 8}, 62_000: {4, 8}, 66_000: {4, 8, 12}, 70_000: {4, 8, 12}} {
		for _, overrides := range counts {
			t.Run(fmt.Sprint(limit, " ", overrides), func(t *testing.T) {
				t.Parallel()
				for _, after := range []int{70, 140} {
					if n := afterOverridesInAFreeze(t, limit, after, overrides); len(n.atFloor) > 0 || n.peak > limit {
						t.Errorf("after %d minutes: %d homes ran at their floors, and the load reached %d W", after, len(n.atFloor), n.peak)
					}
				}
			})
		}
	}
}

func TestReleaseBeforeTheStartTakesNoNeighbourToItsFloor(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, limit := range []protocol.Watts{60_000, 66_000} {
		for _, name := range []string{"healthy", "frozen"} {
			t.Run(fmt.Sprint(name, " ", limit), func(t *testing.T) {
				t.Parallel()
				r := newMeteredStreet(t, limit, 180)
				r.metered(3, usualOther)
				obstacles[name](r)
				for _, h := range r.homes[:3] {
					r.send(owner.Request{Change: &shard.FreeHome{Home: h.id}})
				}
				r.metered(3, usualOther)
				r.each(func(h *home) { h.mute, h.deaf = true, true })
				if n := r.metered(18*60, usualOther); len(n.atFloor) > 0 {
					t.Errorf("%d homes ran at their floors", len(n.atFloor))
				}
			})
		}
	}
}

func TestFreezeAfterARestoreEndsNoPlanOfALostEventEarly(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.run(120)
	backup := roundTrip(t, r.state)
	r.admit(1, 10, 120, 1500)
	r.run(3)
	ends := map[*home]protocol.Minute{}
	r.each(func(h *home) { ends[h] = h.heater.Plan().End() })
	r.restoreTo(backup)
	r.freeze()
	r.run(5)
	r.each(func(h *home) {
		if plan := h.heater.Plan(); plan.End() != ends[h] {
			t.Fatalf("%s was to be let go %d minutes later, and holds %v", h.id, ends[h]-plan.End(), plan)
		}
	})
}

func TestPassingSurgeInAFreezeTakesNoHomeToItsFloor(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, limit := range []protocol.Watts{66_000, 72_000} {
		for _, surge := range []protocol.Watts{14_000, 22_000, 35_000} {
			for _, minutes := range []int{30, 90, 240} {
				t.Run(fmt.Sprint(limit, surge, minutes), func(t *testing.T) {
					t.Parallel()
					r := newMeteredStreet(t, limit, 120)
					r.metered(75, usualOther)
					r.freeze()
					during := r.metered(minutes, usualOther+surge)
					if after := r.metered(12*60, usualOther); len(during.atFloor)+len(after.atFloor) > 0 {
						t.Errorf("%d homes ran at their floors in the surge, and %d after it", len(during.atFloor), len(after.atFloor))
					}
				})
			}
		}
	}
}

func TestOverriddenHomesTurnsAreNotOutstandingAfterADerating(t *testing.T) {
	t.Parallel()
	r := newMeteredStreet(t, 80_000, 120)
	r.metered(140, usualOther)
	r.freeze()
	r.each(func(h *home) { h.heater.Override(r.timer(), 0) })
	r.setLimit(55_000)
	if r.metered(10, usualOther); r.alarmed("not_in_force", "t0") {
		t.Errorf("no home follows its plan; outstanding: %+v", r.outstanding(schema.OutstandingQuery{}))
	}
}

// A slot that waits for room must not have neighbours give up turns that the next wave gives back.
func TestWavesComeToRestWhileARestartSlotWaits(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for limit := protocol.Watts(69_000); limit <= 77_000; limit += 1000 {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 20)
			r.setLimit(limit)
			r.metered(8*60, usualOther)
			r.admit(1, 15, 120, 1152)
			later := r.admit(2, 215, 120, 624)
			r.metered(54, usualOther)
			r.freeze()
			r.metered(42, usualOther)
			r.release(r.homes[3], r.homes[9], r.homes[18])
			r.metered(4, usualOther)
			clear(r.sent)
			r.endCut(later)
			r.metered(40, usualOther)
			for device, plans := range r.sent {
				if len(plans) > 20 {
					t.Errorf("%s was sent %d plans", device, len(plans))
				}
			}
		})
	}
}

func TestTurnsLostInAFreezeAreGivenBackBeforeALaterCut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, limit := range []protocol.Watts{66_000, 70_000, 76_000} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			t.Parallel()
			r := newMeteredStreet(t, limit, 120)
			later := r.admit(2, 525, 90, 1000)
			r.metered(35, usualOther)
			r.freeze()
			r.metered(20, usualOther)
			r.setLimit(52_000)
			r.metered(30, usualOther)
			r.setLimit(limit)
			held := r.minutesHeld(later.Start, later.End)
			n := r.metered(410, usualOther)
			if len(n.atFloor) > 0 || n.peak > limit {
				t.Errorf("%d homes ran at their floors, and the load reached %d W", len(n.atFloor), n.peak)
			}
			r.each(func(h *home) {
				if h.indoor < 20 {
					t.Errorf("six hours after the first cut, %s is at %.1f °C", h.id, h.indoor)
				}
			})
			if now := r.minutesHeld(later.Start, later.End); now < held {
				t.Errorf("the later cut held homes for %d minutes, and now for %d", held, now)
			}
		})
	}
}

func TestOverridersAtRestLeaveTheirRoomToNeighboursInAFreeze(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newMeteredStreet(t, 62_000, 120)
	r.metered(140, usualOther)
	r.freeze()
	for _, h := range r.homes[:8] {
		h.heater.Override(r.timer(), 0)
	}
	early, late := r.metered(6*60, usualOther), r.metered(2*60, usualOther)
	if peak := max(early.peak, late.peak); peak > 62_000 || late.coldest < 19.1 {
		t.Errorf("the load reached %d W, and from six hours on a home was at %.2f °C", peak, late.coldest)
	}
}

func TestWarmHomesGiveUpTurnsToColdOnesAfterACancelInAFreeze(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for limit := protocol.Watts(74_000); limit <= 98_000; limit += 4000 {
		for _, silent := range []int{1, 3, 5} {
			t.Run(fmt.Sprint(limit, " ", silent), func(t *testing.T) {
				t.Parallel()
				coldHomesReturnInAFreeze(t, limit, silent)
			})
		}
	}
}

func coldHomesReturnInAFreeze(t *testing.T, limit protocol.Watts, silent int) {
	const calling, patience = 20.5, 30
	r := newRig(t, 1, 20)
	r.setLimit(limit)
	r.run(120)
	order := r.admit(1, 10, 180, 1500)
	r.run(39)
	away, others := r.homes[:silent], r.homes[silent:]
	cutOff(away, true)
	r.run(1)
	r.freeze()
	r.endCut(order)
	r.run(1)
	for _, h := range others {
		h.indoor = 21.6 // they have been given long turns, and then the sun warms them
	}
	r.run(19)
	cutOff(away, false)
	clear(r.sent)
	waited, longest := map[*home]int{}, 0
	for range 4 * 60 {
		r.run(1)
		now, spare := r.minute(0), false
		for _, h := range others {
			spare = spare || h.indoor > calling && h.heater.Mode() == protocol.ModePlan && h.heldOff(now, now+1) == 0
		}
		for _, h := range away {
			if waited[h]++; !spare || h.indoor >= calling || h.heldOff(now, now+1) == 0 {
				waited[h] = 0
			}
			longest = max(longest, waited[h])
		}
	}
	if longest > patience {
		t.Errorf("a cold home waited %d minutes while a warm one had a turn", longest)
	}
	for device, plans := range r.sent {
		if len(plans) > 20 {
			t.Errorf("%s was sent %d plans", device, len(plans))
		}
	}
}

// floorsAfterDerating counts the homes with long runs that reach their floors, once a street is derated in a freeze some minutes after a long cut is called.
func floorsAfterDerating(t *testing.T, limit protocol.Watts, after int) int {
	r := newRig(t, 1, 20)
	r.setMinRun(30 * protocol.OneMinute)
	r.setLimit(90_000)
	r.metered(8*60, usualOther)
	r.admit(1, 15, 180, 1500)
	r.metered(after, usualOther)
	r.freeze()
	r.setLimit(limit)
	return len(r.metered(14*60, usualOther).atFloor)
}

func TestDeratingToJustAboveTheNormalDrawInAFreezeTakesNoHomeToItsFloor(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, limit := range []protocol.Watts{48_000, 49_000, 50_000, 54_000} {
		for _, after := range []int{10, 70, 140} {
			t.Run(fmt.Sprint(limit, " ", after), func(t *testing.T) {
				t.Parallel()
				if n := floorsAfterDerating(t, limit, after); n > 0 {
					t.Errorf("%d homes ran at their floors", n)
				}
			})
		}
	}
}

func TestAMeterThatReadsLowInAFreezeEarnsNoRoom(t *testing.T) {
	t.Parallel()
	r := newMeteredStreet(t, 62_000, 120)
	r.metered(30, usualOther)
	r.freeze()
	before := r.state.Transformers[0].Ledger.Headroom
	r.metered(120, usualOther/2)
	r.setLimit(61_000)
	r.metered(15, usualOther/2)
	was, _, _ := before.Parts(r.minute(15))
	if is, _, _ := r.state.Transformers[0].Ledger.Headroom.Parts(r.minute(15)); is < was {
		t.Errorf("the ledger reckons with %d W of other load, and did with %d W before the freeze", is, was)
	}
}
