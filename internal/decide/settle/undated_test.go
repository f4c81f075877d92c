package settle

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
)

func TestAnUndatedReleaseIsMarkedAndKeepsWhatWasBooked(t *testing.T) {
	episodes := []grid.Episode{{Kind: grid.Released, From: 110, By: 110, Until: 300, Presumed: true}}
	for _, gave := range []bool{false, true} {
		r := row{gave: gave}
		if r.judge(&Event{Start: 100, End: 160}, episodes, Role{Armed: true, Overrode: true}); !r.overrode || r.freed || r.gave != gave {
			t.Errorf("a row that gave (%t) became %+v", gave, r)
		}
	}
}
