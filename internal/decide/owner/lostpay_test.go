package owner_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// backUp returns what restores the shard to its present state and record.
func (r *rig) backUp() (restore func()) {
	backup, rows := roundTrip(r, r.follower), maps.Clone(r.record)
	return func() {
		backup.Apply(&shard.Command{At: r.now, Level: wire.CurrentFormat, Change: &shard.Overrule{Generation: 1, Verdicts: []shard.Verdict{{Stage: shard.Admitted, Order: backup.Event(1).Order}}}}, 0, 0)
		r.state, r.follower, r.record = backup, backup, rows
		clear(r.loans)
		r.failOver()
		r.run(10)
	}
}

// rows returns those of event 1.
func (r *rig) rows() []schema.Settlement {
	const event = 1
	view := r.view(owner.Query{Settlement: event})
	if view.Archived {
		book, err := owner.OpenArchive(r.follower.Select(event, "", ""), r.record.scan)
		if err != nil {
			r.Fatal(err)
		}
		view.Settlement, _ = book.Settlements(event, nil)
	}
	return view.Settlement
}

// settledKWh is what event 1 pays with no ruling, and heldKWh what it holds for one.
func (r *rig) settledKWh() (sum float64) {
	for _, row := range r.rows() {
		sum += row.ReductionKWh
	}
	return sum
}

func (r *rig) heldKWh() (sum float64) {
	for _, row := range r.rows() {
		sum += row.HeldKWh
	}
	return sum
}

// newPayRig has twenty homes. Forgetful devices send back only the version of a plan that has ended, as the protocol allows.
func newPayRig(t *testing.T, forgetful bool) *rig {
	r := newRig(t, 1, 20)
	r.each(func(h *home) {
		h.misreport = func(report *protocol.Report) {
			if forgetful && report.Plan != nil && h.heater.Plan() == nil {
				report.Plan = &protocol.Plan{Version: report.Held, AdoptBy: 1}
			}
		}
	})
	return r
}

// withEitherDevice runs a test with devices that send back whole plans, and with forgetful ones.
func withEitherDevice(t *testing.T, test func(t *testing.T, forgetful bool)) {
	t.Run("whole plans", func(t *testing.T) { test(t, false) })
	t.Run("bare versions", func(t *testing.T) { test(t, true) })
}

// payAfterALateRestore books a cut of two hours, of which some minutes are made, and restores the booking when all its plans have ended.
func (r *rig) payAfterALateRestore(made protocol.Minute) (gave, paid float64) {
	r.run(60)
	order := r.admit(1, 12*60, 120, 1000)
	r.run(3)
	restore := r.backUp()
	if r.run(9 * 60); made < 120 {
		order.End, order.Revision = order.Start+made, order.Revision+1
		r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	}
	r.run(18 * 60)
	gave = r.settledKWh()
	restore()
	return gave, r.settledKWh()
}

func TestPlansThatHaveEndedTellACancelledCutFromARealOne(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, limit := range []protocol.Watts{64_000, 100_000} {
		for _, made := range []protocol.Minute{0, 120} {
			r := newRig(t, 1, 20)
			r.setLimit(limit)
			// Hours later, only a plan that covers the whole cut shows how deep it was.
			gave, paid := r.payAfterALateRestore(made)
			if paid += r.heldKWh(); paid > gave || paid < gave*2/3 || made > 0 && gave < 30 {
				t.Errorf("under %d W, a cut of %d minutes gave %.1f kWh, and %.1f is paid for or held", limit, made, gave, paid)
			}
		}
	}
}

func TestACutThatWasShortenedAfterTheBackupIsPaidForWhatWasMade(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, limit := range []protocol.Watts{64_000, 100_000} {
		for _, made := range []protocol.Minute{30, 60} {
			r := newRig(t, 1, 20)
			r.setLimit(limit)
			if gave, paid := r.payAfterALateRestore(made); paid > gave*1.1 || paid < gave*2/3 || gave < 5 {
				t.Errorf("under %d W, a cut of %d minutes gave %.1f kWh, and %.1f is paid for", limit, made, gave, paid)
			}
		}
	}
}

