package api

import (
	"encoding/json"
	"fmt"
	"testing"

	"northmere.example/rebound/schema"
)

func TestASummaryOfAStormIsSmallAndLeadsWithTheWorst(t *testing.T) {
	var alarms []schema.Alarm
	for i := range 30_000 {
		alarms = append(alarms, schema.Alarm{ID: fmt.Sprint(i), Code: "meter_stale", Severity: schema.Warning, Feeder: fmt.Sprintf("f%03d", i/200)})
	}
	alarms[0].Severity, alarms[0].AcknowledgedBy = schema.Critical, "ana"
	alarms[29_999].Code, alarms[29_999].Severity = "at_risk", schema.Critical

	summary := summarise(alarms)
	if text, _ := json.Marshal(summary); len(text) > 50_000 || summary.Feeders != 150 || summary.Unacknowledged != 29_999 {
		t.Errorf("%d bytes tell of %d feeders and %d unacknowledged alarms", len(text), summary.Feeders, summary.Unacknowledged)
	}
	if first := summary.Groups[0]; first.Worst[0].ID != "29999" || first.Alarms != 200 || len(first.Kinds) != 2 {
		t.Errorf("the first group is %+v", first)
	}
	if second := summary.Groups[1]; second.Feeder != "f000" || second.Kinds[0].Alarms != 200 || second.Kinds[0].Unacknowledged != 199 {
		t.Errorf("the second group is %+v", second)
	}
}
