package cli_test

import (
	"bytes"
	"io"
	"strings"

	"northmere.example/rebound/internal/operate/cli"
)

// correct makes every kind of correction to the example fleet, imports it again, and drops each.
func correct(ana, admin terminal, importFiles string) {
	ana.t.Helper()
	ana.run("home opt-out H-01 --from 2027-02-01 --until 2027-02-08", "from Mon 1 Feb 00:00 EST")
	ana.run("home medical H-01", "is medically excluded")
	ana.run("home move H-01 T-2001 --request-id first-move", "now behind T-2001")
	ana.run("home move H-01 T-1002", "now behind T-1002")
	ana.run("home move H-01 T-2001 --request-id first-move", "")
	ana.expect(0, "y\n", "home unenrol H-02", "behind transformer T-1001", "is unenrolled")

	admin.run(importFiles, "homes         0      0        8", "overrule 3 rows", "stays behind T-1002", "stays unenrolled", "its limit is 20 kW")
	ana.run("home show H-01", "behind transformer T-1002", "imported transformer is T-1001", "excluded by an operator", "until Mon 25 Jan", "until Mon 8 Feb")
	ana.run("home show H-02", "unenrolled")
	ana.run("transformer ledger T-1001 --json", `"limit_kw": 20,`, `"imported_limit_kw": 49,`)

	ana.run("home opt-out H-01 --end --at 2027-02-03", "has ended")
	ana.expect(1, "", "home opt-out H-01 --end --at 2027-02-03", "has no opt-out that includes 3 Feb 2027 00:00 EST")
	ana.run("record", "from 1 Feb 2027 05:00 UTC until 8 Feb 2027 05:00 UTC")
	ana.run("home story H-01", "1 Feb 2027 00:00 EST until 8 Feb 2027 00:00 EST", "transformer was T-2001 and is now T-1002")
	ana.run("home opt-out H-01 --end", "no opt-outs")
	ana.expect(2, "", "home move H-01", "either a transformer or --imported")
	ana.run("home move H-01 --imported", "its imported transformer")
	ana.expect(1, "", "home medical H-03 --end --yes", "only an import can change")
	ana.run("home enrol H-02", "is enrolled")
	ana.run("transformer derate T-1001 --imported", "its imported limit")

	// The home changes while the question waits for its answer.
	var out bytes.Buffer
	answer := io.MultiReader(meanwhile(func() { admin.typed("", "home opt-out H-01 --until 2027-01-25") }), strings.NewReader("y\n"))
	if status := cli.Run(ana.t.Context(), []string{"home", "medical", "H-01", "--end", "--profile", ana.profile}, answer, &out, &out); status != 1 ||
		!strings.Contains(out.String(), "last changed by admin") {
		ana.t.Fatalf("a change to a home that was not as shown gave status %d and:\n%s", status, &out)
	}
	ana.run("home medical H-01 --end --yes", "Only its imported row")
	if out := admin.run(importFiles, "homes         0      0        8"); strings.Contains(out, "overrule") {
		ana.t.Errorf("with every correction dropped, the import says:\n%s", out)
	}
}

// meanwhile is an empty input that does something when it is read.
type meanwhile func()

func (m meanwhile) Read([]byte) (int, error) {
	m()
	return 0, io.EOF
}
