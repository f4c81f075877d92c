package owner_test

import (
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestOverridesOutlastAFactoryResetThatNobodyAnnounced(t *testing.T) {
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(20)
	h := r.held()
	for want := 1; want <= 3; want++ {
		h.heater.Override(r.timer(), r.minute(60))
		r.run(1)
		r.failOver()
		r.run(1)
		got := 0
		for _, e := range r.entries(0, h.id, schema.EntryNote) {
			if e.Note.Kind == protocol.NoteOverride {
				got++
			}
		}
		if got != want {
			t.Fatalf("the record has %d overrides after %d resets", got, want-1)
		}
		h.store = device.RAMStore{}
		r.boot(h)
	}
}
