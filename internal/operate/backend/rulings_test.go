package backend

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

func TestHouseMetersSizeWhatIsHeldOnlyIfTheyCanTell(t *testing.T) {
	for name, c := range map[string]struct {
		meteredKW, missKW float32
		read              int32
		share             float64
		tells             bool
	}{
		"as estimated":   {120, 5, 100, 1, true},
		"shortened":      {70, 5, 100, 0.5, true},
		"deeper":         {170, 5, 100, 1.5, true},
		"never made":     {15, 5, 100, 0, true},
		"noisy meters":   {70, 30, 100, 0, false},
		"few homes read": {21, 1, 30, 0, false},
	} {
		// The report has 20 kW for sure, and 100 more if the cut was made.
		part := owner.HouseCheck{Reported: []float64{120}, Held: []float64{100}, HouseCheck: forecast.HouseCheck{
			Homes: 100, Read: c.read, Baseline: []float32{300_000}, Metered: []float32{300_000 - 1000*c.meteredKW}, Misses: []float32{1000 * c.missKW},
		}}
		check := compareWithMeters(&schema.Reduction{Homes: 100}, grid.Span{Until: 60}, []owner.HouseCheck{part})
		if share, tells := meteredShare(check.MeterComparison); tells != c.tells || math.Abs(share-c.share) > 0.01 {
			t.Errorf("%s: the share is %.2f, and the meters tell: %t", name, share, tells)
		}
	}
}

func TestARulingsFigureIsPaidWholeThoughSomeRowsReachTheirBaselines(t *testing.T) {
	rows := []schema.Settlement{{HeldFor: schema.DoubtLostPlans, HeldKWh: 2, ActualKWh: 2}, {HeldFor: schema.DoubtLostPlans, HeldKWh: 1, ActualKWh: 3}}
	for ofAll, want := range map[float64]float64{0: 0, 0.5: 1.5, 1: 3, 1.5: 4.5, 4: 5} {
		if paid := payable(rows, shareFor(rows, ofAll)); math.Abs(paid-want) > 1e-6 {
			t.Errorf("%.1f times the held kWh pays %.3f", ofAll, paid)
		}
	}
}
