package virtual

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
)

// notKinds are the files that only set defaults, or time a short stretch of a large fleet, or a month of a small one, or have a test of their own.
var notKinds = strings.Fields("blackouts defaults double-surge follow month rest separate-machines six-million speed speed-cold surge thin-morning")

// judgedWhole are the scenarios that must be large and long enough for every guard.
var judgedWhole = strings.Fields("all-electric deep-cold-next-day deep-cold-notice lost-site notice-and-export protect-three-nights two-peaks-one-feeder")

// everyKind returns the name of each scenario, so that a new file is judged unless it is listed above.
func everyKind(t *testing.T) []string {
	paths, err := filepath.Glob(scenarioFolder + "*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scenarios: ", err)
	}
	names := []string{"ckt24", "two-peaks-one-feeder"}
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
	var mu sync.Mutex
	used := map[string]map[string]float64{}
	t.Cleanup(func() { requireNoDrift(t, used) })
	for _, name := range everyKind(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := requireAsRecorded(t, loadKind(t, name), everyGuard...)
			mu.Lock()
			defer mu.Unlock()
			used[t.Name()] = result.AllowanceUsed
			for _, e := range result.Events {
				if e.Firm != nil {
					t.Logf("%s: admitted %.3f, firm %.3f, added overload on %d of %d", e.Event, e.Admitted, *e.Firm, result.AddedOverloadTransformers, result.Transformers)
				}
			}
			if len(result.NotRun) > 0 && slices.Contains(judgedWhole, name) {
				t.Errorf("it does not judge %v", result.NotRun)
			}
		})
	}
}

// requireNoDrift pairs the allowance that each scenario used with its record. A change too small to tell from luck in any one shows in them all.
func requireNoDrift(t *testing.T, used map[string]map[string]float64) {
	const surprising, tolerated = 0.002, 0.1
	book := readRecord(t)
	for name := range guardLuck {
		var hundredths []int
		var sum float64
		for test, now := range used {
			if share, judged := now[name]; judged {
				hundredths, sum = append(hundredths, int(math.Round(100*(share-book[test][name])))), sum+share-book[test][name]
			}
		}
		if drift := sum / float64(len(hundredths)); drift > tolerated && chance.OfSum(hundredths) < surprising {
			t.Errorf("%d scenarios use %.2f more of the allowance of %s than their records, on average", len(hundredths), drift, name)
		}
	}
}

func loadKind(t *testing.T, name string) *scenario.Scenario {
	switch name {
	case "burlington", "burlington-no-servers", "burlington-notice", "day-ahead-refused":
		return withTestData(t, name)
	case "northmere":
		return load(t, name, scenario.Options{Scale: 0.02})
	case "untidy", "deep-cold":
		return load(t, name, scenario.Options{Scale: 0.01})
	case "protect", "protect-cars", "protect-deep-cold", "protect-no-servers":
		return load(t, name, scenario.Options{Scale: 0.003})
	case "pickup", "pickup-no-servers", "pickup-slow-links":
		return load(t, name, scenario.Options{Scale: 0.2})
	case "real-homes", "real-homes-cold":
		return load(t, name, scenario.Options{Scale: 0.4})
	case "all-electric", "deep-cold-next-day", "deep-cold-notice", "notice-and-export", "protect-three-nights":
		return load(t, name, scenario.Options{Scale: 0.005})
	case "lost-site": // its own run ends a minute into the cut
		return must[*scenario.Scenario](t)(scenario.Parse([]byte("{extends: lost-site.yaml, run: {end: d2 06:00}}"), scenarioFolder, scenario.Options{Scale: 0.005}))
	case "two-peaks-one-feeder": // at any scale, the two feeders are too small for their rebound to be judged
		text := strings.Replace(scenarioText(t, "two-peaks"), "split_into_feeders: 2, ", "", 1)
		return must[*scenario.Scenario](t)(scenario.Parse([]byte(text), scenarioFolder, scenario.Options{}))
	case "ckt24":
		return parse(t, ckt24(t))
	}
	return load(t, name, scenario.Options{})
}

// withTestData loads burlington.yaml, or a file that extends it, with the data where the tests have it.
func withTestData(t *testing.T, name string) *scenario.Scenario {
	folder := t.TempDir()
	for _, file := range []string{"burlington.yaml", name + ".yaml"} {
		text, err := os.ReadFile(scenarioFolder + file)
		if err == nil {
			err = os.WriteFile(filepath.Join(folder, file), bytes.ReplaceAll(text, []byte("../data"), []byte(testData(t))), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	s, err := scenario.Load(filepath.Join(folder, name+".yaml"), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return s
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
