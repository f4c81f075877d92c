package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"northmere.example/rebound/internal/verify/oracle"
	"northmere.example/rebound/internal/verify/oracle/probe"
	"northmere.example/rebound/internal/verify/oracle/replay"
)

const (
	// fuel is far more than any sound case of these sizes needs.
	fuel = 3_000_000
	// keenTries is how often a change is planted in vain before it is tried ever less often. Many change nothing.
	keenTries = 30
	// siegeTries is how many variations each missed gate gets between two ordinary ones.
	siegeTries = 50
)

// search finds out which cases catch which planted changes. It works only in a build that has the probes.
type search struct {
	sites  []site
	today  replay.Replayer
	random *rand.Rand
	// tries counts the cases that have taken each turn, until one has caught its denial.
	tries  map[probe.Turn]int
	caught map[probe.Turn]bool
	// near has some cases for each turn in a changed line, which take it and yet miss its denial.
	near map[probe.Turn][]*replay.Case
}

func newSearch(sites []site) *search {
	probe.Reached = make([][2]int, len(sites))
	return &search{sites: sites, random: rand.New(rand.NewPCG(rand.Uint64(), 0)), tries: map[probe.Turn]int{}, caught: map[probe.Turn]bool{}, near: map[probe.Turn][]*replay.Case{}}
}

func (s *search) run(c *replay.Case, denied *probe.Turn) replay.Outcome {
	clear(probe.Reached)
	probe.Denied, probe.Fuel = denied, fuel
	defer func() { probe.Denied, probe.Fuel = nil, 1<<62 }()
	return s.today.Run(c)
}

// try plants a change at each turn that a case takes. It reports whether the case is the first to take any, and to catch any.
func (s *search) try(c *replay.Case, thorough bool) (reaches, catches bool) {
	sound := s.run(c, nil)
	if sound.Crash != "" {
		return false, false
	}
	var turns []probe.Turn
	for site, counts := range probe.Reached {
		for way, count := range counts {
			if turn := (probe.Turn{Site: site, Way: way}); count > 0 && !s.caught[turn] {
				turns = append(turns, turn)
			}
		}
	}
	for _, turn := range turns {
		s.tries[turn]++
		reaches = reaches || s.tries[turn] == 1
		switch site := s.sites[turn.Site]; {
		case !thorough && !site.changed && s.random.IntN(s.tries[turn]) >= keenTries:
		case s.run(c, &turn).Digest != sound.Digest || site.changed && oracle.Leak(&s.today, c) != nil:
			s.caught[turn], catches = true, true
			delete(s.near, turn)
		case site.changed && s.random.IntN(s.tries[turn]) < keenTries:
			s.near[turn] = append(s.near[turn], c)
		}
	}
	return reaches, catches
}

// besiege looks for a case that catches one of the gates that are still missed, and returns nil if it finds none for now.
// It plants only that change, and so tries far more variations than try could.
func (s *search) besiege() *replay.Case {
	for turn, near := range s.near {
		if site := s.sites[turn.Site]; site.sort != gate || site.alike {
			continue
		}
		for range siegeTries {
			c := oracle.Vary(s.random, near)
			sound := s.run(c, nil)
			if sound.Crash != "" || probe.Reached[turn.Site][turn.Way] == 0 {
				continue
			}
			if s.run(c, &turn).Digest != sound.Digest {
				return c
			}
			if len(near) < siegeTries*keenTries {
				near = append(near, c) // so that changes add up
			} else {
				near[keenTries+s.random.IntN(len(near)-keenTries)] = c
			}
		}
		s.near[turn] = near
	}
	return nil
}

// grow returns the smallest cases that catch most, out of some that are given and their variations. Each has the release's verdict.
func (s *search) grow(release *oracle.Release, stored, gathered []*replay.Case, d time.Duration) ([]*replay.Case, error) {
	var useful []*replay.Case
	departures := 0
	consider := func(c *replay.Case, thorough bool) error {
		if s.run(c, nil).Crash != "" && !thorough {
			return nil // the release has no limit of fuel
		}
		ruling, err := release.Rule(c)
		if err != nil || ruling.Outcome.Crash != "" {
			return err
		}
		if c = &ruling.Case; s.run(c, nil).Digest != c.Digest {
			if departures++; departures <= 5 {
				fmt.Println("Left out, and a fault unless no server can log it at the release's level:", release.Compare(&s.today, c))
			}
		} else if reaches, catches := s.try(c, thorough); reaches || catches {
			useful = append(useful, c)
		}
		return nil
	}
	for i, c := range slices.Concat(stored, gathered) {
		if err := consider(c, i < len(stored)); err != nil {
			return nil, err
		}
	}
	fmt.Printf("%d cases take %d turns, and catch a change to %d.\n", len(stored)+len(gathered), len(s.tries), len(s.caught))
	varied := 0
	for end := time.Now().Add(d); time.Now().Before(end); varied++ {
		if c := s.besiege(); c != nil {
			if err := consider(c, false); err != nil {
				return nil, err
			}
		}
		from := useful
		if missed := slices.Collect(maps.Values(s.near)); len(missed) > 0 && varied%2 == 0 {
			from = missed[s.random.IntN(len(missed))]
		}
		if err := consider(oracle.Vary(s.random, from), false); err != nil {
			return nil, err
		}
	}
	fmt.Printf("With %d random ones they take %d, and catch %d. The release differs in %d.\n", varied, len(s.tries), len(s.caught), departures)
	slices.SortStableFunc(useful, func(a, b *replay.Case) int { return cmp.Compare(sizeOf(a), sizeOf(b)) })
	again := newSearch(s.sites)
	return slices.DeleteFunc(useful, func(c *replay.Case) bool {
		reaches, catches := again.try(c, true)
		return !reaches && !catches
	}), nil
}
