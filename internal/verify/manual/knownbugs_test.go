package manual

import (
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"
)

// unexpected are the open bugs that no test marks as expected, each with the reason.
var unexpected = map[string]string{
	"cancel_waits_for_the_time.md":            "its test requires the wait, since no safe fix is known",
	"ceiling_and_no_holdout_not_shown.md":     "its test covers only the part that is mended",
	"deep_cold_report_off_again.md":           "the one seed of its test that fails is marked for three_reports_are_further_out",
	"full_size_failures_not_traced.md":        "it has not been made to show",
	"half_delivered_gives_less.md":            heldToRecord,
	"home_leaving_stand_in_loses_model.md":    "its test covers only the part that is mended",
	"stand_in_underpays_cut.md":               "its test covers only the part that is mended",
	"late_recoveries.md":                      heldToRecord,
	"night_58_overloads_after_two_outages.md": "it shows in one of the drawn nights, which are judged by their rates",
	"second_peak_misses_its_guards.md":        heldToRecord,
}

const heldToRecord = "it shows in named scenarios, which are held to their records instead"

// mark finds the bug in a call of knownbug's Expect, or of the simulator's stillOver, which hands it on as handedOn.
const mark, handedOn = `(?:knownbug\.Expect\(\s*[\w.]+,|\.stillOver\()\s*([^,]+),`, "f.bug"

// expectedBugs returns the file of each bug that is marked as expected, with a test file that marks it.
func expectedBugs(t *testing.T) map[string]string {
	expected := map[string]string{}
	err := fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == ".git" || entry.Name() == "node_modules":
			if entry.IsDir() {
				return fs.SkipDir
			}
		case strings.HasSuffix(path, "_test.go"):
			for _, bug := range matches(mark, read(t, path)) {
				if bug != handedOn {
					expected[strings.Trim(bug, `"`)+".md"] = path
				}
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return expected
}

func TestOnlyOpenBugsAreExpected(t *testing.T) {
	open := openBugs(t)
	for bug, path := range expectedBugs(t) {
		if !slices.Contains(open, bug) {
			t.Errorf("%s expects %s, which names no open bug", path, bug)
		}
	}
}

func TestEveryOpenBugIsExpected(t *testing.T) {
	expected := expectedBugs(t)
	unmarked := slices.DeleteFunc(openBugs(t), func(bug string) bool { return expected[bug] != "" })
	expectOnly(t, "the list of open bugs that no test expects", slices.Collect(maps.Keys(unexpected)), unmarked)
}
