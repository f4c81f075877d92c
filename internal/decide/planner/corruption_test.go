package planner

import (
	"flag"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var corruptionSeeds = flag.Int("corruptions", 6, "how many seeds of corrupted meters and forecasts to run")

const (
	corruptedStreet = 10 // transformers
	rounding        = 10 // watts
	corruptedFor    = 150
)

// corruption turns a true reading into those that a faulty meter sends.
type corruption struct {
	name  string
	from  protocol.Minute
	apply func(r grid.MeterReading) []grid.MeterReading
	// What was seen of it: when it was first named, and when it first cost a tenth of the cut.
	named, costly protocol.Minute
}

// noisyStreet has meters that err by 1.5%, and other load that wanders by 8%. Two of one seed are twins.
func noisyStreet(t *testing.T, seed uint64, limit protocol.Watts) *street {
	s := buildStreet(t, corruptedStreet, limit, 0)
	s.models.SetWeather(steadyWeather(s.now, func(protocol.Minute) float64 { return outdoors }))
	wander := map[string]float64{}
	s.meter = func(r grid.MeterReading) []grid.MeterReading {
		random := rand.New(rand.NewPCG(seed+uint64(r.End), uint64(crc32.ChecksumIEEE([]byte(r.Transformer)))))
		wander[r.Transformer] = 0.98*wander[r.Transformer] + 0.016*random.NormFloat64()
		r.Load += protocol.Watts(wander[r.Transformer]*20*float64(household(s.now)) + 0.015*random.NormFloat64()*float64(r.Load))
		return []grid.MeterReading{r}
	}
	s.coastUntil(evening + 2*24*60 - 60)
	return s
}

func steadyWeather(from protocol.Minute, outdoor func(protocol.Minute) float64) grid.Weather {
	w := grid.Weather{Zone: "zone"}
	for m := from; m < evening+5*24*60; m += 60 {
		w.Points = append(w.Points, grid.Temperature{At: m, Outdoor: protocol.CentiC(100 * outdoor(m))})
	}
	return w
}

func corruptMeter(random *rand.Rand, neighbour func() protocol.Watts) (string, func(grid.MeterReading) []grid.MeterReading) {
	load := func(wrong func(protocol.Watts) float64) func(grid.MeterReading) []grid.MeterReading {
		return func(r grid.MeterReading) []grid.MeterReading {
			r.Load = protocol.Watts(wrong(r.Load))
			return []grid.MeterReading{r}
		}
	}
	times := func(scale float64) func(grid.MeterReading) []grid.MeterReading {
		return load(func(w protocol.Watts) float64 { return scale * float64(w) })
	}
	var kept float64
	switch random.IntN(10) {
	case 0:
		return "reversed", times(-1)
	case 1:
		scale := []float64{1000, 0.001, 0.25, 1.0 / 60, 10}[random.IntN(5)]
		return fmt.Sprintf("unit %.3f", scale), times(scale)
	case 2, 3:
		scale := math.Exp(math.Log(4) * (2*random.Float64() - 1))
		return fmt.Sprintf("scale %.2f", scale), times(scale)
	case 4:
		shift := []protocol.Millis{-5, -1, 1, 5}[random.IntN(4)]
		return fmt.Sprintf("time %+d h", shift), func(r grid.MeterReading) []grid.MeterReading {
			r.End = r.End.Add(shift * protocol.Hour)
			return []grid.MeterReading{r}
		}
	case 5:
		return "transformer", load(func(protocol.Watts) float64 { return float64(neighbour()) })
	case 6:
		kept = 1e7 * random.Float64() * float64(random.IntN(2))
		return "total", load(func(w protocol.Watts) float64 { kept += float64(w) / 60; return kept })
	case 7:
		scale, share := 2+10*random.Float64(), 0.02+0.2*random.Float64()
		return fmt.Sprintf("spikes %.1f", scale), load(func(w protocol.Watts) float64 {
			if random.Float64() < share {
				return scale * float64(w)
			}
			return float64(w)
		})
	case 8:
		return "frozen", load(func(w protocol.Watts) float64 {
			if kept == 0 {
				kept = float64(w)
			}
			return kept
		})
	}
	return "silent", func(grid.MeterReading) []grid.MeterReading { return nil }
}

func corruptWeather(random *rand.Rand, now protocol.Minute) (string, grid.Weather) {
	wrong := func(c float64, from protocol.Minute) grid.Weather {
		return steadyWeather(now-4*24*60, func(m protocol.Minute) float64 {
			if m >= from {
				return c
			}
			return outdoors
		})
	}
	off := (4 + 16*random.Float64()) * float64(2*random.IntN(2)-1)
	switch random.IntN(4) {
	case 0:
		return "weather in Fahrenheit", wrong(1.8*outdoors+32, now-60)
	case 1:
		return fmt.Sprintf("weather off by %.0f", off), wrong(outdoors+off, now-60)
	case 2:
		return fmt.Sprintf("weather soon off by %.0f", off), wrong(outdoors+off, now+120)
	}
	return "weather stale", grid.Weather{Zone: "zone", Points: wrong(outdoors, now).Points[:4*24]}
}

// prospect is what a call would commit each transformer to, and would get from it.
func (s *street) prospect() (headroom [corruptedStreet]ledger.Headroom, firm [corruptedStreet]protocol.Watts) {
	offer := s.planner.Offer(s.now.Start(), s, nil, s.order(10, 120, 1500))
	for _, p := range offer.Proposals {
		headroom[p.Transformer] = p.Booking.Headroom
	}
	for _, share := range offer.Shares {
		firm[share.Transformer] = share.Firm
	}
	return headroom, firm
}

func (s *street) doubted() map[string]bool {
	doubted := map[string]bool{}
	s.models.Doubts("feeder", s.now.Start(), func(source schema.Source) { doubted[source.ID] = doubted[source.ID] || source.State != "" })
	return doubted
}

// hiddenSurges are seeds that are always run. In each, a meter that is wrong but looks ordinary comes with a real surge.
var hiddenSurges = []uint64{55, 75, 91, 241, 265, 277}

// slightlyLow are the seeds of 600 that are known to fail. In each, a meter reads a little low, on a transformer that
// would pass its limit anyway and so keeps little in reserve. Headroom rises by up to worstSlightlyLow.
var slightlyLow = []uint64{400, 456, 471, 528}

const worstSlightlyLow protocol.Watts = 5500

// rise is headroom that corrupt data has added.
type rise struct {
	watts protocol.Watts
	text  string
}

// Each seed runs twin streets, and corrupts either the forecast or half of the meters of one.
func TestCorruptDataRaisesNoHeadroomAndIsNamed(t *testing.T) {
	short.Skip(t)
	for seed := range max(uint64(*corruptionSeeds), slices.Max(slightlyLow)+1) {
		known := slices.Contains(slightlyLow, seed)
		if seed >= uint64(*corruptionSeeds) && !known && !slices.Contains(hiddenSurges, seed) {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 23))
			limit := protocol.Watts(58_000 + random.IntN(20_000))
			clean, corrupt := noisyStreet(t, seed, limit), noisyStreet(t, seed, limit)
			faults := map[string]*corruption{}
			if seed%3 == 2 {
				name, weather := corruptWeather(random, corrupt.now)
				faults["zone"] = &corruption{name: name, from: corrupt.now}
				corrupt.models.SetWeather(weather)
			} else {
				corruptMeters(corrupt, random, faults)
			}
			var rises []rise
			for end := clean.now + corruptedFor; clean.now < end; {
				for range 10 {
					clean.minute()
					corrupt.minute()
					noteDoubts(t, corrupt, faults)
				}
				rises = append(rises, compareTwins(clean, corrupt, faults)...)
			}
			if known { // a seed that passes leaves slightlyLow, and the bug is mended with the last
				knownbug.Expect(t, "slightly_low_meter_raises_headroom", len(rises) > 0, "headroom rises %d times", len(rises))
			}
			for _, r := range rises {
				if !known || r.watts > worstSlightlyLow {
					t.Error(r.text)
				}
			}
			for id, c := range faults {
				late := c.costly != 0 && (c.named == 0 && corrupt.now > c.costly+60 || c.named > c.costly+60)
				t.Logf("%s, %s: named after %d minutes, costly after %d", id, c.name, max(c.named-c.from, -1), max(c.costly-c.from, -1))
				if late {
					t.Errorf("%s, %s: it cost a tenth of the cut for an hour, and was not named", id, c.name)
				}
			}
		})
	}
}

