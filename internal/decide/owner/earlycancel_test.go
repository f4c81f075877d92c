package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// newRoomyFeeder has 300 homes on one feeder, whose transformers could run every heater at once.
func newRoomyFeeder(t *testing.T, resumes bool) *rig {
	const transformers = 15
	r := newSilentRig(t, transformers, 20)
	if resumes {
		r.each(r.upgrade)
	}
	var fleet grid.Fleet
	for i := range transformers {
		fleet.Transformers = append(fleet.Transformers, grid.Transformer{ID: fmt.Sprint("t", i), Feeder: "elm", WeatherZone: "z", Nameplate: 49_000, Limit: 150_000})
	}
	r.change(&shard.Enrol{Fleet: fleet})
	r.run(180)
	return r
}

// cancelInPreheating calls an hour's cut under the default ceiling, and cancels it nine minutes before its start.
func (r *rig) cancelInPreheating() shard.Order {
	order := r.admit(1, 25, 60, 1300, func(order *shard.Order) { order.CeilingPct = 0 })
	r.run(16)
	r.endCut(order)
	return order
}

func noEventPeak(t *testing.T) protocol.Watts { return newRoomyFeeder(t, false).peakQuarterHour(330) }

func TestHomesWaitAfterACancelInPreheatingOnlyWhileTheFeederIsFull(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	usual, r := noEventPeak(t), newRoomyFeeder(t, false)
	r.cancelInPreheating()
	r.run(int(shard.Notice))
	for range 4 {
		if drawn := r.peakQuarterHour(15); drawn < usual*9/10 || drawn > usual*5/4 {
			t.Errorf("the homes drew %d W, and at most %d W with no event", drawn, usual)
		}
	}
}

func TestCancelInPreheatingFreesResumingThermostatsAtOnceAndMakesNoPeak(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	usual, r := noEventPeak(t), newRoomyFeeder(t, true)
	r.cancelInPreheating()
	if held, left := r.heldHomes(r.minute(shard.Notice), r.minute(protocol.Horizon)), r.outstanding(schema.OutstandingQuery{}); held > 0 || !left.InForce() {
		t.Errorf("%d homes are still to be held; outstanding: %+v", held, left)
	}
	if peak := r.peakQuarterHour(315); peak > usual*103/100 {
		t.Errorf("the homes drew %d W, and at most %d W with no event", peak, usual)
	}
}

// The ledger charges every home that has been held for a whole run, so these streets cannot free them all at once.
func TestNoResumingThermostatWaitsInTheColdAfterACancelInPreheating(t *testing.T) {
	t.Parallel()
	const calling = 20.45 // the bottom of the swing, less a few minutes' notice
	for limit := protocol.Watts(70_000); limit <= 86_000; limit += 4000 {
		r := newSilentRig(t, 1, 20)
		r.each(r.upgrade)
		r.setLimit(limit)
		r.run(120)
		order := r.admit(1, 28, 60, 1000)
		r.run(16)
		r.endCut(order)
		for range 150 {
			r.run(1)
			r.each(func(h *home) {
				if h.indoor < calling && h.heldOff(r.minute(0), r.minute(1)) > 0 {
					t.Fatalf("under %d W, %s is held at %.2f °C", limit, h.id, h.indoor)
				}
			})
		}
	}
}

func wantWarningsExactlyWhereHomesWait(t *testing.T, r *rig) {
	t.Helper()
	for _, transformer := range r.state.Transformers {
		id := transformer.ID
		left := r.outstanding(schema.OutstandingQuery{Transformer: id})
		if raised := r.alarmed("not_in_force", id); raised != (left.Reachable > 0) || r.stuck(id) {
			t.Fatalf("%s has not_in_force: %t, and critical: %t; outstanding: %+v", id, raised, r.stuck(id), left)
		}
	}
}

