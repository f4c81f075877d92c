package intake

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

const billedFrom protocol.Minute = 30_000_000

var billedSite = Site{Rating: 50_000}

// steady is a meter that draws the same for some hours from billedFrom.
func steady(meter string, watts protocol.Watts, hours int) grid.HouseReadings {
	return grid.HouseReadings{Meter: meter, Start: billedFrom, Interval: 60, Load: slices.Repeat([]protocol.Watts{watts}, hours)}
}

func (h *Billing) take(meters ...grid.HouseReadings) (reasons string) {
	var unused Refusals
	h.Add(billedFrom+2*protocol.Horizon, &grid.Street{Meters: meters}, billedSite, &unused)
	for _, u := range unused.List {
		reasons += fmt.Sprintf("%d %s;", u.Readings, u.Reason)
	}
	return reasons
}

// loadIn returns -1 for an hour that is not known.
func (h *Billing) loadIn(hour int, homes int32) float32 {
	if sum, i := h.Sum(homes), int(billedFrom-h.Start())/60+hour; sum.Known[i] {
		return sum.Value[i]
	}
	return -1
}

func TestBillingSumsAlikeInAnyOrderAndBatches(t *testing.T) {
	for seed := range uint64(20) {
		random, want := rand.New(rand.NewPCG(seed, 1)), make([]float32, 13)
		var pieces []grid.HouseReadings
		for meter := range 6 {
			interval, offset := []protocol.Minute{5, 15, 30, 60}[random.IntN(4)], protocol.Minute(30*random.IntN(2))
			for from := -offset; from < 12*60; from += interval {
				load := protocol.Watts(random.IntN(6000) - 500)
				for m := max(from, 0); m < from+interval; m++ {
					want[m/60] += float32(load) / 60
				}
				for range 1 + random.IntN(2) {
					pieces = append(pieces, grid.HouseReadings{Meter: fmt.Sprint(meter), Start: billedFrom + from, Interval: interval, Load: []protocol.Watts{load}})
				}
			}
		}
		random.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
		var h Billing
		for batch := range slices.Chunk(pieces, 1+random.IntN(200)) {
			h.take(batch...)
		}
		for hour := range 12 {
			if got := h.loadIn(hour, 6); abs(got-want[hour]) > 1 {
				t.Fatalf("seed %d: hour %d has %v W, want %v", seed, hour, got, want[hour])
			}
		}
		if len(h.meters[0].counted) != 1 {
			t.Errorf("an unbroken series is kept as %v", h.meters[0].counted)
		}
	}
}

func TestBillingAllowsForMetersThatAreMissingOrRenamed(t *testing.T) {
	with := func(r grid.HouseReadings, change func(*grid.HouseReadings)) grid.HouseReadings { change(&r); return r }
	type meters = []grid.HouseReadings
	a, b := steady("a", 1000, 2), steady("b", 3000, 2)
	for name, c := range map[string]struct {
		first, second meters
		homes         int32
		want          float32 // in the second hour
		reasons       string
	}{
		"a large one misses an hour": {meters{a, b, steady("c", 3500, 1)}, nil, 3, 7500, ""},
		"most of the load is unread": {meters{a, b, steady("c", 9000, 1)}, nil, 3, -1, ""},
		"a home has no meter":        {meters{a, b}, nil, 3, 6000, ""},
		"most homes have none":       {meters{a, b}, nil, 5, -1, ""},
		"the fleet counts too few":   {meters{a, b}, nil, 1, 4000, ""},
		"one is exchanged":           {meters{a, steady("old", 3000, 1), with(steady("new", 3000, 1), func(r *grid.HouseReadings) { r.Start += 60 })}, nil, 2, 4000, ""},
		"one exports":                {meters{a, b, with(b, func(r *grid.HouseReadings) { r.Exported = true })}, nil, 2, 1000, ""},
		"a home's meter is named":    {meters{a, b}, meters{with(b, func(r *grid.HouseReadings) { r.Meter, r.Home = "m7", "b" })}, 2, 4000, "2 repeated;"},
		"all are corrected":          {meters{a, b}, meters{a, steady("b", 2000, 2)}, 2, 3000, ""},
		"only one is corrected":      {meters{a, b}, meters{steady("b", 2000, 2)}, 2, 4000, "2 repeated;"},
		"and comes twice":            {meters{a, b}, meters{steady("b", 2000, 2), steady("b", 2000, 2)}, 2, 4000, "4 repeated;"},
		"and comes with a new one":   {meters{a, b}, meters{steady("b", 2000, 2), steady("c", 500, 2)}, 3, 4500, "2 repeated;"},
		"one is impossible":          {meters{b}, meters{steady("a", 1e6, 2)}, 2, 6000, "2 impossible;"},
		"one is early":               {meters{b}, meters{steady("a", 1000, 50)}, 2, 4000, "2 ahead;"},
	} {
		var h Billing
		h.take(c.first...)
		if reasons, got := h.take(c.second...), h.loadIn(1, c.homes); reasons != c.reasons || abs(got-c.want) > 1 {
			t.Errorf("%s: %v W and %q, want %v and %q", name, got, reasons, c.want, c.reasons)
		}
	}
}

