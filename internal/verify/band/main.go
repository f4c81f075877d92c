// Command band runs scenarios on several seeds, and measures the reduction report against the simulator's truth:
// how often the truth lies inside the error band, and how many runs pass the guards on reports and on delivery.
//
//	go run ./internal/verify/band -seeds 10 -scale 0.3 scenarios/real-homes.yaml
//	go run ./internal/verify/band -random -seeds 60
//
// The truth is the whole fleet's, so homes outside an event's scope add noise that its band does not allow for.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math"
	"path/filepath"
	"slices"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/virtual"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const quarter = 15

// tally counts runs and their cuts' quarter hours. Power is in kW a home.
type tally struct {
	runs, reported, delivered int
	quarters, inside          int
	errors, squares, bands    float64
	// misses has the error of each quarter hour, in one run.
	misses []float64
}

func (t *tally) add(other tally) {
	t.runs, t.reported, t.delivered = t.runs+other.runs, t.reported+other.reported, t.delivered+other.delivered
	t.quarters, t.inside = t.quarters+other.quarters, t.inside+other.inside
	t.errors, t.squares, t.bands = t.errors+other.errors, t.squares+other.squares, t.bands+other.bands
}

func (t *tally) String() string {
	n := float64(max(t.quarters, 1))
	return fmt.Sprintf("reported %d/%d, delivered %d/%d, inside %d/%d (%.1f%%), bias %+.3f, rms %.3f, band %.3f",
		t.reported, t.runs, t.delivered, t.runs, t.inside, t.quarters, 100*float64(t.inside)/n, t.errors/n, math.Sqrt(t.squares/n), t.bands/n)
}

func main() {
	var options scenario.Options
	flag.Float64Var(&options.Scale, "scale", 1, "multiplies the fleet")
	flag.StringVar(&options.Until, "until", "", "stop at this simulated time, such as 'd1 21:00'")
	seeds := flag.Int64("seeds", 1, "run this many seeds")
	first := flag.Int64("first-seed", 1, "starting from this one")
	random := flag.Bool("random", false, "draw a scenario of 1,000 homes for each seed, in place of files")
	keep := flag.String("keep", "", "keep the drawn scenarios in this folder")
	flag.Parse()
	if *random {
		if err := sweep(*first, *seeds, *keep); err != nil {
			log.Fatal(err)
		}
	}
	var all tally
	for _, path := range flag.Args() {
		var sum tally
		for seed := *first; seed < *first+*seeds; seed++ {
			options.Seed = &seed
			one, result, err := measure(path, options)
			if err != nil {
				log.Fatal(err)
			}
			fmt.Printf("  seed %d: %v", seed, &one)
			for _, e := range result.Events {
				if e.ReportError != nil && e.DeliveredPct != nil {
					fmt.Printf("; %s admitted %.2f, delivered %.0f%%, worst error %.3f", e.Event, e.Admitted, *e.DeliveredPct, *e.ReportError)
				}
			}
			fmt.Printf("; %+.2f\n", one.misses)
			sum.add(one)
		}
		fmt.Printf("%s: %v\n", filepath.Base(path), &sum)
		all.add(sum)
	}
	if flag.NArg() > 1 {
		fmt.Printf("all: %v\n", &all)
	}
}

func measure(path string, options scenario.Options) (tally, *judge.Result, error) {
	file, err := scenario.Load(path, options)
	if err != nil {
		return tally{}, nil, err
	}
	var reports []schema.Reduction
	keep := func(r schema.Reduction) { reports = append(reports, r) }
	run, result, err := virtual.Run(context.Background(), world.New(file), virtual.Options{Strategy: judge.StrategyLedger, Reported: keep})
	if err != nil {
		return tally{}, nil, err
	}
	t := cover(byMinute(reports, run.Start, len(result.Charts.Load)), &result.Charts, result.Homes)
	if t.runs = 1; !slices.Contains(result.GuardsFailed, "reported") {
		t.reported = 1
	}
	if !slices.Contains(result.GuardsFailed, "delivered") {
		t.delivered = 1
	}
	return t, result, nil
}

// said is what the reports of the events that are cutting give for one minute, in kW.
type said struct{ reduction, band float64 }

func byMinute(reports []schema.Reduction, start protocol.Minute, minutes int) []said {
	kW := make([]said, minutes)
	for _, r := range reports {
		for _, p := range r.Points {
			if i := int(protocol.InstantOf(p.At).Minute() - start); p.At.Before(r.End) && i >= 0 && i < minutes {
				kW[i] = said{kW[i].reduction + p.ReductionKW, kW[i].band + p.ErrorKW}
			}
		}
	}
	return kW
}

// cover takes the whole quarter hours of each stretch of cutting.
func cover(reported []said, c *judge.Charts, homes int) (t tally) {
	var minutes int
	var miss, band float64
	for i, kW := range reported {
		minutes, miss, band = minutes+1, miss+(kW.reduction/float64(homes)-c.Twin[i]+c.Load[i])/quarter, band+kW.band/float64(homes)/quarter
		if kW.band > 0 && minutes == quarter {
			t.add(tally{quarters: 1, errors: miss, squares: miss * miss, bands: band})
			if t.misses = append(t.misses, miss); math.Abs(miss) <= band {
				t.inside++
			}
		}
		if kW.band == 0 || minutes == quarter {
			minutes, miss, band = 0, 0, 0
		}
	}
	return t
}
