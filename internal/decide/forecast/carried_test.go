package forecast

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// moveTo puts every device on a transformer.
func (s *suburb) moveTo(transformer string) {
	s.SetTransformer(grid.Transformer{ID: transformer, Feeder: "F", WeatherZone: "z", Limit: 80_000})
	for slot := range s.devices {
		d := &s.devices[slot]
		s.SetDevice(grid.Slot(slot), transformer, grid.Device{ID: d.id, Home: d.home, Kind: d.nameplate.Kind, Rated: protocol.Watts(d.nameplate.Rated), Capacity: d.capacity})
	}
}

func on(transformer string, h *grid.History) *grid.History {
	h.Transformer = transformer
	return h
}

func TestAPartialCorrectionReachesAHomeThatHasMoved(t *testing.T) {
	const devices = suburbHomes + suburbBatteries
	// Each begins with the devices on U, and ends with them on T.
	for name, move := range map[string]func(*testing.T, *suburb){
		"within a shard": func(_ *testing.T, s *suburb) { s.moveTo("T") },
		"before a failover": func(t *testing.T, s *suburb) {
			s.moveTo("T")
			s.handOver(t)
		},
		"since the last save": func(t *testing.T, s *suburb) {
			saved := s.Save("F")
			s.Models = New()
			s.enrol(s.Models)
			s.describe()
			s.SetTransformer(grid.Transformer{ID: "U", Feeder: "F", WeatherZone: "z", Limit: 80_000})
			if err := s.Restore(saved); err != nil {
				t.Fatal(err)
			}
		},
		"to another shard": func(t *testing.T, s *suburb) {
			old := s.Models
			s.Models = New()
			s.enrol(s.Models)
			s.describe()
			for slot := range grid.Slot(devices) {
				if err := s.RestoreDevice(slot, old.SaveDevice(slot)); err != nil {
					t.Fatal(err)
				}
			}
		},
	} {
		for _, wrong := range [][2]int{{0, 12}, {30, 66}, {100, 154}, {0, 100}} {
			t.Run(fmt.Sprint(name, ", hours ", wrong), func(t *testing.T) {
				s, once := newSuburb(3), newSuburb(3)
				right := s.week()
				once.week()
				s.moveTo("U")
				s.learn(on("U", part(right, 0, devices, 0, weekHours, 0, 100)))
				s.learn(on("U", part(right, 0, devices, wrong[0], wrong[1], 5, 60)))
				move(t, s)
				middle := (wrong[0] + wrong[1]) / 2
				s.learn(part(right, 0, devices, wrong[0], middle, 0, 100))
				s.learn(part(right, 0, devices, middle, wrong[1], 0, 100))
				once.learn(right)
				s.knowsAs(t, "corrected", once, 0.01)
			})
		}
	}
}

func TestAHomeThatMovesBackKeepsTheCorrectionsMadeMeanwhile(t *testing.T) {
	const devices = suburbHomes + suburbBatteries
	s, once := newSuburb(3), newSuburb(3)
	right := s.week()
	once.week()
	s.learn(part(right, 0, devices, 0, weekHours, 0, 60))
	s.moveTo("U")
	s.learn(on("U", part(right, 0, devices, 0, 110, 0, 100)))
	s.moveTo("T")
	s.learn(part(right, 0, devices, 110, weekHours, 0, 100))
	once.learn(right)
	s.knowsAs(t, "corrected", once, 0.01)
}

func TestCarriedHoursEndWithThoseThatAreKept(t *testing.T) {
	s := newSuburb(0)
	s.learn(s.week())
	s.moveTo("U")
	u := s.transformers["U"]
	u.kept.reach(dawn + keptHours*60)
	if u.forgetImported(); s.devices[0].carried != nil {
		t.Error("they are still carried")
	}
}
