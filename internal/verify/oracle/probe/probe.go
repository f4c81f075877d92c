// Package probe is called by the state's code, but only in builds that the program in cases/ has rewritten.
package probe

// Turn is one way that one site of the code goes.
type Turn struct {
	Site  int
	Taken bool
}

// These are set before each case. They are not safe for concurrent use.
var (
	// Reached counts, by site, how often it was not taken and how often it was.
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
		return B(!Denied.Taken)
	}
	return taken
}
