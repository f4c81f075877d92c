package fleetcsv

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// week returns a week of a draw's means.
func week(interval protocol.Minute, watts func(protocol.Minute) float64) (samples []sample) {
	for end := interval; end <= 7*24*hour; end += interval {
		var sum float64
		for m := end - interval; m < end; m++ {
			sum += watts(m)
		}
		samples = append(samples, sample{at: 30_000_000 + end, power: int32(sum / float64(interval)), temperature: grid.Missing})
	}
	return samples
}

func mended(meter, device []sample) *Reader {
	r := &Reader{meters: newSeries("meters"), devices: newSeries("devices")}
	on := map[string][]string{"T": nil}
	if meter != nil {
		r.meters.samples["T"] = pack(meter)
	}
	if device != nil {
		r.devices.samples["D"], on["T"] = pack(device), []string{"D"}
	}
	r.mendGaps(on)
	return r
}

func TestRestsThatAreLeftOutAreToldFromRowsThatAreLost(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		interval, period, duty := []protocol.Minute{5, 15, 30, 60}[random.IntN(4)], 100+200*random.Float64(), 0.2+0.5*random.Float64()
		cycling := week(interval, func(m protocol.Minute) float64 { return 3000 * math.Ceil(duty-math.Mod(float64(m)/period, 1)) })
		got := mended(nil, slices.DeleteFunc(slices.Clone(cycling), func(s sample) bool { return s.power == 0 })).devices.samples["D"].unpack()
		if ratio := meanPower(got) / meanPower(cycling); math.Abs(ratio-1) > 0.05 {
			t.Errorf("every %d minutes, with a cycle of %.0f and a duty of %.2f, its mean is %.2f of the truth", interval, period, duty, ratio)
		}
		steady := week(interval, func(m protocol.Minute) float64 { return 1500 + 1500*duty*math.Sin(float64(m)/period) })
		cycling[0].power, cycling[1].power, cycling[2].power = 0, 0, 0 // with no row of zero at all, the two cannot always be told apart
		for _, whole := range [][]sample{cycling, steady} {
			if notes := mended(nil, slices.DeleteFunc(whole, func(sample) bool { return random.Float64() < duty/2 })).Notes(); len(notes) > 0 {
				t.Errorf("every %d minutes, with rows lost: %s", interval, notes)
			}
		}
	}
}

func TestARowThatIsWrittenOnlyOnAChangeHoldsUntilTheNext(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 100 {
		interval, period, duty := []protocol.Minute{1, 1, 5, 15}[random.IntN(4)], 120+200*random.Float64(), 0.2+0.4*random.Float64()
		standby := float64(random.IntN(2)) * 40
		whole := week(interval, func(m protocol.Minute) float64 { return standby + 3000*math.Ceil(duty-math.Mod(float64(m)/period, 1)) })
		r := mended(nil, slices.CompactFunc(slices.Clone(whole), func(a, b sample) bool { return a.power == b.power }))
		got := historyOf("T", []string{"D"}, [][]sample{nil, r.devices.samples["D"].unpack()})
		var sum float64
		for _, power := range got.Devices[0].Power {
			sum += float64(power) / float64(len(got.Devices[0].Power))
		}
		if ratio := sum / meanPower(whole); math.Abs(ratio-1) > 0.04 || len(r.Notes()) != 1 {
			t.Errorf("every %d minutes, with a cycle of %.0f and a duty of %.2f, its mean is %.2f of the truth: %s", interval, period, duty, ratio, r.Notes())
		}
	}
}

func TestAMetersPlaceholdersAreBlankedAndItsExportsAreNot(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, sun := range []float64{0, 40_000} {
		whole := week(15, func(m protocol.Minute) float64 {
			return 25_500 + 1500*float64(random.IntN(6)) - sun*max(math.Sin(2*math.Pi*float64(m)/1440), 0)
		})
		if got := mended(whole, nil).meters.samples["T"].unpack(); !slices.Equal(got, whole) {
			t.Errorf("with %.0f W of sun, sound readings have changed", sun)
		}
		for _, code := range []int32{0, -99_000} {
			coded := slices.Clone(whole)
			for i := range coded {
				if random.IntN(10) == 0 {
					coded[i].power = code
				}
			}
			if ratio := meanPower(mended(coded, nil).meters.samples["T"].unpack()) / meanPower(whole); math.Abs(ratio-1) > 0.05 {
				t.Errorf("with %.0f W of sun and %d for gaps, the mean is %.2f of the truth", sun, code, ratio)
			}
		}
	}
}

func TestLostRowsOfADeviceThatRestsAboveZeroAreNotFilled(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 100 {
		interval, period, duty := []protocol.Minute{5, 15, 30}[random.IntN(3)], 150+150*random.Float64(), 0.2+0.4*random.Float64()
		standby := 5 + 145*random.Float64()
		rows := week(interval, func(m protocol.Minute) float64 {
			return standby*(0.9+0.2*random.Float64()) + 3000*math.Ceil(duty-math.Mod(float64(m)/period, 1))
		})
		if notes := mended(nil, slices.DeleteFunc(rows, func(sample) bool { return random.IntN(8) == 0 })).Notes(); len(notes) > 0 {
			t.Errorf("every %d minutes, with a standby of %.0f W and a duty of %.2f: %s", interval, standby, duty, notes)
		}
	}
}

func TestAMetersTrueZerosAreKept(t *testing.T) {
	for name, whole := range map[string][]sample{
		"an empty home with one heater": week(15, func(m protocol.Minute) float64 { return 3000 * math.Ceil(0.4-math.Mod(float64(m)/97, 1)) }),
		"a power cut of two hours": week(60, func(m protocol.Minute) float64 {
			if m >= 2000 && m < 2120 {
				return 0
			}
			return 30_000
		}),
	} {
		if got := mended(whole, nil).meters.samples["T"].unpack(); !slices.Equal(got, whole) {
			t.Errorf("%s: the mean is %.2f of the truth", name, meanPower(got)/meanPower(whole))
		}
	}
}
