package virtual

import (
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestInARecoveryTonightsListAndTheAlarmsAgree(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	fleet, _, _ := strings.Cut(scenarioText(t, "living-fleet"), "timeline:")
	var disagreements int
	watch(t, strings.Replace(fleet, "d11 16:40", "d1 19:30", 1)+`timeline:
- {at: d1 16:45, do: call_event, event: E1, start: d1 16:55, duration_min: 120, ask_kw_per_home: 2}
- {at: d1 18:04, do: cancel_event, event: E1}
- {at: d1 18:04, do: protect}
`, func(minutes protocol.Minute, b *backend.Backend) {
		if minutes < 370 || minutes%10 != 0 {
			return
		}
		alarms := must[[]schema.Alarm](t)(b.Alarms(t.Context()))
		for _, row := range must[schema.Overloads](t)(b.Overloads(t.Context(), schema.OverloadRequest{})).List {
			if row.Remedy == schema.RemedySaved && slices.ContainsFunc(alarms, func(a schema.Alarm) bool { return a.ID == "beyond_protection:"+row.Transformer }) {
				disagreements++
			}
		}
	})
	if disagreements > 0 {
		t.Errorf("%d times, a transformer that is listed as saved had the alarm", disagreements)
	}
}
