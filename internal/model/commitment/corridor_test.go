package commitment

import "testing"

func TestACorridorKeepsThePromiseAndLittleMoreThanTheAsk(t *testing.T) {
	for _, homes := range []int{1300, 5200, 600_000} {
		for _, each := range []Watts{400, 1000, 2500} {
			ask := each * Watts(homes)
			least, most := Corridor(ask, ask, homes, homes, false)
			if likeliest := Likeliest(ask, homes, false); least <= ask || likeliest < least || likeliest > most || most > ask*115/100+35*Watts(homes) {
				t.Errorf("%d homes at %d W: from %d to %d W, and %d likeliest", homes, each, least, most, likeliest)
			}
			if part, _ := Corridor(ask/4, ask/4, homes/4, homes, false); max(4*part-least, least-4*part) > 8 {
				t.Errorf("four parts of %d W do not make %d W", part, least)
			}
			if least, most := Corridor(ask, 2*ask, homes, homes, true); least != ask || most != ask {
				t.Errorf("a target of %d W is steered to %d to %d W", ask, least, most)
			}
		}
	}
}
