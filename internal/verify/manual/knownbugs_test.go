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
	"call_after_large_cancel_is_slow_and_short.md":    "it shows only at full size, and no test asserts a speed",
	"node_from_mid_rotation_runs_on.md":               "it was seen with real processes, and no test has been written",
	"cancel_waits_for_the_time.md":                    "its test requires the wait, since no safe fix is known",
	"ceiling_and_no_holdout_not_shown.md":             "its test covers only the part that is mended",
	"cuts_overshoot_their_ask.md":                     drawnNights,
	"deep_cold_leaves_a_debt.md":                      measuredOnce,
	"deep_cold_report_off_again.md":                   "the one seed of its test that fails is marked for three_reports_are_further_out",
	"first_lockout_is_not_foreseen.md":                measuredOnce,
	"full_size_failures_not_traced.md":                "it has not been made to show",
	"half_delivered_gives_less.md":                    heldToRecord,
	"holding_alone_leaves_no_offer.md":                measuredOnce,
	"home_leaving_stand_in_loses_model.md":            "its test covers only the part that is mended",
	"homes_held_from_a_flicker_get_a_guessed_echo.md": fromDesign,
	"late_recoveries.md":                              heldToRecord,
	"long_silence_misreports_a_quarter_hour.md":       measuredOnce,
	"lost_links_inflate_the_peak_alarm.md":            measuredOnce,
	"lost_plans_use_no_season_limit.md":               fromDesign,
	"night_58_overloads_after_two_outages.md":         "it shows in one of the drawn nights, which are judged by their rates",
	"protected_cut_after_outage_is_overpaid.md":       measuredOnce,
	"second_peak_misses_its_guards.md":                heldToRecord,
	"solar_room_is_counted_twice.md":                  measuredOnce,
	"some_drawn_nights_fall_short.md":                 drawnNights,
	"stand_in_underpays_cut.md":                       "its test covers only the part that is mended",
	"watts_a_few_percent_high_are_paid.md":            drawnNights,
}

const (
	heldToRecord = "it shows in named scenarios, which are held to their records instead"
	drawnNights  = "it shows in drawn nights, which are judged by their rates"
	measuredOnce = "it was measured once, and no test has been written"
	fromDesign   = "it is known from the design, and no test has been written"
)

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
