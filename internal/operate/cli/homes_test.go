package cli_test

import (
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/verify/short"
)

func TestAnswersAboutHomesAndTransformers(t *testing.T) {
	short.Skip(t)
	admin := terminal{t, apitest.Start(t).ProfilePath()}
	// The east's transformers are t3 to t5, with a nameplate of 49 kW, and h50 is behind one of them.
	admin.expect(1, "", "transformer derate t3 --limit-kw 637", "637 kW is 13 times the 49 kW nameplate", "nothing was changed")
	admin.expect(1, "", "transformer derate t3 --pct 1", "nameplate", "nothing was changed")
	admin.expect(1, "", "transformer derate t3 --limit-kw 0.0001 --yes", "under one watt")
	admin.run("transformer ledger t3 --json", `"limit_kw": 68.6,`)
	admin.expect(0, "y\n", "transformer derate t3 --limit-kw 637", "is changed")
	admin.run("transformer ledger t3", "The limit is 68.6 kW from", "The limit is 637 kW from", "imported as 68.6 kW")
	admin.run("transformer ledger t3 --from 2027-01-02", "What was booked from Sat 2 Jan 00:00 EST until Sun 3 Jan 00:00 EST is not kept")
	admin.expect(1, "", "transformer ledger t3 --from 9999-01-01 --until 9999-01-02", "must lie in the years")

	admin.run("home show h50", "is under no plan, and runs normally")
	admin.run("home release h50", "is under no plan")
	if out := admin.run("record", "admin tried to release the home, which changed nothing", "h50 is under no plan"); strings.Contains(strings.Replace(out, "set the past overrides", "", 1), "override") {
		t.Errorf("releasing a home that is under no plan left this in the record:\n%s", out)
	}
	admin.expect(3, "", "event call --scope east --for 1h --kw-per-home 9 --min-kw-per-home 8 --yes", "refused")
	for event, want := range map[string]string{"1": "It is not in this event", "2": "It was not in this event, which was refused"} {
		if out := admin.run("home story h50 --event "+event, want); strings.Contains(out, "called event") || strings.Contains(strings.Replace(out, "set the past overrides", "", 1), "override") {
			t.Errorf("its story in event %s is:\n%s", event, out)
		}
	}
	admin.run("freeze", "frozen")
	admin.expect(1, "", "transformer shed t3", "this emergency cut will be refused")
	admin.run("alarm ack overload:t9", "There is no alarm overload:t9", "acknowledged: 0")
}
