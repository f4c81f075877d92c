package migrate

import (
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	oldcontrol "northmere.example/rebound/internal/cluster/migrate/old/control"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestAnEarlyReleasesRequestIDIsKnownOnlyToItsRetry(t *testing.T) {
	before := oldcontrol.New(1)
	for _, entry := range oldLog()[1:] {
		var command oldcontrol.Command
		check(t, codec.Decode(entry, &command))
		check(t, errOf(before.Apply(&command)))
	}
	call := schema.Call{RequestID: "call", Start: noon.Add(5 * protocol.Hour).Time(), DurationMin: 60, AskKWPerHome: 1}
	shed := schema.Call{RequestID: "shed", Name: "shed t", DurationMin: 30}
	for id, change := range map[string]oldcontrol.Change{
		"call": &oldcontrol.Call{Call: call}, "shed": &oldcontrol.Call{Call: shed, Shed: "t"}, "longer": &oldcontrol.Revise{Event: 1, ByMin: 10},
		"release": &oldcontrol.FreeHome{Home: "h", Reason: "cold"}, "derate": &oldcontrol.Derate{Transformer: "t", Limit: 40_000},
	} {
		check(t, errOf(before.Apply(&oldcontrol.Command{At: noon, By: "ana", RequestID: id, Change: change})))
	}
	converted, err := oldControl{before}.convert()
	check(t, err)
	s := new(control.State)
	check(t, wire.Decode(wire.Append(nil, converted), s))

	larger := call
	larger.AskKWPerHome = 2
	changes := map[string]control.Change{
		"call": &control.Call{Call: call}, "shed": &control.Call{Call: shed, Shed: "t"}, "longer": &control.Revise{Event: 1, ByMin: 10},
		"release": &control.FreeHome{Home: "h", Reason: "cold"}, "derate": &control.Derate{Transformer: "t", Limit: 40_000},
		"a larger call": &control.Call{Call: larger}, "a cancel": &control.Revise{Event: 1, Cancel: true}, "another event": &control.Revise{Event: 2, ByMin: 10},
		"another home": &control.FreeHome{Home: "g", Reason: "cold"}, "a lower limit": &control.Derate{Transformer: "t", Limit: 30_000}, "a freeze": new(control.SetFreeze),
	}
	for _, id := range []string{"call", "shed", "longer", "release", "derate"} {
		for name, change := range changes {
			_, answered, err := s.Answered(&control.Command{By: "ana", RequestID: id, Chosen: true, Change: change})
			if !answered || (name == id) != (err == nil) {
				t.Errorf("%s under the id %q got %v", name, id, err)
			}
		}
	}
}