func TestPreheatedHomesLeaveACancelledEventWithNoPeakAndNoCold(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const calling = 20.45 // the bottom of the swing, less a few minutes' notice
	usual, r := noEventPeak(t), newRoomyFeeder(t, false)
	order := r.admit(1, 60, 60, 1300, func(order *shard.Order) { order.CeilingPct = 0 })
	r.run(50)
	r.endCut(order)
	r.run(int(shard.Notice))
	for range 8 {
		if drawn := r.peakQuarterHour(15); drawn > usual*103/100 {
			t.Errorf("the homes drew %d W, and at most %d W with no event", drawn, usual)
		}
		if held, left := r.heldHomes(r.minute(shard.Notice), r.minute(protocol.Horizon)), r.outstanding(schema.OutstandingQuery{Event: 1}); held > left.Reachable || r.stuck("t0") {
			t.Fatalf("%d homes are still to be held, which must be counted and raise no critical alarm; outstanding: %+v", held, left)
		}
		wantWarningsExactlyWhereHomesWait(t, r)
		r.each(func(h *home) {
			if h.indoor < calling && h.heldOff(r.minute(0), r.minute(1)) > 0 {
				t.Fatalf("%s is held at %.2f °C", h.id, h.indoor)
			}
		})
	}
	if drawn := r.peakQuarterHour(10 * 60); drawn > usual*103/100 {
		t.Errorf("hours later the homes drew %d W, and at most %d W with no event", drawn, usual)
	}
	if left := r.outstanding(schema.OutstandingQuery{}); !left.InForce() {
		t.Errorf("after twelve hours, outstanding: %+v", left)
	}
	wantWarningsExactlyWhereHomesWait(t, r)
}

func TestACancelAfterLongPreheatingOfResumingThermostatsMakesNoPeak(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, notice := range []protocol.Minute{60, 120, 240} {
		t.Run(fmt.Sprint(notice), func(t *testing.T) {
			t.Parallel()
			usual, r := noEventPeak(t), newRoomyFeeder(t, true)
			order := r.admit(1, notice, 60, 1300, func(order *shard.Order) { order.CeilingPct = 0 })
			r.run(int(notice) - 9)
			r.endCut(order)
			if peak := r.peakQuarterHour(315); peak > usual*103/100 {
				t.Errorf("the homes drew %d W, and at most %d W with no event", peak, usual)
			}
		})
	}
}

func TestPreheatedHomesAreFreedAtOnceOnlyWhereThereIsRoom(t *testing.T) {
	t.Parallel()
	for i := range 4 {
		resumes, roomy := i%2 == 0, i < 2
		r := newSilentRig(t, 1, 20)
		if resumes {
			r.each(r.upgrade)
		}
		r.setLimit(150_000)
		r.run(120)
		order := r.admit(1, 60, 60, 3000, func(order *shard.Order) {
			if order.CeilingPct = 0; roomy {
				order.CeilingPct = 200
			}
		})
		r.run(45)
		if from := r.state.Event(1).WarmedFrom; from == 0 || from > r.minute(-15) {
			t.Fatal("the homes have not been preheated")
		}
		r.endCut(order)
		r.run(2)
		if held, left := r.heldHomes(order.Start, r.minute(protocol.Horizon)), r.outstanding(schema.OutstandingQuery{}); !roomy {
			knownbug.Expect(t, "preheated_homes_held_with_room_to_spare", held != 0, "resumes %v: %d homes are still to be held", resumes, held)
		} else if held != 0 {
			t.Errorf("resumes %v: %d homes are still to be held; outstanding: %+v", resumes, held, left)
		}
		if r.run(10); roomy && !r.outstanding(schema.OutstandingQuery{}).InForce() {
			t.Errorf("resumes %v: the cancel is not in force", resumes)
		}
	}
}

