// Package probe is called by the state's code, but only in builds that the program in cases/ has rewritten.
package probe

import "cmp"

// Turn is one way that one site of the code goes.
type Turn struct {
	Site int
	Way  int // 0 or 1, for false or true
}

// These are set before each case. They are not safe for concurrent use.
var (
	// Reached counts, by site, how often it went each way.
	Reached [][2]int
	// Denied, unless nil, is the planted change: the site always goes the other way.
	Denied *Turn
	// Fuel is how many more sites may be passed, since a planted change can make a loop endless.
	Fuel int
)

// If stands around a condition, or a true one around a statement.
func If[B ~bool](site int, taken B) B {
	if Reached == nil {
		return taken
	}
	if Fuel--; Fuel < 0 {
		panic("it does not end")
	}
	if taken {
		Reached[site][1]++
	} else {
		Reached[site][0]++
	}
	if Denied != nil && Denied.Site == site {
		return Denied.Way == 0
	}
	return taken
}

type number interface {
	~int | ~int8 | ~int16 | ~int32 | ~int64 | ~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~float32 | ~float64
}

// Number stands around a constant, which counts as going both ways. Denying one raises it by an eighth, or by one, and denying the other lowers it.
func Number[N number](site int, n N) N {
	if Reached == nil {
		return n
	}
	if Reached[site] = [2]int{1, 1}; Denied == nil || Denied.Site != site {
		return n
	}
	step := cmp.Or(n/8, 1)
	if Denied.Way == 0 {
		return n + step
	}
	return n - step
}