func TestACutThatNoPlanShowsIsHeldForAnOperator(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, made := range []protocol.Minute{0, 120} {
		r := newPayRig(t, true)
		if _, paid := r.payAfterALateRestore(made); paid > 0.01 || r.heldKWh() < 30 {
			t.Errorf("of a cut of %d minutes, %.1f kWh is paid for, and %.1f held", made, paid, r.heldKWh())
		}
	}
}

func TestACancelledCutIsHeldAfterABackupOfLevel6IsRestored(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newPayRig(t, true)
	r.state.Level, r.follower.Level = wire.Format6, wire.Format6
	if _, paid := r.payAfterALateRestore(0); paid > 0.01 || r.heldKWh() < 30 {
		t.Errorf("%.1f kWh is paid for, and %.1f held", paid, r.heldKWh())
	}
}

func TestACutThatWasMovedAfterTheBackupIsNotPaidWhereItWas(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	withEitherDevice(t, func(t *testing.T, forgetful bool) {
		r := newPayRig(t, forgetful)
		r.run(60)
		old := r.admit(1, 4*60, 120, 1000)
		r.run(3)
		restore := r.backUp()
		r.admit(2, 9*60, 120, 1000, replacing(1))
		r.endCut(old)
		r.run(12 * 60)
		if restore(); r.settledKWh() > 0.01 || r.heldKWh() < 30 {
			t.Errorf("no home was held, and %.1f kWh is paid for, with %.1f held", r.settledKWh(), r.heldKWh())
		}
	})
}

// The promise was made on the other half, so it says nothing of these.
func TestHomesThatJoinedACutAfterTheBackupAreHeldForAboutWhatTheyGave(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, ask := range []protocol.Watts{600, 3000} {
		for _, after := range []int{10, 90} {
			r := newPayRig(t, true)
			r.run(60)
			joiners := r.homes[:10]
			for _, h := range joiners {
				h.mute, h.deaf = true, true
			}
			r.run(70)
			r.admit(1, 40, 120, ask)
			r.run(3)
			restore := r.backUp()
			r.each(func(h *home) { h.mute, h.deaf = false, false })
			r.run(157 + after)
			sum := func() (paid, held float64) {
				for _, row := range r.rows() {
					if slices.ContainsFunc(joiners, func(h *home) bool { return h.id == row.Home }) {
						paid, held = paid+row.ReductionKWh, held+row.HeldKWh
					}
				}
				return paid, held
			}
			gave, _ := sum()
			restore()
			if paid, held := sum(); paid > 0.01 || held < 0.7*gave || held > 1.1*gave {
				t.Errorf("asked for %d W, they gave %.1f kWh; %d minutes later %.1f is paid for, and %.1f held", ask, gave, after, paid, held)
			}
		}
	}
}

func TestACutThatWasCancelledAfterTheBackupIsNotPaid(t *testing.T) {
	t.Parallel()
	withEitherDevice(t, func(t *testing.T, forgetful bool) {
		r := newPayRig(t, forgetful)
		r.run(60)
		order := r.admit(1, 20, 120, 1000)
		r.run(3)
		restore := r.backUp()
		order.End, order.Revision = order.Start, order.Revision+1
		r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
		r.run(150)
		if restore(); len(r.view(owner.Query{Settlement: 1}).Settlement) == 0 || r.settledKWh() > 4 {
			t.Errorf("no home was held, and %.1f kWh is paid for", r.settledKWh())
		}
	})
}

func TestCancellingAgainAfterALateRestoreVoidsOnlyACutThatNoPlanShows(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	withEitherDevice(t, func(t *testing.T, forgetful bool) {
		for _, made := range []bool{false, true} {
			r := newPayRig(t, forgetful)
			r.run(60)
			order := r.admit(1, 12*60, 120, 1000)
			r.run(3)
			restore := r.backUp()
			r.run(11 * 60)
			order.Revision++
			if cancelled := order; !made {
				cancelled.End = order.Start
				r.change(&shard.Verdict{Stage: shard.Admitted, Order: cancelled})
				r.run(300)
			}
			r.run(180)
			// Whole plans have already shown that a cut was not made.
			if restore(); (made || forgetful) && r.settledKWh()+r.heldKWh() < 20 {
				t.Fatalf("before the cancel, %.1f kWh is paid for", r.settledKWh())
			}
			order.Denied = true
			r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
			for _, wait := range []int{2, 13 * 60} {
				if r.run(wait); made && r.settledKWh() < 20 || !made && r.settledKWh() != 0 {
					t.Errorf("made: %v, and %d minutes on %.1f kWh is paid for", made, wait, r.settledKWh())
				}
			}
		}
	})
}

