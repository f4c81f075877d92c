package grid

import (
	"cmp"
	"slices"

	"northmere.example/rebound/protocol"
)

// HouseDays is how far back billing meters' readings are taken.
const HouseDays = 14

// HouseReadings is a run of one billing meter's mean loads, in equal intervals from Start. Any may be Missing.
type HouseReadings struct {
	// Meter equals Home if it stands for all that an enrolled home draws.
	Meter string `wire:"1"`
	// Home may be empty, or unknown to the fleet. If it is enrolled, the fleet's map overrules Transformer.
	Home        string `wire:"2"`
	Transformer string `wire:"-"`
	// Exported marks a channel that counts what the home gave back.
	Exported bool             `wire:"3"`
	Start    protocol.Minute  `wire:"4"`
	Interval protocol.Minute  `wire:"5"`
	Load     []protocol.Watts `wire:"6"`
	// Net marks a channel that is known to have had exports taken off.
	Net bool `wire:"1360,since6"`
}

// End returns when the last interval ends.
func (h *HouseReadings) End() protocol.Minute {
	return h.Start + h.Interval*protocol.Minute(len(h.Load))
}

// Count counts the loads that are not Missing.
func (h *HouseReadings) Count() (n int) {
	for _, load := range h.Load {
		if load != Missing {
			n++
		}
	}
	return n
}

// PreferNet drops what a meter exported, or else what it was delivered, wherever it has a net reading, which has counted both.
func PreferNet(all []HouseReadings, exported bool) []HouseReadings {
	nets := map[string][]*HouseReadings{} // in order of time
	for i := range all {
		if r := &all[i]; r.Net {
			nets[r.Meter] = append(nets[r.Meter], r)
		}
	}
	for _, r := range all {
		runs := nets[r.Meter]
		for i := 0; i < len(r.Load) && !r.Net && r.Exported == exported && runs != nil; i++ {
			at := r.Start + r.Interval*protocol.Minute(i)
			n, _ := slices.BinarySearchFunc(runs, at+1, func(run *HouseReadings, m protocol.Minute) int { return cmp.Compare(run.End(), m) })
			if n < len(runs) && runs[n].Start <= at && runs[n].Load[(at-runs[n].Start)/runs[n].Interval] != Missing {
				r.Load[i] = Missing
			}
		}
	}
	return slices.DeleteFunc(all, func(r HouseReadings) bool { return r.Count() == 0 })
}

// Street is all that one request has of the billing meters behind a transformer.
type Street struct {
	Transformer string          `wire:"1"`
	Meters      []HouseReadings `wire:"2"`
	// Overtaken says that a request which was sent later has been taken already, so that this one may add but not correct.
	Overtaken bool `wire:"3"`
	// Left marks the meters, or homes, that have turned out to be behind another transformer.
	Left []uint32 `wire:"1360,since6"`
}

// Streets sorts readings by their transformers, in the order in which those first come.
func Streets(readings []HouseReadings) (streets []Street) {
	places := map[string]int{}
	for _, r := range readings {
		i, seen := places[r.Transformer]
		if !seen {
			i, places[r.Transformer], streets = len(streets), len(streets), append(streets, Street{Transformer: r.Transformer})
		}
		streets[i].Meters = append(streets[i].Meters, r)
	}
	return streets
}
