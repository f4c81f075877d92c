package scenario

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"northmere.example/rebound/internal/verify/sim/chance"
)

// Number is a constant, or a distribution from which each home or device draws its own.
// The zero value is a number that the file did not give, and draws zero.
type Number struct {
	given     bool
	low, high float64 // of a uniform distribution; they also bound a lognormal one
	median    float64
	sigma     float64
}

// Constant returns the Number that always draws x.
func Constant(x float64) Number { return Number{given: true, low: x, high: x} }

// Given reports whether the file gave n.
func (n Number) Given() bool { return n.given }

// Or returns n if the file gave it, and otherwise the constant x.
func (n Number) Or(x float64) Number { return cmp.Or(n, Constant(x)) }

// Times returns the Number whose draws are n's multiplied by a factor above zero.
func (n Number) Times(factor float64) Number {
	n.low, n.high, n.median = n.low*factor, n.high*factor, n.median*factor
	return n
}

// Draw returns one value. It advances s equally for every kind of number, so
// that changing one key of a scenario leaves the other draws as they were.
func (n Number) Draw(s *chance.Stream) float64 {
	if n.median > 0 {
		return min(max(n.median*math.Exp(n.sigma*s.Normal()), n.low), n.high)
	}
	return n.low + (n.high-n.low)*s.Float()
}

// Mean returns the mean of the draws.
func (n Number) Mean() float64 {
	if n.median > 0 {
		return n.median * math.Exp(n.sigma*n.sigma/2)
	}
	return (n.low + n.high) / 2
}

// DrawUnderWay returns the length of a spell that is found under way at a
// given moment. Long spells are likelier to be found than short ones.
func (n Number) DrawUnderWay(s *chance.Stream) float64 {
	if n.median > 0 {
		n.median *= math.Exp(n.sigma * n.sigma)
		return n.Draw(s)
	}
	return math.Sqrt(n.low*n.low + (n.high*n.high-n.low*n.low)*s.Float())
}

func (n *Number) decode(v value) error {
	switch v.Kind {
	case yaml.MappingNode:
		return n.decodeDistribution(v)
	case yaml.SequenceNode:
		return n.decodeUniform(v)
	}
	x, err := v.number()
	*n = Constant(x)
	return err
}

func (n *Number) decodeUniform(v value) error {
	var ends []float64
	if err := v.into(&ends); err != nil {
		return err
	}
	if len(ends) != 2 || ends[0] > ends[1] {
		return v.errorf("expected [least, greatest]")
	}
	*n = Number{given: true, low: ends[0], high: ends[1]}
	return nil
}

func (n *Number) decodeDistribution(v value) error {
	entries, err := v.entriesAmong([]string{"lognormal_median", "sigma", "uniform"}, nil)
	if err != nil {
		return err
	}
	parts := map[string]value{}
	for _, e := range entries {
		parts[e.key.Value] = e.value
	}
	median, sigma := parts["lognormal_median"], parts["sigma"]
	if uniform, ok := parts["uniform"]; ok && len(parts) == 1 {
		return n.decodeUniform(uniform)
	}
	if median.Node == nil || sigma.Node == nil || len(parts) != 2 {
		return v.errorf("expected a number, {uniform: [a, b]} or {lognormal_median: m, sigma: s}")
	}
	*n = Number{given: true, low: v.least, high: v.greatest}
	if n.median, err = median.within(max(v.least, 0), v.greatest).number(); err != nil {
		return err
	}
	n.sigma, err = sigma.within(0, 5).number()
	if n.median == 0 {
		*n = Constant(0)
	}
	return err
}

// Point is one row of a Table.
type Point struct{ X, Y float64 }

// Table is a function given by points in rising order of X. It has at least one.
type Table []Point

// At interpolates linearly, and holds level beyond the first and last points.
func (t Table) At(x float64) float64 {
	i := sort.Search(len(t), func(i int) bool { return t[i].X > x })
	if i == 0 || i == len(t) {
		return t[max(i-1, 0)].Y
	}
	a, b := t[i-1], t[i]
	return a.Y + (b.Y-a.Y)*(x-a.X)/(b.X-a.X)
}

func (t Table) sort() {
	slices.SortStableFunc(t, func(a, b Point) int { return cmp.Compare(a.X, b.X) })
}

func (t *Table) decode(v value) error {
	return t.decodeRows(v, "a number", func(key string) (float64, bool) {
		x, err := strconv.ParseFloat(key, 64)
		return x, err == nil && math.Abs(x) < 1e9
	})
}

// decodeRows reads a mapping whose keys stand for numbers, or one number for a level table.
func (t *Table) decodeRows(v value, keyForm string, parseKey func(string) (float64, bool)) error {
	if v.Kind == yaml.ScalarNode {
		y, err := v.number()
		*t = Table{{0, y}}
		return err
	}
	entries, err := v.entries()
	if err != nil {
		return err
	}
	if len(entries) == 0 {
		return v.errorf("the table is empty")
	}
	*t = nil
	for _, e := range entries {
		x, ok := parseKey(e.key.Value)
		if !ok {
			return &Error{e.key.Line, v.path, "unknown key " + strconv.Quote(e.key.Value) + "; expected " + keyForm}
		}
		y, err := e.number()
		if err != nil {
			return err
		}
		*t = append(*t, Point{x, y})
	}
	t.sort()
	return nil
}

// Quantiles is a distribution given by percentiles: X is a probability and Y the value.
type Quantiles struct{ Table }

func (q *Quantiles) decode(v value) error {
	err := q.decodeRows(v, "a percentile such as p50, or max", func(key string) (float64, bool) {
		if key == "max" {
			return 1, true
		}
		digits, ok := strings.CutPrefix(key, "p")
		pct, err := strconv.ParseFloat(digits, 64)
		return pct / 100, ok && err == nil && pct >= 0 && pct <= 100
	})
	if err != nil {
		return err
	}
	if !slices.IsSortedFunc(q.Table, func(a, b Point) int { return cmp.Compare(a.Y, b.Y) }) {
		return v.errorf("a higher percentile cannot have a lower value")
	}
	if q.Table[0].X > 0 {
		q.Table = slices.Insert(q.Table, 0, Point{})
	}
	return nil
}

// Mix gives the percentage of homes of each type.
type Mix map[string]float64

// Types returns the types that have a share, in alphabetical order.
func (m Mix) Types() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(name string) bool { return m[name] == 0 })
}

// Total returns the sum of the shares.
func (m Mix) Total() float64 {
	var total float64
	for _, name := range m.Types() {
		total += m[name]
	}
	return total
}

// whole allows for shares that were rounded, such as three of 33.3.
func (m Mix) whole() bool { return math.Abs(m.Total()-100) <= 1 }

// decode takes shares that add up to 100 as the whole mix, and any others as changes to the default one.
func (m *Mix) decode(v value) error {
	var shares map[string]float64
	if err := v.within(0, 100).into(&shares); err != nil {
		return err
	}
	if *m == nil || Mix(shares).whole() {
		*m = Mix{}
	}
	maps.Copy(*m, shares)
	return nil
}