func TestACancelInPreheatingSaysWhenTheTurnsEnd(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRoomyFeeder(t, false)
	order := r.admit(1, 60, 240, 1300, func(order *shard.Order) { order.CeilingPct = 0 })
	r.run(50)
	cancelled := order
	cancelled.Revision, cancelled.End = order.Revision+1, order.Start
	shown := r.ask(owner.Request{Preview: &cancelled}).Offer.RecoveredBy
	r.endCut(order)
	answer := r.ask(owner.Request{Revised: &owner.Revised{Event: 1, Revision: cancelled.Revision}}).Offer.RecoveredBy
	r.run(5)
	var last protocol.Minute
	for _, transformer := range r.state.Transformers {
		last = max(last, transformer.Ledger.End())
	}
	if max(answer-last, last-answer) > 60 {
		t.Errorf("the answer says %d minutes after the start, and plans end after %d", answer-order.Start, last-order.Start)
	}
	if max(shown-last, last-shown) > 60 {
		t.Errorf("the dry run says %d minutes after the start, and plans end after %d", shown-order.Start, last-order.Start)
	}
}

// The control group asks as soon as the shard has the cancel, so the owner may answer between any two entries.
func TestACancelsAnswerNamesTheEndOfThePlansThatItBrings(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, obstacle := range []string{"healthy", "frozen", "reserving"} {
		for _, after := range []int{50, 80} {
			t.Run(fmt.Sprint(obstacle, " ", after), func(t *testing.T) {
				t.Parallel()
				r := newRoomyFeeder(t, false)
				order := r.admit(1, 60, 240, 1300, func(order *shard.Order) { order.CeilingPct = 115 })
				r.run(after)
				obstacles[obstacle](r)
				order.Revision, order.End, r.stalled = 2, max(order.Start, r.minute(0)), true
				r.send(owner.Request{Change: &shard.Verdict{Stage: shard.Admitted, Order: order}})
				for r.state.Event(1).Revision < 2 {
					r.commit()
				}
				asked := r.send(owner.Request{Revised: &owner.Revised{Event: 1, Revision: 2}})
				for len(r.log) > 0 {
					r.commit()
					r.settle()
				}
				r.stalled = false
				r.run(5)
				var last protocol.Minute
				for slot := range grid.Slot(len(r.homes)) {
					last = max(last, r.state.MayHoldUntil(r.state.Event(1), slot, r.minute(0)))
				}
				if answer := r.replies[asked].Offer.RecoveredBy; max(answer-last, last-answer) > 60 {
					t.Errorf("the answer says %d minutes after the start, and plans end after %d", answer-order.Start, last-order.Start)
				}
			})
		}
	}
}

func TestAnEarlierCutDoesNotChangeHowPreheatedHomesLeave(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	leave := func(earlier bool) (outstanding int, peak protocol.Watts) {
		r := newRoomyFeeder(t, true)
		if earlier {
			r.admit(1, 10, 30, 800, func(order *shard.Order) { order.CeilingPct = 0 })
		}
		order := r.admit(2, 400, 120, 1500, func(order *shard.Order) { order.CeilingPct = 0 })
		r.run(310)
		r.endCut(order)
		r.run(10)
		return r.outstanding(schema.OutstandingQuery{}).Reachable, r.peakQuarterHour(240)
	}
	alone, peakAlone := leave(false)
	after, peak := leave(true)
	if after < alone*9/10 || peak > peakAlone*103/100 {
		t.Errorf("%d homes take turns and draw %d W; with no earlier cut, %d draw %d W", after, peak, alone, peakAlone)
	}
}

// The first cancel comes before any home is warm, and the second once all are. Their turns are then the second's recovery, and no cut of the first.
func TestAHomeThatLeavesOneCancelledEventInItsTurnIsNotHeldForAnother(t *testing.T) {
	t.Parallel()
	r, first := newStreetWithNotice(t, 72_000, 180)
	r.endCut(first)
	second := r.admit(2, 100, 60, 1000)
	r.run(60)
	r.endCut(second)
	r.run(30)
	if left := r.outstanding(schema.OutstandingQuery{Event: 2}); left.Reachable == 0 {
		t.Fatal("no home takes turns")
	}
	if left := r.outstanding(schema.OutstandingQuery{Event: 1}); !left.InForce() {
		t.Errorf("the first cancel has yet to reach %+v", left)
	}
}
