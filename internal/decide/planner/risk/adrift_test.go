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
