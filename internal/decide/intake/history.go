package intake

import "slices"

const (
	hoursPerDay = 24
	// fewestPairs is how many changes from hour to hour it takes to compare a history with its devices.
	fewestPairs = 48
	// Below leastPastGain, a history may be of another time or place, or of heaters that only give way.
	leastPastGain = 0.35
)

// Hours is a series in whole hours, in watts. Only the hours marked Known have a value.
type Hours struct {
	Value []float32
	Known []bool
	// Lacking is the share of a transformer's devices that a sum of them leaves out.
	Lacking float32
}

func (h Hours) has(hour int) bool { return hour >= 0 && hour < len(h.Known) && h.Known[hour] }

func (h Hours) known() (values []float32) {
	for hour, value := range h.Value {
		if h.Known[hour] {
			values = append(values, value)
		}
	}
	return values
}

// change returns how an hour's rise differs from that of the day before, which leaves out the daily shape of a load.
func (h Hours) change(hour int) (float32, bool) {
	if !h.has(hour) || !h.has(hour-1) || !h.has(hour-hoursPerDay) || !h.has(hour-hoursPerDay-1) {
		return 0, false
	}
	return kW(h.Value[hour] - h.Value[hour-1] - h.Value[hour-hoursPerDay] + h.Value[hour-hoursPerDay-1]), true
}

// CheckHistory puts a meter's past through the checks of a live one, against the sum of its devices' pasts.
// It marks as unknown the hours that must not be used, and says why. whole means that the fault is in all of them.
func CheckHistory(load, devices Hours, site Site) (f Finding, whole bool) {
	values := load.known()
	if len(values) == 0 {
		return f, false
	}
	if f = checkValues(values, site); f.Reason == Sound {
		f = checkLevel(load, devices, site)
	}
	if f.Reason == Sound {
		f = DropSpikes(load, devices, site)
		wrong := checkGain(load, devices, site)
		if wrong.Reason == Sound {
			return f, false
		}
		f = wrong
	}
	clear(load.Known)
	return f, true
}

func checkValues(values []float32, site Site) Finding {
	last := values[len(values)-1]
	counts := slices.IsSorted(values) && len(slices.Compact(slices.Clone(values))) > len(values)*3/4
	// A few hours may rise by chance, but not all day, and not far above any load.
	if counts && (len(values) >= hoursPerDay || len(values) > 1 && values[0] > site.Ceiling() && last-values[0] < float32(len(values))*site.Ceiling()) {
		return Finding{Reason: MeterRunningTotal, Seen: kW(last)}
	}
	if typical := median(values); abs(typical) > site.Ceiling() {
		return site.beyond(typical, false)
	}
	return Finding{}
}

// checkLevel finds a meter that is below its devices for more of the day than the sun shines.
func checkLevel(load, devices Hours, site Site) Finding {
	var hours, below, metered, drawn float32
	for hour, value := range load.Value {
		if load.Known[hour] {
			var draw float32
			if devices.has(hour) {
				draw = devices.Value[hour]
			}
			// Homes mapped to the wrong transformer explain a small shortfall.
			if hours++; value < 0.75*draw-site.Rating/50 {
				below, metered, drawn = below+1, metered+value, drawn+draw
			}
		}
	}
	switch {
	case below <= longestSun || below < hours*longestSun/hoursPerDay:
		return Finding{}
	case metered < 0:
		return Finding{MeterReversed, kW(metered / below), kW(-metered / below)}
	}
	return Finding{MeterBelowDevices, kW(metered / below), kW(drawn / below)}
}

