// Command accuracy measures the forecasts and the reduction report against the
// simulator's truth. It cuts a scenario's first event with fixed plans, and
// compares each design with the one it was chosen over.
//
//	go run ./internal/verify/accuracy -scale 0.05 scenarios/northmere.yaml
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"runtime"
	"sync"

	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

func main() {
	var s setup
	flag.BoolVar(&s.noHistory, "no-history", false, "start with no history")
	flag.IntVar(&s.cutPct, "cut", 100, "percent of homes to cut")
	flag.IntVar(&s.heldOut, "held-out", 0, "give every nth transformer no plans, and measure against those too")
	sensor := flag.Int("sensor", 1, "thermostats' step, in hundredths of a degree")
	scale := flag.Float64("scale", 1, "multiplies the fleet")
	seeds := flag.Int64("seeds", 1, "run this many seeds")
	firstSeed := flag.Int64("first-seed", 0, "starting from this one")
	each := flag.Bool("each", false, "print every feeder")
	flag.Parse()
	s.sensor = protocol.CentiC(*sensor)
	for _, path := range flag.Args() {
		var scores []score
		var worlds []*world.World
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			file, err := scenario.Load(path, scenario.Options{Scale: *scale, Seed: &seed})
			if err != nil {
				log.Fatal(err)
			}
			worlds = append(worlds, world.New(file))
		}
		scores = scoreFeeders(worlds, s)
		fmt.Printf("%s: %d feeders of 1,000 homes or more\n", path, len(scores))
		for i := 0; *each && i < len(scores); i++ {
			one := scores[i]
			one.others = nil
			fmt.Printf("  %+.3v\n", one)
		}
		summarize(scores, s)
	}
}

func scoreFeeders(worlds []*world.World, s setup) []score {
	var runs []func() score
	for _, w := range worlds {
		for i := range w.Feeders {
			if f := &w.Feeders[i]; f.Homes >= 1000 {
				runs = append(runs, func() score { return runTrial(w, f, s).score() })
			}
		}
	}
	scores := make([]score, len(runs))
	var group sync.WaitGroup
	cores := make(chan struct{}, runtime.GOMAXPROCS(0))
	for i, run := range runs {
		cores <- struct{}{}
		group.Go(func() { scores[i] = run(); <-cores })
	}
	group.Wait()
	return scores
}

func summarize(scores []score, s setup) {
	line := func(name string, of func(score) float64) {
		var mean, squares float64
		low, high := math.Inf(1), math.Inf(-1)
		for _, one := range scores {
			x := of(one)
			mean, squares = mean+x/float64(len(scores)), squares+x*x/float64(len(scores))
			low, high = min(low, x), max(high, x)
		}
		fmt.Printf("  %-42s mean %6.3f  rms %6.3f  range %6.3f to %6.3f\n", name, mean, math.Sqrt(squares), low, high)
	}
	line("peak error at the call, %", func(s score) float64 { return s.peakAtCall })
	line("  from mean draws alone", func(s score) float64 { return s.meanPeak })
	line("peak error at the cut's end, %", func(s score) float64 { return s.peakAtEnd })
	line("colder than forecast, C", func(s score) float64 { return s.colder })
	line("cooling: bias", func(s score) float64 { return s.coolingBias })
	line("  error in one home", func(s score) float64 { return s.coolingError })
	line("debt shown over energy withheld", func(s score) float64 { return s.debt })
	line("true reduction, kW a home", func(s score) float64 { return s.reduction })
	line("bias of the report, kW a home", func(s score) float64 { return s.bias })
	line("worst report error over guard: provisional", func(s score) float64 { return s.provisional })
	line("  final", func(s score) float64 { return s.final })
	if s.heldOut > 0 {
		line("  by held-out transformers", func(s score) float64 { return s.heldOut })
	}
	line("share of minutes outside the band", func(s score) float64 { return s.outsideBand })

	var loads []otherLoad
	for _, one := range scores {
		loads = append(loads, one.others...)
	}
	fmt.Print("  reserve, mean kW (% of transformers breached):")
	for _, z := range []float64{2, 3} {
		r := tryReserve(loads, func(_, sigma float64) float64 { return z * sigma })
		fmt.Printf("  %v sigma %.1f (%.1f)", z, r.meanKW, r.breachedPct)
	}
	for _, pct := range []float64{3, 10, 20} {
		r := tryReserve(loads, func(limit, _ float64) float64 { return limit * pct / 100 })
		fmt.Printf("  %v%% %.1f (%.1f)", pct, r.meanKW, r.breachedPct)
	}
	fmt.Println()
}
