package cluster

import (
	"fmt"
	"slices"
	"strings"
)

// Script is the faults and requests of one run: for each question that a function put to the dice, the answers in turn.
// Played again, it makes the same choices at the same times, whatever else is now drawn. Messages and disks have other
// delays, so it need not meet the same ordering. A Script serves one run.
type Script struct {
	keys    []string // in the order of their first use
	answers map[string][]string
	given   map[string]int
}

// ParseScript reads what String wrote. It skips lines that begin with #.
func ParseScript(text string) (*Script, error) {
	s := new(Script)
	for line := range strings.Lines(text) {
		key, answers, found := strings.Cut(line, ":")
		if strings.HasPrefix(line, "#") {
			continue
		} else if !found {
			return nil, fmt.Errorf("%q is not a question and its answers", line)
		}
		for answer := range strings.FieldsSeq(answers) {
			s.add(key, answer)
		}
	}
	return s, nil
}

func (s *Script) String() string {
	var text strings.Builder
	for _, key := range s.keys {
		fmt.Fprintf(&text, "%s: %s\n", key, strings.Join(s.answers[key], " "))
	}
	return text.String()
}

// Questions returns those that were put in the run that played the script, and those that were not.
func (s *Script) Questions() (put, unput []string) {
	wasPut := func(key string) bool { return s.given[key] > 0 }
	return slices.DeleteFunc(slices.Clone(s.keys), func(key string) bool { return !wasPut(key) }), slices.DeleteFunc(slices.Clone(s.keys), wasPut)
}

func (s *Script) add(key, answer string) {
	if s == nil {
		return
	}
	if s.answers == nil {
		s.answers, s.given = map[string][]string{}, map[string]int{}
	}
	if s.answers[key] == nil {
		s.keys = append(s.keys, key)
	}
	s.answers[key] = append(s.answers[key], answer)
}

func (s *Script) next(key string) (answer string, found bool) {
	if s == nil || s.given[key] == len(s.answers[key]) {
		return "", false
	}
	s.given[key]++
	return s.answers[key][s.given[key]-1], true
}
