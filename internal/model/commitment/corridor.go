package commitment

import "math"

// A report is out by a few percent, and by chance in a small event. A cut that falls short costs more than one that passes its ask, so steering keeps above both.
const (
	// overPromisePct is kept above a promise, and overAskPct may be given beyond an ask.
	overPromisePct, overAskPct = 5, 9
	// doubtWatts, times the root of an event's homes, is about what chance puts into a quarter hour of its report.
	doubtWatts = 1500
)

// FewestSteered is the number of homes under which an event's report is mostly chance, and no guide.
const FewestSteered = 250

// Corridor returns the least and the most that so many homes are steered to give, in an event of pool homes.
// One that is followed has a target which moves, and is as wrong above that as below it.
func Corridor(promised, asked Watts, homes, pool int, followed bool) (least, most Watts) {
	if followed {
		return promised, promised
	}
	doubt := Watts(doubtWatts * float64(homes) / math.Sqrt(float64(max(pool, homes, 1))))
	least = promised*(100+overPromisePct)/100 + min(doubt, promised/4)
	return least, max(least, asked*(100+overAskPct)/100+min(doubt, asked/4))
}

// Likeliest returns what an event of so many homes is likeliest to give for a promise, while nothing speaks against that: the middle of its corridor.
func Likeliest(promised Watts, homes int, followed bool) Watts {
	if homes < FewestSteered {
		return promised
	}
	least, most := Corridor(promised, promised, homes, homes, followed)
	return (least + most) / 2
}