func corruptMeters(s *street, random *rand.Rand, faults map[string]*corruption) {
	sound, latest := s.meter, map[string]protocol.Watts{}
	for i := 1; i < corruptedStreet; i += 2 {
		c := &corruption{from: s.now + protocol.Minute(random.IntN(30))}
		c.name, c.apply = corruptMeter(random, func() protocol.Watts { return latest[s.transformers[i-1].id] })
		faults[s.transformers[i].id] = c
	}
	s.meter = func(r grid.MeterReading) []grid.MeterReading {
		r = sound(r)[0]
		latest[r.Transformer] = r.Load
		if c := faults[r.Transformer]; c != nil && s.now >= c.from {
			return c.apply(r)
		}
		return []grid.MeterReading{r}
	}
}

func noteDoubts(t *testing.T, s *street, faults map[string]*corruption) {
	for id, doubted := range s.doubted() {
		if c := faults[id]; doubted && c == nil {
			t.Fatalf("%s is sound, but doubted", id)
		} else if doubted && c.named == 0 {
			c.named = s.now
		}
	}
}

func compareTwins(clean, corrupt *street, faults map[string]*corruption) (rises []rise) {
	trueRoom, trueFirm := clean.prospect()
	room, firm := corrupt.prospect()
	doubted := corrupt.doubted()
	var trueSum, sum protocol.Watts
	for i, tr := range corrupt.transformers {
		id, c := tr.id, faults[tr.id]
		if trueSum, sum = trueSum+trueFirm[i], sum+firm[i]; c == nil {
			id, c = "zone", faults["zone"]
		} else if c.costly == 0 && corrupt.now > c.from && 10*firm[i] < 9*trueFirm[i] {
			c.costly = corrupt.now
		}
		for m := corrupt.now; c != nil && m < corrupt.now+6*60; m += ledger.Block {
			_, allowed, booked := trueRoom[i].Parts(m)
			if doubted[id] {
				allowed = 0
			}
			if by := room[i].Available(m) - trueRoom[i].Available(m); booked && by > allowed+rounding {
				rises = append(rises, rise{by, fmt.Sprintf("%s, %s, %d minutes on and doubted %v: headroom %d minutes ahead has risen by %d W, and may by %d",
					tr.id, c.name, corrupt.now-c.from, doubted[id], m-corrupt.now, by, allowed)})
				break
			}
		}
	}
	if c := faults["zone"]; c != nil && c.costly == 0 && 10*sum < 9*trueSum {
		c.costly = corrupt.now
	}
	return rises
}
