package intake

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	screenedDays                 = 7
	screenedFrom protocol.Minute = 30_000_000 / 1440 * 1440
)

// A home gives its watts in each minute of the week.
type home func(minute int) float64

func livedIn(random *rand.Rand) home {
	base, peak, heater := 100+300*random.Float64(), 500+2500*random.Float64(), 4000*random.Float64()*float64(random.IntN(2))
	period, duty := 40+160*random.Float64(), 0.3+0.5*random.Float64()
	var burst float64
	return func(m int) float64 {
		if m%10 == 0 {
			burst = 300 * random.ExpFloat64() * random.Float64()
		}
		evening := math.Exp(-math.Pow((float64(m%1440)/60-18.5)/2, 2))
		return base + burst + peak*evening + heater*math.Ceil(duty-math.Mod(float64(m)/period, 1))
	}
}

// soundHomes are those whose true readings look most like faults.
var soundHomes = []struct {
	name string
	draw func(*rand.Rand) home
}{
	{"lived in", livedIn},
	{"shut off", func(*rand.Rand) home { return func(int) float64 { return 0 } }},
	{"on standby", func(random *rand.Rand) home {
		watts := 5 + 90*random.Float64()
		return func(int) float64 { return watts }
	}},
	{"empty, with one heater", func(random *rand.Rand) home {
		period, duty := 50+200*random.Float64(), 0.2+0.6*random.Float64()
		return func(m int) float64 { return 3000 * math.Ceil(duty-math.Mod(float64(m)/period, 1)) }
	}},
	{"with panels, net", withPanels},
	{"with panels, delivered", func(random *rand.Rand) home {
		net := withPanels(random)
		return func(m int) float64 { return max(net(m), 0) }
	}},
}

func withPanels(random *rand.Rand) home {
	load, panels := livedIn(random), 2000+8000*random.Float64()
	return func(m int) float64 { return load(m) - panels*max(math.Cos((float64(m%1440)/60-12)*math.Pi/11), 0) }
}

// metered reads a home as a register that moves in so many watt-hours does.
func metered(id string, watts home, interval protocol.Minute, wattHours float64) grid.HouseReadings {
	r := grid.HouseReadings{Meter: id, Start: screenedFrom, Interval: interval}
	var total, shown float64
	for m := range screenedDays * 1440 {
		if total += watts(m) / 60; (m+1)%int(interval) == 0 {
			rise := wattHours*math.Floor(total/wattHours+1e-6) - shown
			r.Load, shown = append(r.Load, protocol.Watts(rise*60/float64(interval))), shown+rise
		}
	}
	return r
}

// summed sends a street's week in batches of so many minutes, and returns its mean load over some hours of the day, after the first two days.
// It is NaN if none of those is known.
func summed(meters []grid.HouseReadings, batch protocol.Minute, fromHour, untilHour int) (watts float64, unused Refusals) {
	var h Billing
	for from := screenedFrom; from < meters[0].End(); from += batch {
		street := grid.Street{Transformer: "T"}
		for _, m := range meters {
			first := int((from - m.Start) / m.Interval)
			m.Start, m.Load = from, m.Load[first:first+int(batch/m.Interval)]
			street.Meters = append(street.Meters, m)
		}
		h.Add(meters[0].End(), &street, Site{Rating: 200_000, OtherHomes: int32(len(meters))}, &unused)
	}
	sum, hours := h.Sum(int32(len(meters))), 0.0
	for i, known := range sum.Known {
		if since := int(h.Start()-screenedFrom)/60 + i; known && since >= 48 && since%24 >= fromHour && since%24 < untilHour {
			watts, hours = watts+float64(sum.Value[i]), hours+1
		}
	}
	return watts / hours, unused
}

func trueLoad(meters []grid.HouseReadings, fromHour, untilHour int) (watts float64) {
	for _, m := range meters {
		for i, load := range m.Load {
			if hour := i * int(m.Interval) / 60; hour >= 48 && hour%24 >= fromHour && hour%24 < untilHour {
				watts += float64(load) * float64(m.Interval) / 60
			}
		}
	}
	return watts / float64((screenedDays-2)*(untilHour-fromHour))
}

