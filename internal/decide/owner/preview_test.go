package owner_test

import (
	"reflect"
	"testing"
	"time"

	"northmere.example/rebound/internal/decide/owner"
)

func TestAPreviewIsOfASnapshotAndHoldsUpNothing(t *testing.T) {
	r := newRig(t, 1, 20)
	order := r.order(2)
	atOnce := r.ask(owner.Request{Preview: &order})

	var aside []func()
	r.owner.SetAside(func(work, then func()) { aside = append(aside, work, then) })
	id, abandoned := r.send(owner.Request{Preview: &order}), r.send(owner.Request{Preview: &order})
	r.call(1)
	if r.run(30); r.armed() == 0 || len(aside) != 2 {
		t.Fatalf("with two previews open, %d homes were armed and %d sections put aside; want some, and one", r.armed(), len(aside)/2)
	}

	r.owner.Abandon(abandoned)
	for _, step := range aside {
		step()
	}
	r.settle()
	if late := r.replies[id]; !reflect.DeepEqual(late.Offer, atOnce.Offer) || !reflect.DeepEqual(late.Load, atOnce.Load) {
		t.Errorf("worked out after an event had begun, the preview is %+v; want %+v", late.Offer, atOnce.Offer)
	}
	if r.replies[abandoned].Err == nil || len(aside) != 2 {
		t.Error("an abandoned preview was worked out")
	}
}

// BenchmarkPreview reports how long a section of 5,000 homes keeps its owner, and how long it is aside.
func BenchmarkPreview(b *testing.B) {
	r := newRig(b, 500, 20)
	order := r.order(1)
	var aside time.Duration
	sections := 0
	r.owner.SetAside(func(work, then func()) {
		began := time.Now()
		work()
		aside, sections = aside+time.Since(began), sections+1
		then()
	})
	for b.Loop() {
		r.ask(owner.Request{Preview: &order})
	}
	b.ReportMetric((b.Elapsed()-aside).Seconds()*1000/float64(sections), "owner-ms/section")
	b.ReportMetric(aside.Seconds()*1000/float64(sections), "aside-ms/section")
}
