package host

import (
	"fmt"
	"testing"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestSeriesThatShareACopyAreJudgedApart(t *testing.T) {
	history := func(start protocol.Minute, devices ...int) *owner.Request {
		h := grid.History{Transformer: "t", Start: start, Interval: 15}
		for _, n := range devices {
			h.Devices = append(h.Devices, grid.DeviceHistory{Device: fmt.Sprint("d", n), Power: []protocol.Watts{1, 1}})
		}
		return &owner.Request{History: []grid.History{h}}
	}
	var owners, servers takenReadings
	give := func(request *owner.Request, age time.Duration) {
		_, notes := owners.sift(request, sending{RequestID: "later", Age: age}, time.Hour)
		servers.hear(&takenNotes{Notes: notes}, time.Hour)
	}
	give(history(600, 0, 1, 2), time.Millisecond)
	if shelved := servers.shelves[shelf{"t", devicePower}]; len(shelved) != 1 {
		t.Errorf("three series that are alike have %d copies", len(shelved))
	}
	give(history(630, 1), 0) // the same request goes on, for one of them
	var next takenReadings
	next.hear(servers.tell(time.Hour), time.Hour)
	for _, taken := range []*takenReadings{&owners, &servers, &next} {
		for device, want := range []int{2, 4, 2, 0} {
			got := 0
			for _, start := range []protocol.Minute{600, 630} {
				late, _ := taken.sift(history(start, device), sending{RequestID: "earlier", Age: time.Minute}, time.Hour)
				for _, unused := range late {
					got += unused.Readings
				}
			}
			if got != want {
				t.Errorf("device %d had %d readings left out, want %d", device, got, want)
			}
		}
	}
}
