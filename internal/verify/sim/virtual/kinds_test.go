package virtual

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

// beyondReach lists the guards that a scenario's own steps make it impossible to meet.
var beyondReach = map[string][]string{
	"half-delivered": {"delivered", "reported", "armed_by_start"},
}

func TestGuardsHoldInEveryKindOfScenario(t *testing.T) {
	if !*kinds {
		t.Skip("run with -kinds")
	}
	for _, name := range strings.Fields(`textbook rough-night two-node morning cold-spell neighbours electric-cars
		slow-meters no-meters warm-forecast half-delivered burlington ckt24`) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, result := simulate(t, loadKind(t, name), ledger)
			requirePromises(t, result)
			for _, e := range result.Events {
				t.Logf("%s: admitted %.3f, firm %.3f, added overload on %d of %d", e.Event, e.Admitted, *e.Firm, result.AddedOverloadTransformers, result.Transformers)
			}
			if slices.ContainsFunc(result.GuardsFailed, func(guard string) bool { return !slices.Contains(beyondReach[name], guard) }) {
				t.Errorf("guards failed:\n%s", strings.Join(result.Findings, "\n"))
			}
		})
	}
}

func loadKind(t *testing.T, name string) *scenario.Scenario {
	switch name {
	case "burlington":
		text, err := os.ReadFile(scenarioFolder + "burlington.yaml")
		if err != nil {
			t.Fatal(err)
		}
		return parse(t, strings.ReplaceAll(string(text), "../../shared/data", testData(t)))
	case "ckt24":
		return parse(t, ckt24(t))
	}
	return load(t, name, scenario.Options{})
}

func testData(t *testing.T) string {
	folder := os.Getenv("REBOUND_TEST_DATA")
	if folder == "" {
		t.Skip("set REBOUND_TEST_DATA to the absolute path of the third-party data")
	}
	return folder
}

// ckt24 writes a scenario with the transformers of EPRI's test circuit 24, most of which serve only a few homes.
func ckt24(t *testing.T) string {
	file, err := os.Open(filepath.Join(testData(t), "feeders", "epri_ckt24_transformers.csv"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	kva, homes, counts := slices.Index(rows[0], "kva"), slices.Index(rows[0], "load_count"), map[string]int{}
	for _, row := range rows[1:] {
		counts[fmt.Sprintf("kva: %s, homes_each: %s", row[kva], row[homes])]++
	}
	var classes []string
	for _, class := range slices.SortedFunc(maps.Keys(counts), cmp.Compare) {
		classes = append(classes, fmt.Sprintf("{count: %d, %s}", counts[class], class))
	}
	return fmt.Sprintf(`
name: ckt24
seed: 112
grid:
  feeders: [{name: ckt24, home_mix: typical, transformers: [%s]}]
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
`, strings.Join(classes, ", "))
}
