package main

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

// cuts adds up whole cuts, in kW a home. near counts those that are reported within 10% or 0.07.
type cuts struct {
	tally
	near         int
	said, actual float64
}

func (c cuts) plus(other cuts) cuts {
	c.add(other.tally)
	c.near, c.said, c.actual = c.near+other.near, c.said+other.said, c.actual+other.actual
	return c
}

// sweep measures drawn scenarios, and sums them by each of their traits.
func sweep(first, count int64, folder string) (err error) {
	if folder == "" {
		if folder, err = os.MkdirTemp("", "band"); err != nil {
			return err
		}
		defer os.RemoveAll(folder)
	}
	names, runs, failures := make([]string, count), make([]cuts, count), make([]error, count)
	var wait sync.WaitGroup
	cores := make(chan struct{}, runtime.GOMAXPROCS(0))
	for i := range count {
		cores <- struct{}{}
		wait.Go(func() {
			names[i], runs[i], failures[i] = measureDrawn(folder, first+i)
			<-cores
		})
	}
	wait.Wait()
	sums := map[string]cuts{}
	for i, run := range runs {
		fmt.Printf("%4s %-52s said %.2f, true %.2f, band %.2f, %+.2f\n", [...]string{"OUT", ""}[run.near], names[i], run.said, run.actual, run.bands/float64(run.quarters), run.misses)
		for _, trait := range append(strings.Split(names[i], "_")[1:], "all") {
			sums[trait] = sums[trait].plus(run)
		}
	}
	for _, trait := range slices.Sorted(maps.Keys(sums)) {
		sum := sums[trait]
		fmt.Printf("%-10s whole cut %d/%d, %+.1f%%, %v\n", trait, sum.near, sum.runs, 100*(sum.said/sum.actual-1), &sum.tally)
	}
	return errors.Join(failures...)
}

func measureDrawn(folder string, seed int64) (name string, c cuts, err error) {
	path, err := draw(folder, seed)
	if err != nil {
		return "", c, err
	}
	t, result, err := measure(path, scenario.Options{Seed: &seed, Scale: 1})
	if err != nil {
		return "", c, err
	}
	c.tally = t
	for _, e := range result.Events {
		if e.Mean != nil && e.Reported != nil {
			c.said, c.actual = *e.Reported, *e.Mean
		}
	}
	if c.actual > 0 && math.Abs(c.said-c.actual) <= max(0.1*c.actual, 0.07) {
		c.near = 1
	}
	return strings.TrimSuffix(filepath.Base(path), ".yaml"), c, nil
}
