package nights

import (
	"fmt"
	"math"

	"northmere.example/rebound/internal/verify/sim/chance"
)

// dice gives a number for each name. That depends only on the seed and the name, and never on what else has been drawn.
type dice struct{ stream chance.Stream }

func (d dice) of(name string) dice { return dice{d.stream.Named(name)} }

func (d dice) share(name string) float64 {
	stream := d.stream.Named(name)
	return stream.Float()
}

func (d dice) percent(name string, pct float64) bool { return 100*d.share(name) < pct }

// between returns a number from low to high, to three decimals.
func (d dice) between(name string, low, high float64) float64 {
	return math.Round(1000*(low+(high-low)*d.share(name))) / 1000
}

// whole returns a whole number from low to high.
func (d dice) whole(name string, low, high int) int {
	return low + int(d.share(name)*float64(high-low+1))
}

// pick returns one of the options, of which one that is listed twice is twice as likely. Each option throws for
// itself and the highest wins, so a new option changes only the nights on which it wins.
func pick[T comparable](d dice, name string, options ...T) (winner T) {
	highest, listed := -1.0, map[T]int{}
	for _, option := range options {
		listed[option]++
		if throw := d.of(name).share(fmt.Sprint(option, "#", listed[option])); throw > highest {
			highest, winner = throw, option
		}
	}
	return winner
}
