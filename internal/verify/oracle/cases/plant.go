package main

import (
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"strings"

	"northmere.example/rebound/internal/verify/oracle"
	"northmere.example/rebound/internal/verify/oracle/probe"
	"northmere.example/rebound/internal/verify/oracle/replay"
)

type line struct {
	file   string
	number int
}

var hunk = regexp.MustCompile(`^@@ \S+ \+(\d+)`)

func markChanged(sites []site) error {
	diff, err := exec.Command("git", append([]string{"diff", "--unified=0", "--find-renames", oracle.Commit, "--"}, ruleFiles...)...).Output()
	changed, at := map[line]bool{}, line{}
	for text := range strings.Lines(string(diff)) {
		if file, ok := strings.CutPrefix(text, "+++ b/"); ok {
			at.file = strings.TrimSpace(file)
		} else if start := hunk.FindStringSubmatch(text); start != nil {
			at.number, _ = strconv.Atoi(start[1]) // they are digits
		} else if text[0] == '+' {
			changed[at] = true
			at.number++
		}
	}
	for i, s := range sites {
		for number := s.line; number <= s.until; number++ {
			sites[i].changed = sites[i].changed || changed[line{s.file, number}]
		}
	}
	return err
}

// plant reports which planted changes the cases catch. It fails if they would let a rule run below its level.
func plant(sites []site, cases []*replay.Case, everywhere, verbose bool) error {
	s := newSearch(sites)
	var turns []probe.Turn
	for i, site := range sites {
		for way, change := range site.sort {
			if turn := (probe.Turn{Site: i, Way: way}); change != "" && (everywhere || site.changed) {
				turns = append(turns, turn)
			} else {
				s.caught[turn] = true // so that it is not tried
			}
		}
	}
	for _, c := range cases {
		if s.run(c, nil).Digest != c.Digest {
			return fmt.Errorf("today's code departs from the release with nothing planted, in %s", oracle.Describe(c))
		}
		s.try(c, true)
	}
	counts, openGates := map[string]int{}, 0
	for _, turn := range turns {
		site, verdict := sites[turn.Site], s.verdict(turn)
		if counts[verdict]++; verbose || site.sort == gate || verdict == missed {
			fmt.Printf("%-11s %-12s %v\n", verdict, site.sort[turn.Way], site)
		}
		if site.sort == gate && verdict == missed && !site.alike {
			openGates++
		}
	}
	fmt.Printf("Caught %d planted changes, and missed %d. No entry of format %d reaches the other %d.\n", counts[caught], counts[missed], oracle.Level, counts[notReached])
	if openGates > 0 {
		return fmt.Errorf("%d checks of the level could go unnoticed; commit a test of each, and run this with: cover PACKAGE", openGates)
	}
	return nil
}

const (
	caught     = "caught"
	missed     = "MISSED"
	notReached = "not reached"
)

func (s *search) verdict(turn probe.Turn) string {
	switch {
	case s.caught[turn]:
		return caught
	case s.tries[turn] > 0:
		return missed
	}
	return notReached
}
