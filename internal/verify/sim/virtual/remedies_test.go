package virtual

import (
	"fmt"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// The list is read just before the order is given, and judged by the meters of the next 24 hours.
func TestTonightsListTellsWhichTransformersProtectionKeeps(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	listed, wentOver := map[schema.Remedy]int{}, map[schema.Remedy]int{}
	for _, limit := range []float64{0.8, 1} {
		rows := map[string]schema.Overload{}
		watch(t, fmt.Sprintf(`
run: {start: d1 12:00, end: d2 12:40}
links: {report_interval_s: 60}
weather: {outdoor_c_by_zone: {default: [{at: d1 14:00, c: -7}, {at: d2 06:00, c: -14}, {at: d2 14:00, c: -9}]}}
grid:
  limit_x_nameplate: %g
  feeders:
  - {name: oak, home_mix: typical, transformers: [{count: 8, kva: 50, homes_each: 20}]}
  - {name: quarry, home_mix: electric, transformers: [{count: 4, kva: 50, homes_each: 18}]}
timeline: [{at: d1 12:31, do: protect}]
`, limit), func(minutes protocol.Minute, b *backend.Backend) {
			switch minutes {
			case 25:
				for _, row := range must[schema.Overloads](t)(b.Overloads(t.Context(), schema.OverloadRequest{DurationMin: 30})).List {
					if row.Remedy == schema.RemedyBeyond || row.Remedy == schema.RemedySaved && row.Chance > 0.9 {
						t.Errorf("an order for half an hour at noon has the row %+v", row)
					}
				}
			case 30:
				for _, row := range must[schema.Overloads](t)(b.Overloads(t.Context(), schema.OverloadRequest{})).List {
					rows[row.Transformer] = row
				}
			case 24*60 + 30:
				for _, wear := range must[schema.WearReport](t)(b.Wear(t.Context(), schema.WearQuery{From: b.Now().Add(-24 * time.Hour)})).List {
					row := rows[wear.Transformer]
					if listed[row.Remedy]++; wear.OverHours > 0 {
						wentOver[row.Remedy]++
					}
					if row.Remedy == schema.RemedySaved && row.ProtectedOverMin > 30 || row.Remedy == schema.RemedyEased && row.ProtectedOverMin > 60 {
						t.Errorf("%s is %s, with %.0f minutes over", row.Transformer, row.Remedy, row.ProtectedOverMin)
					}
				}
			}
		})
	}
	saved, beyond := listed[schema.RemedySaved], listed[schema.RemedyBeyond]
	if saved < 5 || 5*wentOver[schema.RemedySaved] > saved || beyond < 5 || 5*wentOver[schema.RemedyBeyond] < 4*beyond {
		t.Errorf("of those listed, %v, these went over: %v", listed, wentOver)
	}
}
