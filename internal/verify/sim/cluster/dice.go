package cluster

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

// dice makes a run's random choices. They all come from one stream, so any change to the code gives a seed other faults
// and requests. A script keeps them: it has the answers that each function was given.
type dice struct {
	*rand.Rand
	// played, if not nil, gives answers in place of the stream for as long as it has them. kept, if not nil, is given every answer.
	played, kept *Script
}

// noise matches the questions that are asked for each message, write or tick. A script leaves them to the stream.
var noise = regexp.MustCompile(`^(network|process|machine|gateway|logs)\.|^(newHosted|office\.send|fleet\.conclude) |mean \d\d$|mean 100$`)

// ask returns the scripted answer to a question, or else the drawn one. The function that asks is two calls up.
func (d *dice) ask(question string, drawn func() string) (answer string, scripted bool) {
	var caller [1]uintptr
	runtime.Callers(4, caller[:])
	frame, _ := runtime.CallersFrames(caller[:]).Next()
	key := functionName(frame.Function) + " " + question
	if noise.MatchString(key) {
		return "", false
	}
	if answer, scripted = d.played.next(key); !scripted {
		answer = drawn()
	}
	d.kept.add(key, answer)
	return answer, scripted
}

var namesOfFunctions = regexp.MustCompile(`(?:\(\*(\w+)\)\.)?(\w+)(?:\[\.\.\.\])?(?:-fm|-range\d+|\.(?:func)?\d+)*$`)

// functionName returns "type.method" or "function". A closure has the name of the function that it is in.
func functionName(full string) string {
	parts := namesOfFunctions.FindStringSubmatch(full)
	return strings.TrimPrefix(parts[1]+"."+parts[2], ".")
}

func (d *dice) scripted() bool { return d.played != nil || d.kept != nil }

// settle returns the scripted number or truth in place of a drawn one, if there is one.
func settle[T int | int64 | bool](d *dice, question string, drawn T) T {
	if !d.scripted() {
		return drawn
	}
	if answer, scripted := d.ask(question, func() string { return fmt.Sprint(drawn) }); scripted {
		_, err := fmt.Sscan(answer, &drawn)
		must(err)
	}
	return drawn
}

// IntN returns a number below n.
func (d *dice) IntN(n int) int { return min(settle(d, "below", d.Rand.IntN(n)), n-1) }

// Int64N returns a number below n.
func (d *dice) Int64N(n int64) int64 { return min(settle(d, "below", d.Rand.Int64N(n)), n-1) }

// Shuffle puts n things in a random order.
func (d *dice) Shuffle(n int, swap func(i, j int)) {
	var swaps []int
	d.Rand.Shuffle(n, func(_, j int) { swaps = append(swaps, j) })
	for done, j := range swaps {
		i := n - 1 - done
		swap(i, min(settle(d, "shuffle", j), i))
	}
}

func (s *simulation) between(low, high millis) millis {
	return millis(settle(s.random, "between", int64(low)+s.random.Rand.Int64N(int64(high-low+1))))
}

// interval returns a time of up to twice mean.
func (s *simulation) interval(mean millis) millis {
	return millis(settle(s.random, "mean "+strconv.Itoa(int(mean)), 1+s.random.Rand.Int64N(int64(2*mean))))
}

func (s *simulation) chance(p float64) bool {
	drawn := s.random.Float64() < p
	if !s.random.scripted() {
		return drawn
	}
	return settle(s.random, fmt.Sprint("chance ", p), drawn)
}

// someOf drops each of some actions with a chance. A script names its actions, so it needs them all.
func (s *simulation) someOf(dropped float64, actions []func()) []func() {
	some := slices.DeleteFunc(slices.Clone(actions), func(func()) bool { return s.random.Float64() < dropped })
	if s.random.played != nil {
		return actions
	}
	return some
}

// pick returns one of the choices, or the zero value if there are none.
func pick[T any](s *simulation, choices ...T) (choice T) {
	if len(choices) == 0 {
		return choice
	}
	drawn := s.random.Rand.IntN(len(choices))
	if !s.random.scripted() {
		return choices[drawn]
	}
	return settleChoice(s.random, choices, drawn)
}

func settleChoice[T any](d *dice, choices []T, drawn int) (choice T) {
	kind := reflect.TypeFor[T]().Kind()
	question := "pick"
	if kind == reflect.Func {
		question = "does"
	}
	answer, scripted := d.ask(question, func() string { return label(choices[drawn], drawn) })
	if !scripted {
		if kind == reflect.Func && d.played != nil {
			return choice // a script does nothing more than it did
		}
		return choices[drawn]
	}
	for i, choice := range choices {
		if label(choice, i) == answer {
			return choice
		}
	}
	if kind == reflect.Func {
		fail("the script does %s, which is no longer among the choices", answer)
	}
	// A number stands though it is no longer offered. A server that is down or an event that is over cannot.
	if _, err := fmt.Sscan(answer, &choice); err != nil {
		return choices[drawn]
	}
	return choice
}

// label names a choice in a script: by its name or value if it has one, and otherwise by its position.
func label(choice any, position int) string {
	switch c := choice.(type) {
	case *machine:
		return c.name
	case *process:
		return c.name
	case func():
		return functionName(runtime.FuncForPC(reflect.ValueOf(c).Pointer()).Name())
	}
	if value := reflect.ValueOf(choice); value.CanInt() {
		return strconv.FormatInt(value.Int(), 10)
	} else if value.CanFloat() {
		return strconv.FormatFloat(value.Float(), 'g', -1, 64)
	}
	return "#" + strconv.Itoa(position)
}
