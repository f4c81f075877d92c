package cli_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func TestMain(m *testing.M) { apitest.Main(m) }

// terminal runs commands as one operator, or with no cluster if it has no profile.
type terminal struct {
	t       *testing.T
	profile string
}

// typed runs a command with some input, and returns all that it printed and its exit status.
func (term terminal) typed(input, line string) (string, int) {
	var out bytes.Buffer
	args := strings.Fields(line)
	if term.profile != "" {
		args = append(args, "--profile", term.profile)
	}
	status := cli.Run(term.t.Context(), args, strings.NewReader(input), &out, &out)
	return out.String(), status
}

func (term terminal) expect(status int, input, line string, says ...string) string {
	term.t.Helper()
	out, got := term.typed(input, line)
	for _, text := range says {
		if got != status || !strings.Contains(out, text) {
			term.t.Fatalf("rebound %s: want status %d and %q, got %d and:\n%s", line, status, text, got, out)
		}
	}
	return out
}

func (term terminal) run(line string, says ...string) string {
	term.t.Helper()
	return term.expect(0, "", line, says...)
}

// The steps follow docs/operator.md.
func TestFromLoadingAFleetToSettlement(t *testing.T) {
	short.Skip(t)
	town, dir := apitest.Start(t), t.TempDir()
	admin, ana := terminal{t, town.ProfilePath()}, terminal{t, filepath.Join(dir, "ana.json")}

	const files = "fleet import --transformers ../../../examples/fleet/transformers.csv --homes ../../../examples/fleet/homes.csv --devices ../../../examples/fleet/devices.csv"
	admin.expect(1, "", "fleet import --homes ../../../examples/fleet/homes.csv", "homes, line 2 (H-01)")
	admin.run(files+" --dry-run", "homes         8", "nothing was changed")
	admin.run("fleet show", "90 homes")
	admin.run(files, "homes         8")
	admin.run(files, "homes         0      0        8")
	admin.run("credential export --scope south", "device_id,password\nHP-07,")
	admin.run("operator add ana --role operator -o "+ana.profile, "ana has the role operator")
	ana.expect(1, "", files, "this needs admin")

	ana.run("fleet past-overrides", "in 20,000 home-hours")
	ana.expect(1, "", "fleet past-overrides --overrides 900 --home-hours 30", "more than one a home each hour")
	ana.run("fleet past-overrides --overrides 900 --home-hours 30000", "3.0% of homes each hour")
	admin.run("fleet past-overrides", "900 overrides in 30,000 home-hours")

	ana.run("status", "EST", "3 of 3 servers up", "98 homes")
	ana.run("preview --scope east --for 1h,2h", "over 45 enrolled homes", "120 min")
	const call = "event call --name second --scope east --start 19:00 --for 1h --mw 0.02 --request-id r1"
	ana.expect(1, "n\n", call, "You are asking for 20.0 kW", "nothing was changed")
	ana.expect(0, "y\n", call, "2 (second)", "19:00 EST to Mon 18 Jan 20:00 EST", "by ana")
	ana.run(call+" --yes", "2 (second)")
	ana.expect(3, "", "event call --scope east --for 1h --kw-per-home 9 --min-kw-per-home 8 --yes", "refused")
	ana.run("event extend second 30m --dry-run", "would be changed to end at Mon 18 Jan 20:30 EST")
	ana.run("event extend 2 15 --yes", "is changed to end at Mon 18 Jan 20:15 EST")

	town.Servers()[0].Kill()
	ana.expect(0, "y\n", "event cancel second", "would be cancelled", "is cancelled")
	ana.expect(1, "", "cluster safe-to-stop server2", "not safe")
	var status schema.EventStatus
	if err := json.Unmarshal([]byte(ana.run("event show second --json", "{")), &status); err != nil || len(status.Event.Changes) != 2 {
		t.Fatalf("got %+v, %v", status, err)
	}

	var plan schema.Entry
	if err := json.NewDecoder(strings.NewReader(ana.run("record --event 1 --kind plan --json", "{"))).Decode(&plan); err != nil {
		t.Fatal(err)
	}
	ana.run("transformer ledger "+plan.Transformer, "HEADROOM", plan.Device)
	ana.run("home release "+plan.Home+" --reason newborn", "is released")
	ana.run("home story "+plan.Home, "day-shift called event 1", "ana released the home", "newborn")
	ana.run("home opt-out H-01 --until 2027-01-25", "until Mon 25 Jan 00:00 EST")
	ana.run("transformer derate T-1001 --limit-kw 20", "is changed")
	correct(ana, admin, files)

	settlement := filepath.Join(dir, "settlement.csv")
	apitest.Eventually(t, "the settlement has the home", func() bool {
		ana.typed("", "event settlement 1 -o "+settlement)
		text, _ := os.ReadFile(settlement)
		return strings.Contains(string(text), "\n1,"+plan.Home+",")
	})
	ana.run("event reduction 1", "Delivered", "oak")
	ana.run("record", "ana called an event", "ana cancelled an event")
}
