package chance

import (
	"math"
	"testing"
)

func TestNormalNumbersKeyedByEntityHaveTheRightMomentsAndTails(t *testing.T) {
	const count = 1_000_000
	var sum, squares, products, beyondThree, previous float64
	for entity := range count {
		stream := New(1).Named("noise").For(entity)
		x := stream.Normal()
		sum, squares, products, previous = sum+x, squares+x*x, products+x*previous, x
		if math.Abs(x) > 3 {
			beyondThree++
		}
	}
	for name, figure := range map[string][3]float64{
		"mean": {sum, 0, 0.004}, "variance": {squares, 1, 0.006}, "neighbours' correlation": {products, 0, 0.004}, "share beyond 3": {beyondThree, 0.0027, 0.0002},
	} {
		if got := figure[0] / count; math.Abs(got-figure[1]) > figure[2] {
			t.Errorf("the %s is %v, want %v", name, got, figure[1])
		}
	}
}
