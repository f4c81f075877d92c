package commitment

import "math"

// A report is out by a few percent, and by more where homes are few or hard to model. A cut that falls short costs more than one that passes its ask, so steering keeps above both.
const (
	// overPromise is the share that is kept above a promise, and overAsk the one that may be given beyond an ask.
	overPromise, overAsk = 0.05, 0.09
	// A cut whose report is out by its whole band should still give all but mostUnder of its promise, if mostOver is enough for that.
	mostUnder, mostOver = 0.1, 1.0 / 3
	// A target that moves is passed for that by overPromise at most, or by overTarget watts a home. That is half of what it may stray by.
	overTarget = 35
	// chanceWatts, times the root of an event's homes, is about what chance puts into a quarter hour of its report.
	chanceWatts = 2000
)

// FewestSteered is the number of homes under which an event's report is mostly chance, and no guide.
const FewestSteered = 250

// Doubt returns one standard deviation of a quarter hour of an event's report, in watts for each of its homes.
// Reported is what the report says that it is, or zero if there is none yet.
func Doubt(reported float32, homes int) float64 {
	if reported > 0 {
		return float64(reported)
	}
	return chanceWatts / math.Sqrt(float64(max(homes, 1)))
}

// Corridor returns the least and the most that so many homes are steered to give, in an event whose report has such a Doubt.
// One that is followed has a target which moves, and passes that only as far as its report is in doubt.
func Corridor(promised, asked Watts, homes int, doubt float64, followed bool) (least, most Watts) {
	whole, deviation := float64(promised), doubt*float64(homes)
	safe := min(max(0, 2*deviation-mostUnder*whole), mostOver*whole)
	if followed {
		least = promised + Watts(min(safe, max(overPromise*whole, overTarget*float64(homes))))
		return least, least
	}
	least = promised + Watts(max(safe, min(math.Hypot(overPromise*whole, deviation), mostOver*whole)))
	return least, max(least, asked+Watts(overAsk*float64(asked)))
}

// Likeliest returns what an event of so many homes is likeliest to give for a promise, while nothing speaks against that: the middle of its corridor.
func Likeliest(promised Watts, homes int, followed bool) Watts {
	if homes < FewestSteered {
		return promised
	}
	least, most := Corridor(promised, promised, homes, Doubt(0, homes), followed)
	return (least + most) / 2
}
