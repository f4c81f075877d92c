package intake

const (
	// A fall is at least fallMisfits of the meter's usual unexplained step, which is about 3.5 standard deviations.
	// It must also be fallSpreads of the load, or every car that stops charging would be one.
	fallMisfits, fallSpreads = 4.5, 1.75
	// It is measured over fallSteps, and held against the meter for fallMinutes.
	fallSteps, fallMinutes = 4, 12 * 60
)

// fall is a step down, to below the usual load, that no device explains. A meter that begins to read a little low makes
// one, and so does a cooker that is switched off. Nothing tells them apart for hours, so it is not named, but it earns no headroom.
type fall struct {
	// watts is its size, or zero if there is none, and from the watts above the usual before it.
	watts   float32 `wire:"1"`
	from    float32 `wire:"2"`
	steps   float32 `wire:"3"`
	minutes float32 `wire:"4"`
	// load is the mean of the last few minutes, and level the watts by which that is above the usual.
	load  float32 `wire:"5"`
	level float32 `wire:"6"`
	// rise is the largest step up that no device has lately explained. What was switched on may be switched off.
	rise float32 `wire:"7"`
}

// add takes a span's load, the watts by which that is above the usual and their spread, and its unexplained step and the usual size of that.
func (f *fall) add(minutes, load, surprise, spread, unexplained, misfit float32) {
	const aboveRise = 1.25
	f.rise = max(f.rise*(1-minutes/fallMinutes), unexplained)
	if least := max(fallMisfits*misfit, fallSpreads*spread, aboveRise*f.rise); -unexplained > max(least, f.watts) {
		*f = fall{watts: least, from: f.level + f.watts, level: surprise, load: load, rise: f.rise}
	}
	share := minutes / (minutes + 2)
	f.level += (surprise - f.level) * share
	was := f.load
	f.load += (load - f.load) * share
	switch f.minutes += minutes; {
	case f.watts == 0:
	case f.steps < fallSteps:
		// It must last, and most of it must lie below the usual.
		const lasts = 0.8
		f.steps++
		if f.watts += (f.from - surprise - f.watts) / f.steps; f.watts < lasts*fallMisfits*misfit || f.from > lasts*f.watts {
			f.watts = 0
		}
	case unexplained > f.watts/2+misfit || f.level > spread/2 || f.minutes > fallMinutes || min(was, f.load) < f.watts:
		f.watts = 0
	default:
		f.watts *= f.load / was // a wrong scale hides a share of the load
	}
}
