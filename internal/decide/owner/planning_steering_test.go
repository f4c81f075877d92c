package owner_test

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/decide/holdout"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/protocol"
)

func TestAnOwnerHandsItsSteerToANewCoordinator(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.admit(1, 5, 120, 300)
	resume := func() *owner.Steer { return r.view(owner.Query{Balance: 1, Resumes: true}).Balance.Kept }
	if kept := resume(); kept != nil {
		t.Errorf("it was told nothing, and has %+v", kept)
	}
	steer := owner.Steer{Lean: 0.2, Blend: -100, Balances: 9}
	r.view(owner.Query{Balance: 1, Steer: steer})
	for range 2 {
		if r.run(10); resume() == nil || *resume() != steer {
			t.Fatalf("it has %+v", resume())
		}
	}
	if r.run(16); resume() != nil {
		t.Error("it hands on a steer that is long out of date")
	}
}

func TestTheLiveFeedSharesACorrectionAsTheReportDoes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.admit(1, 5, 60, 300)
	r.run(20)
	baseline, at := r.view(owner.Query{Balance: 1}).Balance.BaselineKW, r.now
	feed := func(steer owner.Steer) float64 {
		r.view(owner.Query{Balance: 1, Steer: steer})
		at = at.Add(protocol.Millis(1))
		return r.view(owner.Query{Live: at}).Live.Sections[0].Cuts[0].ReductionKW
	}
	plain := feed(owner.Steer{})
	// These 20 homes are a fifth of the event's, whose report is corrected by 10 kW.
	for wholeKW, want := range map[float64]float64{2 * baseline: 5, 0: 2} {
		if got := feed(owner.Steer{Blend: 100, Whole: holdout.Portion{Homes: 100, BaselineKW: wholeKW}}) - plain; math.Abs(got-want) > 0.01 {
			t.Errorf("with %.0f kW of a baseline of %.0f, they get %.2f kW", baseline, wholeKW, got)
		}
	}
}