// DropSpikes drops impossible hours, those that stand alone far from both neighbours, and those that are frozen.
func DropSpikes(load, devices Hours, site Site) (f Finding) {
	other := func(hour int) float32 {
		if devices.has(hour) {
			return load.Value[hour] - devices.Value[hour]
		}
		return load.Value[hour]
	}
	var drop []int
	for hour, value := range load.Value {
		switch {
		case !load.Known[hour] || value == 0: // a power cut
			continue
		case abs(value) > site.Ceiling():
			f = site.beyond(value, false)
		case load.has(hour-1) && load.has(hour+1) && load.Value[hour-1] != 0 && other(hour)-max(other(hour-1), other(hour+1)) > site.Rating:
			f = Finding{MeterSpike, kW(value), kW(load.Value[hour-1])}
		case frozenAt(load, devices, hour, site):
			f = Finding{Reason: MeterFrozen, Seen: kW(value)}
		default:
			continue
		}
		drop = append(drop, hour)
	}
	for _, hour := range drop {
		load.Known[hour] = false
	}
	return f
}

// frozenAt reports whether an hour repeats the three before it, though the devices' draw moved.
func frozenAt(load, devices Hours, hour int, site Site) bool {
	const repeats = 3
	for before := hour - repeats; before <= hour; before++ {
		if !load.has(before) || !devices.has(before) || load.Value[before] != load.Value[hour] {
			return false
		}
	}
	draws := devices.Value[hour-repeats : hour+1]
	return slices.Max(draws)-slices.Min(draws) > max(site.Rating/25, 2000)
}

// pastGain compares a history with its devices' some hours later.
func pastGain(load, devices Hours, shift int) (g gain) {
	for hour := range load.Value {
		if meter, ok := load.change(hour); ok {
			if drawn, ok := devices.change(hour + shift); ok {
				g.add(drawn, meter, 1)
			}
		}
	}
	return g
}

// PastScale returns the watts that a meter's history moves for each of its devices', and the most that it could truly be.
// Heaters give way to appliances, which lowers the first, but by no more than the appliances' own swings allow.
func PastScale(load, devices Hours) (likeliest, most float32, known bool) {
	g := pastGain(load, devices, 0)
	value, doubt := g.fit()
	if g.steps < fewestPairs || value <= leastPastGain || doubt > 1 {
		return 0, 0, false
	}
	const sigmas = 3
	return value, value + sigmas*doubt + max(g.yy-value*g.xy, 0)/g.xx + devices.Lacking, true
}

// checkGain finds a meter that does not move with its devices, or does so at other times or by another amount.
func checkGain(load, devices Hours, site Site) Finding {
	if value, most, known := PastScale(load, devices); known && most < leastSoundGain {
		return Finding{Reason: MeterWrongScale, Seen: value}
	}
	g := pastGain(load, devices, 0)
	value, doubt := g.estimate()
	// Appliances heat their homes and so does the sun, which bends a gain taken over hours. Only a gross error shows.
	const sure = 6
	most := 2 / max(1-devices.Lacking, 0.01) // those that are left out may move with the rest
	doubt *= most / 2                        // or against them, for days
	switch {
	case g.steps < fewestPairs || abs(value-1) < sure*doubt || value > leastPastGain && value < most:
		return Finding{}
	case value >= most && g.xy*g.xy > g.xx*g.yy/2:
		return Finding{Reason: MeterWrongScale, Seen: value}
	case value >= most:
		return Finding{}
	case value > 0 && g.xy*g.xy > g.xx*g.yy/2:
		return Finding{Reason: MeterWrongScale, Seen: value}
	}
	shift, closest := 0, float32(0.4)
	for hours := -14; hours <= 14; hours++ {
		if moved := pastGain(load, devices, hours); moved.xy > 0 && moved.xy*moved.xy > closest*moved.xx*moved.yy {
			shift, closest = hours, moved.xy*moved.xy/(moved.xx*moved.yy)
		}
	}
	if shift != 0 {
		return Finding{Reason: MeterShifted, Seen: float32(shift)}
	}
	// Only heaters that switch by themselves mark their meter. Steady ones just give way as appliances warm the house, and so move against it.
	usual := kW(median(devices.known()))
	if switches := g.xx/g.steps > usual*usual/float32(2*max(site.Homes, 1)); !switches || g.xx < g.yy/10 {
		return Finding{}
	}
	return Finding{Reason: MeterUnrelated}
}

func median(values []float32) float32 { return slices.Sorted(slices.Values(values))[len(values)/2] }
