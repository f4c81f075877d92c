// Package nights draws scenarios from seeds, plays them, and compares how often
// they fail each guard with a record. docs/nights.md is its manual.
//
// A night is a plain grid with one call, to which a seed adds features. Every
// number is keyed by a name, so a new feature changes only the nights that get it.
package nights

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"strings"

	"northmere.example/rebound/internal/verify/sim/chance"
)

// Mood says whether things go wrong in a night. A seed has the same homes, weather and calls in either.
type Mood string

// The moods. With none, the seed decides.
const (
	Calm  Mood = "calm"
	Rough Mood = "rough"
)

// UsualHomes is about the fewest on which every guard is judged.
const UsualHomes = 1300

// Recipe says what kind of nights to draw.
type Recipe struct {
	Homes int  `json:"homes"`
	Mood  Mood `json:"mood,omitempty"`
	// With and Without name features that every night has, or lacks.
	With    []string `json:"with,omitempty"`
	Without []string `json:"without,omitempty"`
}

// Night is a drawn scenario.
type Night struct {
	Seed     int64
	Mood     Mood
	Features []string
	// Scenario is the text of its file.
	Scenario string
}

// Dealt returns the night's scenario with other luck on its links, unless deal is zero.
func (n Night) Dealt(deal int) string {
	if deal == 0 {
		return n.Scenario
	}
	return fmt.Sprintf("%slinks: {deal: %d}\n", n.Scenario, deal)
}

// feature is something that a night may have.
type feature struct {
	name string
	// pct is how many nights in a hundred have it, of those that can.
	pct float64
	// It needs one earlier feature and cannot go with another, if these name any.
	needs, unless string
	add           func(*draft, dice)
}

// Features are added in this order, and each may build on what came before it.
var (
	calmFeatures = slices.Concat(equipment, households, flaws, climates, bookings)
	allFeatures  = slices.Concat(calmFeatures, orders, mishaps)
)

// Features returns the names of the features that any night may have, and of those that only a rough one does.
func Features() (calm, rough []string) {
	for _, f := range allFeatures {
		rough = append(rough, f.name)
	}
	return rough[:len(calmFeatures)], rough[len(calmFeatures):]
}

// Check says what is wrong with a recipe, if anything is.
func (r Recipe) Check() error {
	if r.Homes < 50 || r.Homes > 1_000_000 {
		return fmt.Errorf("a night has from 50 to 1,000,000 homes, and not %d", r.Homes)
	}
	names := slices.Concat(Features())
	for _, name := range slices.Concat(r.With, r.Without) {
		if !slices.Contains(names, name) {
			return fmt.Errorf("there is no feature %q; the features are %s", name, strings.Join(names, ", "))
		}
	}
	wanted, unwanted := r.forced()
	for _, name := range names {
		if wanted[name] && unwanted[name] {
			return fmt.Errorf("those features cannot go together: a night would both have and lack %s", name)
		}
	}
	return nil
}

// forced returns the features that every night has and lacks, with those that follow from them.
func (r Recipe) forced() (wanted, unwanted map[string]bool) {
	wanted, unwanted = map[string]bool{}, map[string]bool{}
	for _, f := range slices.Backward(allFeatures) {
		if wanted[f.name] || slices.Contains(r.With, f.name) {
			wanted[f.name], wanted[f.needs], unwanted[f.unless] = true, true, true
		}
	}
	for _, name := range r.Without {
		unwanted[name] = true
	}
	return wanted, unwanted
}

// Draw returns a seed's night. The recipe must have passed Check.
func (r Recipe) Draw(seed int64) Night { return r.drawFrom(allFeatures, seed) }

func (r Recipe) drawFrom(features []feature, seed int64) Night {
	root := dice{chance.New(seed)}
	night := Night{Seed: seed, Mood: cmp.Or(r.Mood, pick(root, "mood", Calm, Rough))}
	d := newDraft(root, r.Homes)
	wanted, unwanted := r.forced()
	for _, f := range features {
		fits := night.Mood == Rough || slices.ContainsFunc(calmFeatures, func(calm feature) bool { return calm.name == f.name })
		fits = fits && (f.needs == "" || slices.Contains(night.Features, f.needs)) && !slices.Contains(night.Features, f.unless)
		if wanted[f.name] || fits && !unwanted[f.name] && root.of("has").percent(f.name, f.pct) {
			night.Features, d.feature, d.featureSteps = append(night.Features, f.name), f.name, 0
			f.add(d, root.of("feature").of(f.name))
		}
	}
	night.Scenario = fmt.Sprintf("name: night-%d\nseed: %d\n%s", seed, seed, d.text())
	return night
}

// draft is a night that is being drawn.
type draft struct {
	// sections holds the lines of each section of the file, but for the timeline.
	sections map[string][]string
	steps    []step
	// feature is the one that is being added, which has made featureSteps so far.
	feature      string
	featureSteps int

	fleet
	climate
	schedule
}

type step struct {
	at   minute
	text string
}

func newDraft(root dice, homes int) *draft {
	d := &draft{sections: map[string][]string{}}
	d.drawFleet(root.of("fleet"), homes)
	d.drawClimate(root.of("weather"))
	d.drawCall(root.of("call"))
	return d
}

// set adds a line to a section.
func (d *draft) set(section, format string, args ...any) {
	d.sections[section] = append(d.sections[section], fmt.Sprintf(format, args...))
}

// do adds a step. The step has a seed of its own, so that it falls on the same homes whatever other steps there are.
func (d *draft) do(at minute, format string, args ...any) {
	d.featureSteps++
	seed := digest(fmt.Sprint(d.feature, d.featureSteps)) % 1_000_000
	d.steps = append(d.steps, step{at, fmt.Sprintf("{at: %s, do: %s, seed: %d}", at, fmt.Sprintf(format, args...), seed)})
}

func (d *draft) text() string {
	d.writeCall()
	d.writeFleet()
	var text strings.Builder
	fmt.Fprintf(&text, "run: {start: %s, end: %s}\n", d.runStart(), d.lastEnd+aftermath)
	for _, section := range slices.Sorted(maps.Keys(d.sections)) {
		fmt.Fprintf(&text, "%s:\n  %s\n", section, strings.Join(d.sections[section], "\n  "))
	}
	text.WriteString("timeline:\n")
	slices.SortStableFunc(d.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for _, s := range d.steps {
		fmt.Fprintf(&text, "- %s\n", s.text)
	}
	return text.String()
}

func digest(text string) uint32 {
	hash := fnv.New32a()
	hash.Write([]byte(text))
	return hash.Sum32()
}