func TestANetReadingOverrulesExportsInAnyOrder(t *testing.T) {
	took, gave, net := steady("m", 3000, 2), steady("m", 1000, 2), steady("m", 1500, 2)
	gave.Exported, net.Net = true, true
	for i, requests := range [][][]grid.HouseReadings{{{took, gave}, {net}}, {{net}, {gave}}, {{gave}, {net}}, {{gave, net}}, {{took, gave}, {net}, {gave}, {net}}} {
		var h Billing
		for _, request := range requests {
			h.take(request...)
		}
		if got := h.loadIn(0, 1); got != 1500 {
			t.Errorf("order %d gives %v W", i, got)
		}
		if h.take(took, gave); h.loadIn(0, 1) != 2000 {
			t.Errorf("after order %d, both channels give %v W", i, h.loadIn(0, 1))
		}
	}
}

func TestOneHomeSentAgainInAnotherFormLosesItsExportsOnce(t *testing.T) {
	took, gave, net, other := steady("m", 3000, 2), steady("m", 1000, 2), steady("m", 2000, 2), steady("other", 500, 2)
	gave.Exported, net.Net = true, true
	requests := [][]grid.HouseReadings{{net}, {took, gave}, {took}, {net, gave}, {net, other}, {took, gave, other}}
	for order := range 6 * 6 * 6 {
		var h Billing
		h.take(other)
		for _, i := range []int{order / 36, order / 6 % 6, order % 6} {
			h.take(requests[i]...)
		}
		if h.take(gave); h.loadIn(0, 2) != 2500 {
			t.Errorf("requests %d, %d and %d give %v W", order/36, order/6%6, order%6, h.loadIn(0, 2))
		}
	}
}

func TestANetReadingAfterItsExportsAloneLowersNoSum(t *testing.T) {
	gave, net := steady("m", 1000, 2), steady("m", 2000, 2)
	gave.Exported, net.Net = true, true
	var h Billing
	h.take(steady("a", 3000, 2), steady("b", 3000, 2), gave)
	if h.take(net); h.loadIn(0, 3) != 8000 {
		t.Errorf("the sum is %v W", h.loadIn(0, 3))
	}
}

func TestAHomesMetersAreToldApart(t *testing.T) {
	of := func(meter string, watts protocol.Watts, from, hours int) grid.HouseReadings {
		r := steady(meter, watts, hours)
		r.Home, r.Start = "h", r.Start+protocol.Minute(60*from)
		return r
	}
	for name, pair := range map[string][2]grid.HouseReadings{
		"a number that has lost its zeros": {of("0071", 3000, 0, 48), of("71", 2000, 0, 48)},
		"a second meter that is unread":    {of("a", 1500, 0, 48), of("b", 500, 0, 30)},
		"an exchanged meter":               {of("a", 2000, 0, 24), of("b", 2000, 20, 28)},
	} {
		var h Billing
		h.take(pair[0])
		if h.take(pair[1]); h.loadIn(40, 1) != 2000 {
			t.Errorf("%s gives %v W", name, h.loadIn(40, 1))
		}
	}
}