func TestACutWhosePlansCameAfterTheBackupIsPaidOrHeld(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	withEitherDevice(t, func(t *testing.T, forgetful bool) {
		for _, after := range []int{30, 600} {
			r := newPayRig(t, forgetful)
			r.run(60)
			order := r.admit(1, 12*60, 120, 1000)
			r.run(3)
			restore := r.backUp()
			r.run(14*60 + after)
			gave, promised := r.settledKWh(), 2*float64(r.state.Event(1).Promised(0).At(order.Start))/1000
			restore()
			paid := r.settledKWh()
			if forgetful && after == 600 || after == 30 { // their plans have ended, or their rooms have caught up, so it takes a ruling
				paid += r.heldKWh()
			}
			if promised < 30 || paid < 0.9*promised || paid > gave {
				t.Errorf("the homes gave %.1f kWh of %.1f promised, and a restore %d minutes later pays for %.1f", gave, promised, after, paid)
			}
		}
	})
}

func TestACutIsPaidIfTheRestoredClusterIsSlowToAskForPlans(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	withEitherDevice(t, func(t *testing.T, forgetful bool) {
		for _, doubt := range []int{10, 90} {
			r := newPayRig(t, forgetful)
			r.run(60)
			r.admit(1, 12*60, 120, 1000)
			r.run(3)
			restore := r.backUp()
			r.run(14*60 + 30)
			gave := r.settledKWh()
			r.each(func(h *home) { h.mute = true })
			restore()
			r.each(func(h *home) { h.mute = false })
			r.owner.TrustClock(false)
			r.run(doubt)
			r.owner.TrustClock(true)
			// After an hour they are booked without their plans, and so are held.
			if r.run(10); r.settledKWh() < gave/2 && (doubt < 60 || r.heldKWh() < gave/2) {
				t.Errorf("the homes gave %.1f kWh, and after %d minutes with no sure time %.1f is paid for", gave, doubt, r.settledKWh())
			}
		}
	})
}

func TestATargetThatMovedAfterTheBackupIsPaidAsMadeOrHeld(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, c := range []struct {
		ask      protocol.Watts
		targetKW float64 // zero leaves it alone
	}{{1200, 0}, {1200, 4}, {1200, 12}, {1200, 18}, {300, 24}, {500, 22}} {
		for _, after := range []int{-30, 10, 30, 60, 180} {
			t.Run(fmt.Sprintf("%v, restored at %d", c, after), func(t *testing.T) {
				t.Parallel()
				r := newPayRig(t, false)
				r.run(60)
				r.admit(1, 10, 120, c.ask)
				r.run(15)
				restore := r.backUp()
				if r.run(3); c.targetKW != 0 {
					r.retarget(1, c.targetKW)
				}
				r.run(112 + after)
				paidBefore := r.settledKWh()
				restore()
				paid, held := r.settledKWh(), r.heldKWh()
				report := r.view(owner.Query{Reduction: &owner.ReductionQuery{Event: 1}}).Reduction
				t.Logf("%.1f kWh before; %.1f paid and %.1f held; the report gives %.1f and holds %.1f", paidBefore, paid, held, report.CutKWh, report.HeldKWh)
				if after < 0 { // the cut has gone on since
					paidBefore += 4
				}
				if paid > 1.2*paidBefore+2 || paid < 0.7*paidBefore && held < 1 || report.CutKWh > paid+2 {
					t.Error("the pay or the report is wrong")
				}
				if c.targetKW == 0 && after <= 10 && held > 0 {
					t.Error("the totals and the rooms bear this cut out, so it needs no ruling")
				}
				if c.targetKW != 0 && after >= 30 && held < 1 {
					t.Error("nothing is held, though rooms that are catching up cannot tell how deep the cut was")
				}
			})
		}
	}
}
