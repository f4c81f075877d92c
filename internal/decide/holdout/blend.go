package holdout

import "math"

// A holdout knows one quarter hour less well than the model does, and a whole cut better. The blend takes the model's error
// to be as large as its band says and to last for a while, and finds the likeliest such error given what the holdout drew.

const (
	// lasting is the share of the model's error that lasts, and memory the quarter hours for which it does.
	lasting, memory = 0.9, 8
	// leastModelKW is the least that one standard deviation of the model is taken to be, for each home.
	leastModelKW = 0.02
)

// nights says how often the model is out by some multiple of its band. That is wide enough for its bad nights, so most are well inside it.
var nights = []struct{ times, chance float64 }{{0.5, 0.6}, {1.2, 0.3}, {3, 0.1}}

// belief is the model's error on one kind of night, in each quarter hour and last in their mean.
type belief struct {
	logChance       float64
	means, variance []float64
}

// blend returns the correction of each quarter hour, and of their mean.
func (s *Sums) blend(fits []fit) (quarters []Correction, whole Correction) {
	gaps := make([]float64, len(fits))
	for q, f := range fits {
		gaps[q] = s.gap(f)
	}
	noise := newMatrix(len(fits), func(q, p int) float64 { return s.wariness() * s.covariance(fits[q], fits[p]) })
	all := weigh(func(times float64) belief { return s.believe(gaps, noise, times) })
	return all[:len(fits)], all[len(fits)]
}

// wariness returns by how much to multiply the holdout's variance. A dozen transformers say little of their own scatter,
// and have had the slopes fitted to them.
func (s *Sums) wariness() float64 {
	const slopes = 5
	if s.ByUnit == nil {
		return 1
	}
	return float64(s.Units+slopes) / float64(s.Units-slopes)
}

// shrunk blends one figure of the holdout's with a model that has a standard deviation.
func shrunk(c Correction, model float64) Correction {
	return weigh(func(times float64) belief {
		prior, noise := times*times*model*model, max(c.Error*c.Error, math.SmallestNonzeroFloat32)
		gain := prior / (prior + noise)
		return belief{-(math.Log(prior+noise) + c.By*c.By/(prior+noise)) / 2, []float64{gain * c.By}, []float64{gain * noise}}
	})[0]
}

// weigh averages what would be believed on each kind of night, by how likely each is.
func weigh(believe func(times float64) belief) []Correction {
	var beliefs []belief
	likeliest := math.Inf(-1)
	for _, night := range nights {
		b := believe(night.times)
		b.logChance += math.Log(night.chance)
		beliefs, likeliest = append(beliefs, b), max(likeliest, b.logChance)
	}
	all := make([]Correction, len(beliefs[0].means))
	for i := range all {
		var weights, first, second float64
		for _, b := range beliefs {
			weight := math.Exp(b.logChance - likeliest)
			weights, first, second = weights+weight, first+weight*b.means[i], second+weight*(b.variance[i]+b.means[i]*b.means[i])
		}
		by := first / weights
		all[i] = Correction{By: by, Error: math.Sqrt(max(second/weights-by*by, 0)), Own: 1}
	}
	return all
}

// doubt returns one standard deviation of the model in a quarter hour, for the homes that the holdout speaks for.
func (s *Sums) doubt(q int) float64 {
	return max(s.Quarters[q].modelError(s.spoken(q)), leastModelKW*float64(s.Homes))
}

func (s *Sums) believe(gaps []float64, noise matrix, times float64) (b belief) {
	n := len(gaps)
	size := func(q int) float64 { return times * s.doubt(q) }
	prior := newMatrix(n, func(q, p int) float64 {
		if q == p {
			return size(q) * size(q)
		}
		return size(q) * size(p) * lasting * math.Exp(-float64(q-p)/memory)
	})
	total := factorise(n, func(q, p int) float64 { return prior.at(q, p) + noise.at(q, p) })
	gain := total.solve(func(q int) float64 { return gaps[q] })
	b.logChance = -(total.logDeterminant() + dot(gain, gaps)) / 2
	add := func(weights []float64) {
		shared := make([]float64, n)
		for q := range shared {
			for p, weight := range weights {
				shared[q] += weight * prior.at(q, p)
			}
		}
		explained := dot(shared, total.solve(func(q int) float64 { return shared[q] }))
		b.means, b.variance = append(b.means, dot(shared, gain)), append(b.variance, max(dot(shared, weights)-explained, 0))
	}
	weights := make([]float64, n)
	var minutes float64
	for q := range weights {
		weights[q] = 1
		add(weights)
		weights[q], minutes = 0, minutes+s.Quarters[q].Minutes
	}
	for q := range weights {
		weights[q] = s.Quarters[q].Minutes / minutes
	}
	add(weights)
	return b
}

func dot(a, b []float64) (sum float64) {
	for i := range a {
		sum += a[i] * b[i]
	}
	return sum
}
