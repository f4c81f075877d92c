package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func TestNoHeaterIsSetAsideForFollowingAPlanThatARestoreLost(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, backupHasPlans := range []bool{false, true} {
		r := newRig(t, 1, 20)
		r.each(func(h *home) { h.keepsPlanToItself = true })
		r.run(120)
		backup := roundTrip(t, r.state)
		r.admit(1, 5, 120, 1500)
		if r.run(3); backupHasPlans {
			backup = roundTrip(t, r.state)
		}
		r.setLimit(64_000)
		r.run(42)
		r.restoreTo(backup)
		doubted := map[string]string{}
		for range 24 {
			r.run(10)
			for _, source := range r.view(owner.Query{Quality: &views.QualityQuery{Limit: 100}}).Quality.Sources {
				if source.Kind == schema.SourceDevice {
					doubted[source.ID] = source.Reason
				}
			}
		}
		if len(doubted) > 0 {
			t.Errorf("the backup has plans: %v, and these are doubted: %v", backupHasPlans, doubted)
		}
	}
}
