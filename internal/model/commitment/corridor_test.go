package commitment

import "testing"

func TestACorridorKeepsThePromiseAndLittleMoreThanTheAsk(t *testing.T) {
	for _, homes := range []int{1300, 5200, 600_000} {
		for _, each := range []Watts{400, 1000, 2500} {
			ask, doubt := each*Watts(homes), Doubt(0, homes)
			least, most := Corridor(ask, ask, homes, doubt, false)
			if likeliest := Likeliest(ask, homes, false); least <= ask || likeliest < least || likeliest > most || most > ask*115/100+35*Watts(homes) {
				t.Errorf("%d homes at %d W: from %d to %d W, and %d likeliest", homes, each, least, most, likeliest)
			}
			if part, _ := Corridor(ask/4, ask/4, homes/4, doubt, false); max(4*part-least, least-4*part) > 8 {
				t.Errorf("four parts of %d W do not make %d W", part, least)
			}
			if least, most := Corridor(ask, 2*ask, homes, doubt, true); least != most || least < ask || least > ask+35*Watts(homes) || homes > 5000 && each > 500 && least != ask {
				t.Errorf("a target of %d W is steered to %d to %d W", ask, least, most)
			}
		}
	}
}

func TestTheLeastGrowsWithTheReportsBand(t *testing.T) {
	const homes, promised = 1000, 500_000
	var before Watts
	for doubt := 10.0; doubt <= 100; doubt += 10 {
		least, most := Corridor(promised, promised, homes, doubt, false)
		if least <= before || most < least || least-Watts(2*doubt*homes) < promised*9/10 {
			t.Errorf("with a doubt of %g W a home, %d W are steered to from %d to %d", doubt, promised, least, most)
		}
		before = least
	}
	if least, _ := Corridor(promised, promised, homes, 1000, false); least > promised*4/3 {
		t.Errorf("a report that says nothing has %d W steered to %d", promised, least)
	}
}

func TestASmallTargetIsPassedAsFarAsItsReportIsInDoubt(t *testing.T) {
	const homes, target = 1000, 300_000
	for doubt, want := range map[float64]Watts{10: target, 25: 320_000, 100: 335_000} {
		if least, most := Corridor(target, target, homes, doubt, true); least != want || most != want {
			t.Errorf("with a doubt of %g W a home it is steered to from %d to %d W, and not %d", doubt, least, most, want)
		}
	}
}
