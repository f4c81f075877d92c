package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"northmere.example/rebound/scenarios"
)

const (
	maxFileBytes = 8 << 20
	maxExtends   = 8
)

// Options change a scenario as it is read. The zero value changes nothing.
type Options struct {
	Seed  *int64
	Scale float64 // multiplies transformer counts, feeder splits and the timeline's counts of devices and homes
	Speed float64 // replaces run.clock_speedup_x
	Until string  // a time at which to stop early
	With  string  // the path of a file to lay over it
	// NoHoldout sets run.no_holdout.
	NoHoldout bool
}

// builtIn stands for the folder of the scenarios that are built in.
const builtIn = "<built in>"

// BuiltInNames lists the scenarios that Load knows by name.
func BuiltInNames() (names []string) {
	files, _ := fs.Glob(scenarios.Files, "*.yaml") // the pattern is sound
	for _, file := range files {
		if file != "defaults.yaml" {
			names = append(names, strings.TrimSuffix(file, ".yaml"))
		}
	}
	slices.Sort(names)
	return names
}

// readScenario returns a file's text. One that is not in the folder may be built in, and then so is its folder.
func readScenario(folder, name string) (text []byte, in string, err error) {
	if folder != builtIn {
		if text, err = readAtMost(filepath.Join(folder, name), maxFileBytes); !errors.Is(err, fs.ErrNotExist) {
			return text, folder, err
		}
	}
	if text, missing := scenarios.Files.ReadFile(name); missing == nil {
		return text, builtIn, nil
	}
	return nil, folder, cmp.Or(err, fs.ErrNotExist)
}

// Load reads and checks a scenario file, or a built-in scenario if it is given a name with no folder or extension.
func Load(path string, options Options) (*Scenario, error) {
	folder := filepath.Dir(path)
	text, err := readAtMost(path, maxFileBytes)
	if err != nil && slices.Contains(BuiltInNames(), path) {
		text, folder, err = readScenario(builtIn, path+".yaml")
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, &Error{Problem: err.Error() + "; give a file, or one of the names that 'rebound sim list' shows"}
	}
	if err != nil {
		return nil, &Error{Problem: err.Error()}
	}
	s, err := Parse(text, folder, options)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	s.Name = cmp.Or(s.Name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
	return s, nil
}

// Parse checks a scenario's text. Paths in it are relative to folder. Any error is an *Error.
func Parse(text []byte, folder string, options Options) (*Scenario, error) {
	s := &Scenario{}
	if _, err := overlay(s, scenarios.Defaults, "", 0); err != nil {
		panic("scenario: defaults.yaml: " + err.Error())
	}
	d, err := overlay(s, text, folder, 0)
	if err != nil {
		return nil, err
	}
	if options.With != "" {
		if text, err = readAtMost(options.With, maxFileBytes); err == nil {
			d, err = overlay(s, text, filepath.Dir(options.With), 0)
		}
		if err != nil {
			return nil, &Error{Key: "--with", Problem: err.Error()}
		}
	}
	c := checker{s, d, folder}
	if err := c.check(); err != nil {
		return nil, err
	}
	if err := s.apply(options); err != nil {
		return nil, err
	}
	if err := c.checkScaled(); err != nil {
		return nil, err
	}
	return s, nil
}

// overlay lays a file over s, after the files that it extends, of which depth have led here.
func overlay(s *Scenario, text []byte, folder string, depth int) (*decoder, error) {
	var document yaml.Node
	if err := yaml.Unmarshal(text, &document); err != nil {
		return nil, &Error{Problem: strings.TrimPrefix(err.Error(), "yaml: ")}
	}
	if len(document.Content) == 0 {
		return nil, &Error{Problem: "the file is empty; a scenario needs at least grid.feeders"}
	}
	d := &decoder{lines: map[string]int{}}
	root := d.value(document.Content[0], "")
	entries, err := root.entries()
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if e.key.Value == "extends" && e.Tag != "!!null" {
			if err := extend(s, e.value, folder, depth+1); err != nil {
				return nil, err
			}
		}
	}
	return d, root.into(s)
}

// extend lays the file that name gives over s.
func extend(s *Scenario, name value, folder string, depth int) error {
	if name.Kind != yaml.ScalarNode || name.Value != filepath.Base(name.Value) {
		return name.errorf("expected the name of a scenario file in the same folder, or of one that is built in")
	}
	if depth > maxExtends {
		return name.errorf("the files extend each other in a circle, or more than %d deep", maxExtends)
	}
	text, folder, err := readScenario(folder, name.Value)
	if err == nil {
		_, err = overlay(s, text, folder, depth)
	}
	if err != nil {
		return name.errorf("%s: %v", name.Value, err)
	}
	return nil
}

func (s *Scenario) apply(options Options) error {
	if options.Seed != nil {
		s.Seed = *options.Seed
	}
	if !(options.Speed >= 0 && options.Speed <= 100000) {
		return &Error{Key: "--speed", Problem: "use a number above 0, up to 100000"}
	}
	s.Run.Speedup, s.Run.NoHoldout = cmp.Or(options.Speed, s.Run.Speedup), s.Run.NoHoldout || options.NoHoldout
	if !(options.Scale >= 0 && options.Scale <= 1e6) {
		return &Error{Key: "--scale", Problem: "use a number above 0, up to 1000000"}
	}
	s.scale(cmp.Or(options.Scale, 1))
	if options.Until == "" {
		return nil
	}
	until, err := parseTime(options.Until)
	if err != nil {
		return &Error{Key: "--until", Problem: err.Error()}
	}
	if s.End = min(s.End, nextWholeMinute(s.Instant(until))); s.End <= s.Start {
		return &Error{Key: "--until", Problem: fmt.Sprintf("%s is not after the run's start, %s", until, s.Run.Start)}
	}
	return nil
}

// Scaled returns a copy of s with its counts multiplied again.
func (s *Scenario) Scaled(by float64) *Scenario {
	scaled := *s
	scaled.Timeline, scaled.Grid.Feeders = slices.Clone(s.Timeline), slices.Clone(s.Grid.Feeders)
	for i := range scaled.Grid.Feeders {
		scaled.Grid.Feeders[i].Transformers = slices.Clone(s.Grid.Feeders[i].Transformers)
	}
	scaled.scale(by)
	return &scaled
}

func (s *Scenario) scale(by float64) {
	s.Scale = by * cmp.Or(s.Scale, 1)
	// The allowance keeps 15,000 times 0.02 from rounding up to 301.
	scale := func(count *int) { *count = int(math.Ceil(float64(*count) * by * (1 - 1e-12))) }
	for i := range s.Grid.Feeders {
		feeder := &s.Grid.Feeders[i]
		if feeder.Split > 0 {
			scale(&feeder.Split)
		}
		for j := range feeder.Transformers {
			scale(&feeder.Transformers[j].Count)
		}
	}
	for i := range s.Timeline {
		scale(&s.Timeline[i].Devices)
		scale(&s.Timeline[i].Homes)
	}
}
