// Meterreplay runs the intake's meter checks over the readings of simulated nights, as they were and with faults.
// The checks can so be changed without simulating again.
//
//	git apply experiments/meterreplay/dump.patch
//	READINGS=night.jsonl go run ./cmd/rebound sim run scenarios/northmere.yaml --out out --scale 0.034
//	git apply -R experiments/meterreplay/dump.patch
//	go run -C experiments ./meterreplay night.jsonl
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
)

type line struct {
	ID      string
	Now     protocol.Minute
	Reading intake.Reading
}

// swapped stands for another transformer's readings, among the scales.
const swapped = 0

func main() {
	for _, path := range os.Args[1:] {
		meters, err := read(path)
		if err != nil {
			log.Fatal(err)
		}
		suspect := 0
		for _, lines := range meters {
			if doubted(lines, nil, len(lines), 1) {
				suspect++
			}
		}
		fmt.Printf("%s: %d of %d sound meters were ever suspect. Named within an hour:\n", path, suspect, len(meters))
		random := rand.New(rand.NewPCG(1, 2))
		for _, scale := range []float32{-1, 0.25, 0.6, 0.8, 1.2, 1.5, 2, 3, swapped} {
			named := 0
			for i, lines := range meters {
				onset := 30 + random.IntN(min(len(lines)-100, 500))
				if doubted(lines[:onset+60], meters[(i+7)%len(meters)], onset, scale) {
					named++
				}
			}
			fmt.Printf("  times %5.2f: %3d%%\n", scale, 100*named/len(meters))
		}
	}
}

// doubted replays one meter, which goes wrong at onset.
func doubted(lines, other []line, onset int, scale float32) bool {
	var meter intake.Meter
	for i, l := range lines {
		if i >= onset {
			l.Reading.Spread = lines[onset].Reading.Spread
			if l.Reading.Load *= scale; scale == swapped {
				l.Reading.Load = other[i].Reading.Load
			}
		}
		if meter.Check(l.Now, &l.Reading); meter.Trust != intake.Trusted {
			return true
		}
	}
	return false
}

func read(path string) (meters [][]line, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	byID := map[string][]line{}
	for decoder := json.NewDecoder(file); decoder.More(); {
		var l line
		if err := decoder.Decode(&l); err != nil {
			return nil, err
		}
		byID[l.ID] = append(byID[l.ID], l)
	}
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		meters = append(meters, byID[id])
	}
	return meters, nil
}
