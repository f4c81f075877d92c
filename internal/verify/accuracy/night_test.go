package main

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
)

// In deep cold most inverters fall behind, and their strips join in only as their houses sag.
func TestAColdNightInRealHomesIsForeseenAtTheCall(t *testing.T) {
	short.Skip(t)
	file, err := scenario.Load("../../../scenarios/real-homes-cold.yaml", scenario.Options{Scale: 0.1})
	if err != nil {
		t.Fatal(err)
	}
	w := world.New(file)
	trial := runTrial(w, &w.Feeders[0], setup{})
	var forecast, truth float64
	for m := trial.end; m < w.End.Minute(); m++ {
		forecast += float64(trial.atCall.Load[trial.atCall.Block(m)])
		for _, site := range trial.truths {
			truth += float64(site.Twins[0][m-w.Start.Minute()])
		}
	}
	if math.Abs(forecast/truth-1) > 0.05 { // with strips from the first hour it is 9% too high
		t.Errorf("the night's load was forecast as %.3f of the truth", forecast/truth)
	}

	// The simulator's air exchanges 3 times its gap to the walls each hour, and they close 0.47 of it.
	var exchange, rate, inverters float32
	for i := range trial.atCall.Transformers {
		for _, h := range trial.atCall.Transformers[i].Heaters {
			if h.Least(trial.start) > 0 {
				exchange, rate, inverters = exchange+h.Walls.Exchange, rate+h.Walls.WallRate, inverters+1
			}
		}
	}
	if exchange, rate = exchange/inverters, rate/inverters; !(exchange > 2.5 && exchange < 3.5 && rate > 0.3 && rate < 0.6) {
		t.Errorf("houses with inverters are taken to exchange %.2f an hour, with walls that close %.2f", exchange, rate)
	}
}
