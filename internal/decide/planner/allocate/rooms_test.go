package allocate

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/resource"
)

// twoHomes returns a section long after a cut. Its homes are alike, but the first has one heater and the second has six.
func twoHomes() (*Section, *Site) {
	x := &Section{Sites: []Site{{Homes: 2}}}
	x.Cuts, x.Feeder.Homes = []constraint.Cut{{Start: 0, End: 60, Due: 420}}, 2
	x.Steps = []constraint.Step{{From: 600, Until: 615, Hours: 0.25}, {From: 615, Until: 630, Hours: 0.25}}
	s := &x.Sites[0]
	for home, rooms := range []float32{1, 6} {
		for range int(rooms) {
			s.Units = append(s.Units, Unit{Home: home, Store: resource.Store{Felt: true, Full: 6 / rooms, Mass: 6 / rooms, Drain: []float32{0, 0}}})
		}
	}
	x.echo = make([]float32, len(x.Steps))
	x.begin(AsPlanned, 0)
	return x, s
}

func TestARoomClaimsNoMoreThanAWholeHomeThatIsAsCold(t *testing.T) {
	_, s := twoHomes()
	if whole, room := s.worth(&s.Units[0], 0.4), s.worth(&s.Units[1], 0.4); whole != room {
		t.Errorf("a home with one heater claims %g, and a room of its like %g", whole, room)
	}
}

func TestTheVerdictCountsHomesAndNotRooms(t *testing.T) {
	x, s := twoHomes()
	cold := &s.Units[0]
	cold.Lack, cold.held, cold.touched = 2, true, true
	if x.judge(1); math.Abs(float64(x.Verdict.Cold-0.5)) > 0.001 || math.Abs(float64(x.Verdict.Debt-1)) > 0.001 {
		t.Errorf("one home of two lacks 2 levels, and the verdict is %+v", x.Verdict)
	}
}
