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

// knownFailures lists the guards that a scenario is known to fail. docs/performance.md gives the reasons.
var knownFailures = map[string][]string{
	"half-delivered":  {"armed_by_start", "delivered", "reported"},
	"derated":         {"over_limit"},
	"real-homes-cold": {"reported"},
	"untidy":          {"reported", "recovery"},
}

// notKinds are the files that only set defaults, or time a short stretch of a large fleet, or a month of a small one.
var notKinds = strings.Fields("defaults double-surge month rest separate-machines speed surge")

// everyKind returns the name of each scenario, so that a new file is judged unless it is listed above.
func everyKind(t *testing.T) []string {
	paths, err := filepath.Glob(scenarioFolder + "*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scenarios: ", err)
	}
	names := []string{"ckt24"}
	for _, path := range paths {
		if name := strings.TrimSuffix(filepath.Base(path), ".yaml"); !slices.Contains(notKinds, name) {
			names = append(names, name)
		}
	}
	return names
}

func TestGuardsHoldInEveryKindOfScenario(t *testing.T) {
	if !*kinds {
		t.Skip("run with -kinds")
	}
	for _, name := range everyKind(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, result := simulate(t, loadKind(t, name), ledger)
			requirePromises(t, result)
			for _, e := range result.Events {
				if e.Firm != nil {
					t.Logf("%s: admitted %.3f, firm %.3f, added overload on %d of %d", e.Event, e.Admitted, *e.Firm, result.AddedOverloadTransformers, result.Transformers)
				}
			}
			if slices.ContainsFunc(result.GuardsFailed, func(guard string) bool { return !slices.Contains(knownFailures[name], guard) }) {
				t.Errorf("guards failed, where only %q may:\n%s", knownFailures[name], strings.Join(result.Findings, "\n"))
			}
		})
	}
}

func TestKnownFailuresAreTheDocumentedOnes(t *testing.T) {
	doc, err := os.ReadFile(scenarioFolder + "../docs/performance.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(doc), "| Known failure | Guards | Why |\n|---|---|---|\n")
	table, _, _ = strings.Cut(table, "\n\n")
	documented := map[string][]string{}
	for row := range strings.Lines(strings.NewReplacer("`", "", ",", "").Replace(table)) {
		cells := strings.Split(row, "|")
		documented[strings.TrimSpace(cells[1])] = strings.Fields(cells[2])
	}
	if !maps.EqualFunc(documented, knownFailures, slices.Equal) {
		t.Errorf("docs/performance.md lists %v, and the test allows %v", documented, knownFailures)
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
	case "northmere":
		return load(t, name, scenario.Options{Scale: 0.02})
	case "untidy", "deep-cold":
		return load(t, name, scenario.Options{Scale: 0.01})
	case "real-homes", "real-homes-cold":
		return load(t, name, scenario.Options{Scale: 0.4})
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