func drawOf[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func drawnStreet(random *rand.Rand, homes int, wattHours float64) (meters []grid.HouseReadings, batch protocol.Minute) {
	interval := drawOf[protocol.Minute](random, 15, 15, 30, 60)
	for n := range homes {
		meters = append(meters, metered(fmt.Sprint("m", n), livedIn(random), interval, wattHours))
	}
	return meters, drawOf[protocol.Minute](random, 60, 1440, screenedDays*1440)
}

func TestSoundMetersAreLeftAsTheyAre(t *testing.T) {
	short.Skip(t)
	for _, kind := range soundHomes {
		const streets = 40
		var worst, mean float64
		for seed := range uint64(streets) {
			random := rand.New(rand.NewPCG(seed, 1))
			wattHours := drawOf(random, 1.0, 10, 100, 1000)
			meters, batch := drawnStreet(random, 5, wattHours)
			meters[0] = metered("m0", kind.draw(random), meters[0].Interval, wattHours)
			got, _ := summed(meters, batch, 0, 24)
			off := got/trueLoad(meters, 0, 24) - 1
			if worst, mean = max(worst, off), mean+off/streets; off < -0.005 {
				t.Errorf("a home %s, seed %d: its street is read %.1f%% low", kind.name, seed, -100*off)
			}
		}
		if t.Logf("a home %s: its street is read %.2f%% high, and at worst %.1f%%", kind.name, 100*mean, 100*worst); mean > 0.02 {
			t.Errorf("a home %s makes its street %.1f%% high", kind.name, 100*mean)
		}
	}
}

// eachEvening spoils the readings from a drawn hour of each afternoon until one of the night.
func eachEvening(spoil func(loads []protocol.Watts, from, until int)) func(*rand.Rand, []protocol.Watts) {
	return func(random *rand.Rand, loads []protocol.Watts) {
		perHour := len(loads) / screenedDays / 24
		for day := range screenedDays {
			spoil(loads, (24*day+12+random.IntN(4))*perHour, (24*day+21+random.IntN(3))*perHour)
		}
	}
}

func atRandom(code protocol.Watts) func(*rand.Rand, []protocol.Watts) {
	return func(random *rand.Rand, loads []protocol.Watts) {
		share := 0.05 + 0.25*random.Float64()
		for i := range loads {
			if random.Float64() < share {
				loads[i] = code
			}
		}
	}
}

var spoilers = []struct {
	reason string
	spoil  func(*rand.Rand, []protocol.Watts)
}{
	{"placeholder", atRandom(0)},
	{"placeholder", atRandom(-99_000)},
	{"placeholder", eachEvening(func(loads []protocol.Watts, from, until int) { clear(loads[from:until]) })},
	{"placeholder", func(random *rand.Rand, loads []protocol.Watts) { clear(loads[len(loads)/2+random.IntN(len(loads)/8):]) }},
	{"stalled", eachEvening(func(loads []protocol.Watts, from, until int) {
		for i := from; i < until; i++ {
			loads[i], loads[until] = 0, loads[until]+loads[i]
		}
	})},
	{"frozen", eachEvening(func(loads []protocol.Watts, from, until int) {
		copy(loads[from:until], slices.Repeat(loads[from:from+1], until-from))
	})},
	{"reversed", func(random *rand.Rand, loads []protocol.Watts) {
		for i := random.IntN(len(loads) / 7); i < len(loads); i++ {
			loads[i] = -loads[i]
		}
	}},
}

// The measure is the same street with the spoilt readings left blank, since homes differ and no filling in is exact.
func TestSpoiltMetersLowerAStreetsEveningNoMoreThanBlanksDo(t *testing.T) {
	short.Skip(t)
	for n, s := range spoilers {
		const streets = 40
		var low, named int
		var mean, unscreened float64
		for seed := range uint64(streets) {
			random := rand.New(rand.NewPCG(seed, 2))
			meters, batch := drawnStreet(random, 8, drawOf(random, 1.0, 10))
			truth, blank := trueLoad(meters, 17, 20), slices.Clone(meters)
			for i := range 1 + random.IntN(3) {
				blank[i].Load = slices.Clone(meters[i].Load)
				s.spoil(random, meters[i].Load)
				for k, load := range meters[i].Load {
					if load != blank[i].Load[k] {
						blank[i].Load[k] = grid.Missing
					}
				}
			}
			got, unused := summed(meters, batch, 17, 20)
			if want, _ := summed(blank, batch, 17, 20); got < 0.95*want {
				low++
				t.Logf("%s, seed %d, %d minutes in batches of %d: %.0f W for %.0f", s.reason, seed, meters[0].Interval, batch, got, want)
			}
			if slices.ContainsFunc(unused.List, func(u schema.Unused) bool { return u.ID == "m0" && u.Reason == s.reason }) {
				named++
			}
			if math.IsNaN(got) {
				got = truth // too few homes are left, so nothing is learned
			}
			mean, unscreened = mean+got/truth/streets, unscreened+trueLoad(meters, 17, 20)/truth/streets
		}
		t.Logf("%d, %s: %.3f of the truth, from %.3f; %d of %d are low, and %d named", n, s.reason, mean, unscreened, low, streets, named)
		if low > streets/6 || named < streets*3/4 || math.Abs(mean-1) > 0.04 {
			t.Errorf("%d, %s: the evening is %.2f of the truth; of %d streets, %d are low and %d named", n, s.reason, mean, streets, low, named)
		}
	}
}

func TestZerosThatSomethingBearsOutAreKept(t *testing.T) {
	for name, c := range map[string]struct {
		dark           int
		battery, gives bool
		aside          bool
	}{"an outage": {dark: 4}, "a battery": {dark: 1, battery: true}, "an export": {dark: 1, gives: true}, "nothing": {dark: 1, aside: true}} {
		random, street, site := rand.New(rand.NewPCG(1, 3)), grid.Street{Transformer: "T"}, Site{Rating: 50_000, OtherHomes: 4}
		for n := range 4 {
			street.Meters = append(street.Meters, metered(fmt.Sprint("m", n), livedIn(random), 15, 1))
			if n < c.dark {
				clear(street.Meters[n].Load[260:272])
			}
		}
		if c.battery {
			site.Batteries = []uint32{Mark("m0")}
		}
		if c.gives {
			copy(street.Meters[0].Load[264:], []protocol.Watts{-900, -900, -900, -900})
			street.Meters = append(street.Meters, grid.HouseReadings{Meter: "m0", Exported: true, Start: screenedFrom + 260*15, Interval: 60, Load: []protocol.Watts{500, 900, 400}})
		}
		var unused Refusals
		if new(Billing).Add(street.Meters[0].End(), &street, site, &unused); (unused.List != nil) != c.aside {
			t.Errorf("beside %s: %+v", name, unused.List)
		}
		if slices.Contains(street.Meters[0].Load, grid.Missing) {
			t.Errorf("beside %s, the request was changed", name)
		}
	}
}