func TestAMeterThatIsElsewhereLeavesTheSums(t *testing.T) {
	var h Billing
	h.take(steady("a", 1000, 2), steady("b", 2000, 2), steady("c", 1000, 2))
	h.Add(billedFrom+2*protocol.Horizon, &grid.Street{Left: []uint32{Mark("c")}}, billedSite, new(Refusals))
	if h.take(steady("a", 1100, 2)); h.loadIn(0, 2) != 3000 {
		t.Errorf("until the hour is sent again, it has %v W", h.loadIn(0, 2))
	}
	if unused := h.take(steady("a", 1100, 2), steady("b", 2000, 2)); unused != "" || h.loadIn(0, 2) != 3100 {
		t.Errorf("once it is, it has %v W; %s", h.loadIn(0, 2), unused)
	}
	if h.take(steady("c", 900, 2)); h.loadIn(0, 3) != 4000 {
		t.Errorf("with the meter back, it has %v W", h.loadIn(0, 3))
	}
}

func TestExportsComeOffOnceInAnyOrderOfBatches(t *testing.T) {
	sunny := func(meter string, night, day protocol.Watts, exported, net bool) []grid.HouseReadings {
		return []grid.HouseReadings{{Meter: meter, Exported: exported, Net: net, Start: billedFrom, Interval: 30, Load: []protocol.Watts{night, night, day, day}}}
	}
	gave := slices.Concat(sunny("a", 0, 2000, true, false), sunny("b", 0, 1000, true, false))
	took := slices.Concat(sunny("a", 3000, 2500, false, false), sunny("b", 3000, 1200, false, false))
	netA, netB := sunny("a", 3000, 500, false, true), sunny("b", 3000, 200, false, true)
	for seed := range uint64(300) {
		requests := [][]grid.HouseReadings{gave, netA, netB, took, slices.Concat(netA, netB)}[:3+seed%3]
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(requests), func(i, j int) { requests[i], requests[j] = requests[j], requests[i] })
		var h Billing
		for _, request := range requests {
			h.take(request...)
		}
		if night, day := h.loadIn(0, 2), h.loadIn(1, 2); night != 6000 || day != 700 {
			t.Fatalf("%v W by night and %v by day, after %v", night, day, requests)
		}
	}
}

func TestExportsBesideNetReadingsAreKeptAndAreNoRepeats(t *testing.T) {
	gave, net, other := steady("m", 1000, 2), steady("m", 2000, 2), steady("other", 500, 2)
	gave.Exported, net.Net = true, true
	var h Billing
	h.take(other)
	if unused := h.take(net, gave); unused != "" {
		t.Errorf("unused: %s", unused)
	}
	if h.take(steady("m", 3000, 2), other); h.loadIn(0, 2) != 2500 {
		t.Errorf("the sum is %v W", h.loadIn(0, 2))
	}
}

func TestReadingsThatAgreeGiveOneSumHoweverTheyAreRepeated(t *testing.T) {
	short.Skip(t)
	took, gave, net, other := steady("m", 3000, 2), steady("m", 1000, 2), steady("m", 2000, 2), steady("other", 500, 2)
	gave.Exported, net.Net = true, true
	requests := [][]grid.HouseReadings{{took, other}, {net, other}, {took, gave, other}, {net, gave, other}, {took}, {net}, {gave}}
	for order := range 7 * 7 * 7 * 7 {
		var h Billing
		h.take(took, gave, other)
		sent := []int{order / 343, order / 49 % 7, order / 7 % 7, order % 7}
		for n, i := range sent {
			if h.take(requests[i]...); h.loadIn(0, 2) != 2500 {
				t.Fatalf("requests %v give %v W", sent[:n+1], h.loadIn(0, 2))
			}
		}
	}
}
