package risk

import "testing"

func TestTheDevicesOfOneHubDieTogether(t *testing.T) {
	var e Exposure
	for home, draws := range [][]float32{{1, 2}, {1, 1, 2}} {
		for _, draw := range draws {
			e.AddSilentHub(home, draw)
		}
	}
	if e.Adrift() != 5 {
		t.Errorf("%v kW are kept for silent homes of 3 and 4", e.Adrift())
	}
}

func TestASilentHubTakesItsWholeDrawFromTheRoomButNotFromUsualHeat(t *testing.T) {
	var calm, e Exposure
	e.AddSilentHub(0, 3)
	for normal, want := range map[float32]float32{10: 3, 39: 0} {
		l := Load{Limit: 50, Other: 10, Error: 1, Normal: normal}
		before, _ := calm.Room(l, 0)
		if after, _ := e.Room(l, 0); max(before-after-want, want-before+after) > 0.001 {
			t.Errorf("where homes need %v kW, the room falls from %v to %v", normal, before, after)
		}
	}
}
