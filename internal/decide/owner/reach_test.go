package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/verify/short"
)

func TestOnlyHomesWhosePlansReachACutAreInIt(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, 4, 20)
	r.admit(1, 10, 120, 1500)
	r.run(40)
	morning := r.admit(2, 12*60, 60, 200)
	r.run(13*60 + 5)
	reached := map[string]bool{}
	for _, h := range r.homes {
		for _, plan := range r.sent[h.device] {
			reached[h.id] = reached[h.id] || plan.End() > morning.Start
		}
	}
	rows := r.view(owner.Query{Settlement: 2}).Settlement
	if len(rows) == 0 {
		t.Error("the morning has no rows")
	}
	for _, row := range rows {
		if !reached[row.Home] {
			t.Errorf("%s has a row, though its plans all ended before the cut", row.Home)
		}
	}
}
