package judge

import (
	"cmp"
	"maps"
	"slices"
)

// district is a part of the grid that no request divides: a transformer that one has named, or the rest of a feeder.
type district struct{ feeder, transformer string }

func (d district) compare(e district) int {
	return cmp.Or(cmp.Compare(d.feeder, e.feeder), cmp.Compare(d.transformer, e.transformer))
}

// scope is a sorted set of districts. Sums of floats depend on their order.
type scope []district

func (s scope) has(d district) bool {
	_, found := slices.BinarySearchFunc(s, d, district.compare)
	return found
}

func (s scope) meets(other scope) bool { return slices.ContainsFunc(s, other.has) }

func (s scope) on(feeder string) scope {
	return slices.DeleteFunc(slices.Clone(s), func(d district) bool { return d.feeder != feeder })
}

func (s scope) feeders() (names []string) {
	for _, d := range s {
		names = append(names, d.feeder)
	}
	return slices.Compact(names)
}

// divideGrid sums the truth by district.
func (c *conclusion) divideGrid() {
	c.named, c.districts = map[string]bool{}, map[district]*area{}
	for _, x := range c.run.Exchanges {
		for _, transformer := range x.Transformers {
			c.named[transformer] = true
		}
	}
	for _, truth := range c.tally.Truths {
		d := c.districtOf(truth)
		if c.districts[d] == nil {
			c.districts[d] = newArea(c.index(c.run.End))
		}
		c.districts[d].addTruth(truth)
		c.result.Homes += truth.Homes
	}
	c.grid = slices.SortedFunc(maps.Keys(c.districts), district.compare)
}

func (c *conclusion) districtOf(t *Truth) district {
	if c.named[t.Transformer] {
		return district{t.Feeder, t.Transformer}
	}
	return district{feeder: t.Feeder}
}

func (c *conclusion) scopeOf(x *Exchange) scope {
	return slices.DeleteFunc(slices.Clone(c.grid), func(d district) bool {
		return !slices.Contains(x.Feeders, d.feeder) && !slices.Contains(x.Transformers, d.transformer)
	})
}

func (c *conclusion) area(s scope) *area {
	sum := newArea(c.index(c.run.End))
	for _, d := range s {
		sum.addArea(c.districts[d])
	}
	return sum
}
