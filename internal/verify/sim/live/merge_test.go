package live

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/short"
)

func TestAThousandPartsMergeOnlyIfAllAreThereOnce(t *testing.T) {
	short.Skip(t)
	const parts = 1000
	dirs := []string{t.TempDir(), t.TempDir()}
	for i := range parts {
		var run *judge.Run
		if i == 0 {
			run = &judge.Run{Scenario: "whole"}
		}
		tally := &judge.Tally{Devices: i, Violations: judge.Violations{RecordGaps: i % 2}}
		if err := SavePart(Part{Index: i, Count: parts, Out: dirs[i%2]}, run, tally); err != nil {
			t.Fatal(err)
		}
	}
	run, tallies, err := MergeParts(dirs...)
	if err != nil {
		t.Fatal(err)
	}
	if sum := judge.Merge(tallies...); run.Scenario != "whole" || sum.Devices != parts*(parts-1)/2 || sum.Violations.RecordGaps != parts/2 {
		t.Errorf("merged %q: %d devices, %+v", run.Scenario, sum.Devices, sum.Violations)
	}
	if _, _, err := MergeParts(dirs[0], dirs[1], dirs[1]); err == nil {
		t.Error("repeated parts were accepted")
	}
	if err := os.Remove(filepath.Join(dirs[1], partsDir, "42-of-1000.json.gz")); err != nil {
		t.Fatal(err)
	}
	if _, _, err := MergeParts(dirs...); err == nil || !strings.Contains(err.Error(), "part 42 ") {
		t.Errorf("with a part missing: %v", err)
	}
}
