package chance

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestTheChanceOfASumIsThatOfTryingEverySign(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		numbers, sum := make([]int, random.IntN(9)), 0
		for i := range numbers {
			numbers[i] = random.IntN(13) - 6
			sum += numbers[i]
		}
		as := 0
		for signs := range 1 << len(numbers) {
			other := 0
			for i, number := range numbers {
				other += number * (1 - 2*(signs>>i&1))
			}
			if other >= max(sum, -sum) {
				as++
			}
		}
		if got, want := OfSum(numbers), float64(as)/float64(int(1)<<len(numbers)); math.Abs(got-want) > 1e-12 {
			t.Errorf("%v: got %g, want %g", numbers, got, want)
		}
	}
}
