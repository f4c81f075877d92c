package main

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
)

func TestReportsAndPeaksAreCloseToTheTruth(t *testing.T) {
	short.Skip(t)
	for _, name := range []string{"warm-forecast", "electric"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file, err := scenario.Load("cases/"+name+".yaml", scenario.Options{Until: "d1 21:00"})
			if err != nil {
				t.Fatal(err)
			}
			w := world.New(file)
			s := runTrial(w, &w.Feeders[0], setup{cutPct: 100}).score()
			if s.provisional > 1 || s.final > 1 {
				t.Errorf("the report's worst error is %.2f of what is allowed, and %.2f once final", s.provisional, s.final)
			}
			if math.Abs(s.peakAtCall) > 1.5 || math.Abs(s.peakAtEnd) > 1.5 {
				t.Errorf("the peak is out by %.1f%% at the call, and %.1f%% at the end", s.peakAtCall, s.peakAtEnd)
			}
		})
	}
}
