package nights

import (
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/short"
)

var madeUpGuards = strings.Fields("delivered overshoot reported feeder_rebound recovery debt added_overload over_limit")

// madeUp returns 80 nights. Each has its own distance from each guard, the same in every record, and luck of its own.
func madeUp(luck *rand.Rand, deliveredWorseBy, keptX float64) *Record {
	fleets, record := rand.New(rand.NewPCG(7, 7)), new(Record)
	for seed := range int64(80) {
		o := Outcome{Seed: seed, Cuts: 1, KeptKW: (0.3 + fleets.Float64()) * keptX * (1 + 0.03*luck.NormFloat64()), Used: map[string]float64{}}
		for _, guard := range madeUpGuards {
			used := 0.7 + 0.5*fleets.NormFloat64() + 0.25*luck.NormFloat64()
			if guard == "delivered" {
				used += deliveredWorseBy
			}
			if o.Used[guard] = max(used, 0); used > 1 {
				o.Failed = append(o.Failed, guard)
			}
		}
		record.Nights = append(record.Nights, o)
	}
	return record
}

func TestChanceRarelyFailsAComparisonAndARegressionDoes(t *testing.T) {
	short.Skip(t)
	const trials = 100
	for name, c := range map[string]struct {
		deliveredWorseBy, keptX float64
		least, most             int
	}{
		"no change":                  {0, 1, 0, 7},
		"an improvement":             {-0.4, 1.05, 0, 7},
		"twice the failures of one":  {0.4, 1, 95, trials},
		"three in a hundred less kW": {0, 0.97, 95, trials},
	} {
		luck, failed := rand.New(rand.NewPCG(1, 2)), 0
		for range trials {
			if Compare(madeUp(luck, 0, 1), madeUp(luck, c.deliveredWorseBy, c.keptX)).Err() != nil {
				failed++
			}
		}
		if t.Logf("%s fails %d comparisons of %d", name, failed, trials); failed < c.least || failed > c.most {
			t.Errorf("want %d to %d", c.least, c.most)
		}
	}
}

func TestNightsThatTheDrawerHasChangedAreNotCompared(t *testing.T) {
	luck := rand.New(rand.NewPCG(1, 2))
	for redrawn, passes := range map[int]bool{20: true, 21: false} {
		before := madeUp(luck, 0, 1)
		after := &Record{Nights: append([]Outcome(nil), before.Nights...)}
		for i := range redrawn {
			after.Nights[i].Digest, after.Nights[i].Failed = 1, madeUpGuards
		}
		if c := Compare(before, after); c.Paired != 80-redrawn || (c.Err() == nil) != passes {
			t.Errorf("with %d nights redrawn, %d are paired: %v", redrawn, c.Paired, c.Err())
		}
	}
}

func TestPromisingLessOrRefusingKeepsLess(t *testing.T) {
	var o Outcome
	o.take(&judge.Result{Violations: judge.Violations{LateReports: 2}, Events: []judge.EventResult{
		{Status: "admitted", Admitted: 1, Firm: new(0.8)},
		{Status: "scaled_down", Admitted: 0.4, Firm: new(0.9)},
		{Status: "refused"},
		{Status: "admitted", Admitted: 2}, // cancelled before its start
		{Status: "admitted", Admitted: 3, Firm: new(3.0), Emergency: true},
	}})
	want := Summary{Nights: 2, Unfinished: 1, Broken: 1, AdmittedKW: 0.467, KeptKW: 0.4, Failed: map[string]int{"late_reports": 1}}
	if got := Summarise([]Outcome{o, {Unfinished: "panic"}}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestARecordReadsBackAsItWasWritten(t *testing.T) {
	path, record := filepath.Join(t.TempDir(), "nights.json"), madeUp(rand.New(rand.NewPCG(1, 2)), 0, 1)
	record.Set = Set{First: 5, Count: 80, Recipe: Recipe{Homes: 100, Mood: Calm, With: []string{"hubs"}}}
	if err := record.Write(path); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadRecord(path); err != nil || !reflect.DeepEqual(got, record) {
		t.Errorf("got %+v: %v", got, err)
	}
}
