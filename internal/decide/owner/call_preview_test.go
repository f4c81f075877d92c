package owner_test

import (
	"reflect"
	"testing"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func TestAPreviewIsOfASnapshotAndHoldsUpNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	order := r.order(2)
	atOnce := r.ask(owner.Request{Preview: &order})

	slow := r.holdErrands(owner.Preview)
	id, abandoned := r.send(owner.Request{Preview: &order}), r.send(owner.Request{Preview: &order})
	r.call(1)
	if r.run(30); r.armed() == 0 || len(slow.held) != 2 {
		t.Fatalf("with two previews open, %d homes were armed and %d sections put aside; want some, and two", r.armed(), len(slow.held))
	}

	r.owner.Abandon(abandoned)
	slow.finish(1)
	if late := r.replies[id]; !reflect.DeepEqual(late.Offer, atOnce.Offer) || !reflect.DeepEqual(late.Load, atOnce.Load) {
		t.Errorf("worked out after an event had begun, the preview is %+v; want %+v", late.Offer, atOnce.Offer)
	}
	if r.replies[abandoned].Err == nil || slow.finish(1) > 0 {
		t.Error("an abandoned preview was worked out")
	}
}

// BenchmarkPreview reports how long a section of 5,000 homes keeps its owner, and how long it is aside.
func BenchmarkPreview(b *testing.B) {
	r := newRig(b, 500, 20)
	order := r.order(1)
	var aside time.Duration
	sections := 0
	r.owner.SetAside(func(e *owner.Errand) {
		e.Begin(r.now)
		began := time.Now()
		e.Work(func(int) bool { return true })
		aside, sections = aside+time.Since(began), sections+1
		e.End(r.now)
	})
	for b.Loop() {
		r.ask(owner.Request{Preview: &order})
	}
	b.ReportMetric((b.Elapsed()-aside).Seconds()*1000/float64(sections), "owner-ms/section")
	b.ReportMetric(aside.Seconds()*1000/float64(sections), "aside-ms/section")
}

func TestAPreviewWaitsForTheCallBeforeItToBeDecided(t *testing.T) {
	t.Parallel()
	r := newTown(t)
	first, second := r.order(1), r.order(2)
	first.AskPerHome, second.AskPerHome = 300, 300
	r.reserve(first)
	id := r.send(owner.Request{Preview: &second})
	r.run(1) // a large fleet's call can take that long
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: first})
	if shown, firm := r.replies[id].Offer.Firm, r.decide(second); firm == 0 || shown != firm {
		t.Errorf("the preview showed %d W, and the call got %d W", shown, firm)
	}
}

func TestAnOfferWaitsAMomentForTheAnswersToACancel(t *testing.T) {
	t.Parallel()
	for _, answered := range []bool{true, false} {
		r := newRig(t, 2, 20)
		for _, stored := range r.state.Transformers {
			row := stored.Transformer
			row.Limit = 80_000
			r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
		}
		r.run(60)
		again := r.order(2)
		again.Start, again.End, again.AskPerHome = r.minute(100), r.minute(160), 800
		alone := r.ask(owner.Request{Preview: &again}).Offer.Firm
		first := r.admit(1, 60, 90, 600)
		r.each(func(h *home) { h.lag = protocol.Second })
		r.endCut(first)
		preview, call := r.send(owner.Request{Preview: &again}), r.send(owner.Request{Reserve: &again})
		if r.now = r.now.Add(protocol.Second); answered {
			r.each(func(h *home) {
				for h.lag = 0; len(h.onItsWay) > 0; h.onItsWay = h.onItsWay[1:] {
					h.heater.Receive(r.timer(), &h.onItsWay[0].Downlink)
				}
				r.report(h)
			})
		}
		for range 5 {
			r.settle()
			r.now = r.now.Add(protocol.Second)
		}
		if r.replies[call].Offer != nil { // the preview waits for its decision
			r.change(&shard.Verdict{Stage: shard.Refused, Order: again})
		}
		if r.replies[preview].Offer == nil || r.replies[call].Offer == nil {
			t.Fatalf("answered %v: an offer still waits", answered)
		}
		if firm := r.replies[call].Offer.Firm; answered && firm < alone*9/10 {
			t.Errorf("just after the cancel the call gets %d W, and with no event before it %d W", firm, alone)
		}
	}
}
