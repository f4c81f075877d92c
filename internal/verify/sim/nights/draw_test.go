package nights

import (
	"os"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
)

func parse(t *testing.T, night Night) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(night.Dealt(1)), "", scenario.Options{})
	if err != nil {
		t.Fatalf("seed %d: %v\n%s", night.Seed, err, night.Scenario)
	}
	return s
}

func TestEveryNightIsASoundScenarioAndEveryFeatureIsDrawn(t *testing.T) {
	short.Skip(t)
	seen := map[string]bool{}
	for seed := range int64(400) {
		night := Recipe{Homes: UsualHomes}.Draw(seed)
		s := parse(t, night)
		for _, name := range night.Features {
			seen[name] = true
		}
		if class := s.Grid.Feeders[0].Transformers[0]; class.Count*class.HomesEach < 1000 {
			t.Errorf("seed %d: no feeder is large enough for its rebound to be judged", seed)
		}
		ends := map[string]scenario.Step{}
		for _, step := range s.Timeline {
			at := s.Instant(step.At.Time)
			switch call := ends[step.Event]; step.Do {
			case scenario.CallEvent:
				if ends[step.Event] = step; s.Instant(step.Start) <= at {
					t.Errorf("seed %d: %s starts before it is called", seed, step.Event)
				}
			case scenario.ExtendEvent, scenario.CancelEvent:
				if call.Event == "" || at >= s.Instant(call.Start).Add(scenario.Minutes(float64(call.DurationMin))) {
					t.Errorf("seed %d: %s is changed when it is not on", seed, step.Event)
				}
				call.DurationMin += step.ByMin
				ends[step.Event] = call
			}
			if at >= s.End {
				t.Errorf("seed %d: line %d comes after the run", seed, step.Line)
			}
		}
	}
	for _, name := range slices.Concat(Features()) {
		if !seen[name] {
			t.Errorf("no night has %s", name)
		}
	}
}

// lacking returns the lines of one night that another lacks, but for the run's times.
func lacking(from, other Night) []string {
	return slices.DeleteFunc(strings.Split(from.Scenario, "\n"), func(line string) bool {
		return strings.HasPrefix(line, "run:") || slices.Contains(strings.Split(other.Scenario, "\n"), line)
	})
}

func TestANewFeatureChangesNothingElseInANight(t *testing.T) {
	added := feature{name: "new", pct: 50, add: func(d *draft, r dice) { d.do(d.during(r), "redeliver_old_plans, pct_of_devices: 1") }}
	recipe := Recipe{Homes: UsualHomes, Mood: Rough}
	for seed := range int64(50) {
		before := recipe.Draw(seed)
		after := recipe.drawFrom(slices.Insert(slices.Clone(allFeatures), int(seed), added), seed)
		if gone, come := lacking(before, after), lacking(after, before); len(gone) > 0 || len(come) != len(after.Features)-len(before.Features) {
			t.Errorf("seed %d lost %q, and gained %q", seed, gone, come)
		}
	}
}

func TestANewOptionChangesOnlyTheNightsThatTakeIt(t *testing.T) {
	taken := 0
	for n := range 300 {
		r := dice{}.of(strings.Repeat("x", n))
		if before, after := pick(r, "x", 1, 2), pick(r, "x", 3, 1, 2); after == 3 {
			taken++
		} else if after != before {
			t.Errorf("%d became %d", before, after)
		}
	}
	if taken < 70 || taken > 130 {
		t.Errorf("one option of three was taken %d times in 300", taken)
	}
}

func TestARoughNightIsItsCalmOneWithMoreSteps(t *testing.T) {
	for seed := range int64(50) {
		calm, rough := Recipe{Homes: UsualHomes, Mood: Calm}.Draw(seed), Recipe{Homes: UsualHomes, Mood: Rough}.Draw(seed)
		if gone := lacking(calm, rough); len(gone) > 0 || parse(t, calm).Start != parse(t, rough).Start {
			t.Errorf("seed %d: the rough night lacks %q, or starts at another time", seed, gone)
		}
		for _, step := range parse(t, calm).Timeline {
			if step.Do != scenario.CallEvent && step.Do != scenario.ExtendEvent && step.Do != scenario.RetargetEvent {
				t.Errorf("seed %d: a calm night has %s", seed, step.Do)
			}
		}
	}
}

func TestARecipeForcesFeaturesWithWhatTheyNeed(t *testing.T) {
	recipe := Recipe{Homes: UsualHomes, With: []string{"dead_hubs", "series"}, Without: []string{"cars"}}
	for seed := range int64(30) {
		night := recipe.Draw(seed)
		for name, want := range map[string]bool{"dead_hubs": true, "hubs": true, "series": true, "second_call": false, "night_setback": false, "cars": false} {
			if slices.Contains(night.Features, name) != want {
				t.Errorf("seed %d has %v", seed, night.Features)
			}
		}
	}
	for want, bad := range map[string]Recipe{
		`no feature "hub"`:   {Homes: UsualHomes, With: []string{"hub"}},
		"have and lack hubs": {Homes: UsualHomes, With: []string{"dead_hubs"}, Without: []string{"hubs"}},
		"lack second_call":   {Homes: UsualHomes, With: []string{"second_call", "series"}},
		"from 50 to":         {Homes: 3},
	} {
		if err := bad.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", bad, err, want)
		}
	}
}

func TestTheManualNamesEveryFeature(t *testing.T) {
	manual, err := os.ReadFile("../../../../docs/nights.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range slices.Concat(Features()) {
		if !strings.Contains(string(manual), "`"+name+"`") {
			t.Errorf("docs/nights.md lacks %s", name)
		}
	}
}
