package chance

// OfSum returns the exact chance that the numbers, each given a random sign, add up to at least the size of their sum.
// Where each is 1, 0 or -1, that is McNemar's exact test.
func OfSum(numbers []int) float64 {
	chances := []float64{1} // by the total of those that get a plus
	sum := 0
	for _, number := range numbers {
		size := max(number, -number)
		next := make([]float64, len(chances)+size)
		for total, chance := range chances {
			next[total] += chance / 2
			next[total+size] += chance / 2
		}
		chances, sum = next, sum+number
	}
	all, tail := len(chances)-1, 0.0
	for _, chance := range chances[(all+max(sum, -sum))/2:] {
		tail += chance
	}
	return tail
}
