package thermal

// What houses share. The first three are the means of what each has of its own.
const (
	commonLeak     = iota // Warming times Loss, which does not depend on the size or kind of the heater
	commonExchange        // as in Build
	commonFaster          // as in Build
	commonLag             // hours by which sensors trail the air
	commonBend            // as in Body
	commons
	owns = commonLag
)

// What is supposed of each before any house has been heard, how far that may be out, and what is possible.
var (
	commonGuess  = [commons]float32{commonLeak: 0.03}
	commonSpread = [commons]float32{0.1, 3, 0.5, 1.0 / 60, 0.03}
	commonLeast  = [commons]float32{0.002, -0.05, -1.5, -1.0 / 120, -UsualBend}
	commonMost   = [commons]float32{2, 12, 1.5, 1.0 / 6, 0.5}
)

func bound(values []float32) {
	for i := range values {
		values[i] = min(max(values[i], commonLeast[i]), commonMost[i])
	}
}

// Crowd is what the tracked houses of one weather zone have in common. The zero value knows nothing.
//
// A thousand houses that each leaned on the same guess would be wrong together, however well each was followed.
// So the guess is fitted too, to what all of them have shown beyond their own differences: a regression with random effects.
type Crowd struct {
	Values [commons]float32 `wire:"1"`
	// Warmth is the degrees by which sun and wind have made it feel warmer, since the houses were first followed.
	Warmth float32 `wire:"2"`
	// Known says that enough houses have shown how they warm for Values to stand for the rest.
	Known bool `wire:"3"`
	// Glimpsed says that a few have, which is better than a guess.
	Glimpsed bool `wire:"4"`

	round round   `wire:"-"`
	felt  feeling `wire:"-"`
	// masked is what the walls have done together while the weather changed, which therefore says nothing of their rate.
	masked [wallKinds]float32 `wire:"-"`
	// lately is the degrees by which the houses have missed in the last few minutes, and changing the minutes for which that is still the weather.
	lately, changing float32 `wire:"-"`
	witnesses        float32 `wire:"-"`
}

// feeling sums the houses' misses in the present minute.
type feeling struct {
	miss, perDegree, weight, houses, stirs float32
	walls                                  [wallKinds]float32
}

// equations are the normal equations for a change to the common values.
type equations struct {
	products [commons * commons]float64
	misses   [commons]float64
}

// round sums the houses that have been fitted since the last Settle.
type round struct {
	equations
	// shown counts each by how far its own steps outweigh the guess.
	houses, shown float32
}

// fewHouses are too few for their own errors to cancel, and fewestHouses to go by at all.
const fewHouses, fewestHouses = 30, 2

// feel takes the degrees by which a house has warmed beyond its model, and those that a degree of weather would explain.
func (c *Crowd) feel(miss, perDegree, grain float32, walls [wallKinds]float32) {
	const mostDegrees = 60
	most, weight := mostDegrees*perDegree+2*grain, 1/(1+grain*grain/(fineGrain*fineGrain))
	f := &c.felt
	for i, degrees := range walls {
		f.walls[i] += weight * degrees
	}
	stir := walls[0] - walls[wallKinds-1]
	f.stirs += weight * stir * stir
	f.miss, f.perDegree, f.weight, f.houses = f.miss+weight*min(max(miss, -most), most), f.perDegree+weight*perDegree, f.weight+weight, f.houses+1
}

// EndMinute puts what the houses have missed together down to the weather, if it has come too quickly to be their walls'.
// A miss that creeps up is left for the next fit. Were it taken at once, a wrong guess at the walls would confirm itself.
func (c *Crowd) EndMinute() {
	const share, overMinutes, lastsMinutes, halfWeight = 0.5, 3, 10, 100
	const sudden, still, coarseBlur = 0.5, 0.1, 1.8 // degrees
	const coarseWorth = 8                           // their rounding cancels within minutes
	f := c.felt
	if c.felt, c.witnesses = (feeling{}), 0; f.houses == 0 || !c.Known {
		return
	}
	miss, trust := f.miss/f.perDegree, f.weight/(f.weight+halfWeight)
	c.lately += (miss*trust - c.lately) / overMinutes
	// Coarse sensors also miss together when their houses are held together.
	blur := coarseBlur * trust * max(1-2*f.weight/f.houses, 0)
	size := max(c.lately, -c.lately)
	if c.changing = max(c.changing-1, 0); size > sudden+blur || c.changing > 0 && size > still+blur {
		c.changing = lastsMinutes / max(trust, 0.4)
	}
	// Even in steady weather, some of what all the walls seem to do together is a slow error in the free heat.
	// It can be spared as far as houses differ, since that shows their rate too.
	common := (f.walls[0] - f.walls[wallKinds-1]) / f.weight
	masked := max(1-common*common*f.weight/(f.stirs+1e-9), 0) * f.weight / f.houses / 2
	if c.witnesses = min(f.houses, coarseWorth*f.weight); c.changing > 0 {
		masked, c.Warmth = 1, c.Warmth+share*trust*miss
	}
	for i, sum := range f.walls {
		c.masked[i] = masked * sum / f.weight
	}
}

// Bend returns how much more than UsualBend its units that modulate have shown.
func (c *Crowd) Bend() float32 { return c.Values[commonBend] }

// Walled reports whether its houses have shown that they have walls. A slow change of weather in a long cut can pass for faint ones.
func (c *Crowd) Walled() bool {
	const beyondDoubt = 0.5
	return c.Known && c.Values[commonExchange] > beyondDoubt
}

// Witnesses returns how many houses showed the weather in the last minute.
func (c *Crowd) Witnesses() float32 { return c.witnesses }

// Fit finds a house's Build, given the common values as they stand, and notes what it says of those.
func (c *Crowd) Fit(t *Tracker) {
	if c.round.houses++; c.Values[commonLeak] == 0 {
		c.Values = commonGuess
	}
	own := [owns]float32(c.Values[:])
	if t.Hours > 0 {
		for i, step := range c.weigh(t) {
			own[i] += float32(step)
		}
	}
	bound(own[:])
	t.Warming, t.Exchange, t.Faster = own[commonLeak]/t.size(), own[commonExchange], own[commonFaster]
}

// weigh returns how a house differs from the mean, and adds to the round what that leaves unexplained.
func (c *Crowd) weigh(t *Tracker) (step [owns]float64) {
	const spread, leastSpread = 0.4, 0.05
	v, e := &c.Values, c.equationsOf(t)
	own := [owns]float32{t.Warming * t.size(), t.Exchange, t.Faster}
	spreads := [owns]float32{spread * max(v[commonLeak], own[commonLeak]/2), spread*max(v[commonExchange], own[commonExchange]/2) + leastSpread, spread + leastSpread}
	var doubt [owns * owns]float64
	for j := range owns {
		for i := range commons { // as if it were at the mean
			e.misses[i] += e.products[i*commons+j] * float64(own[j]-v[j])
		}
		copy(doubt[j*owns:], e.products[j*commons:][:owns])
		doubt[j*owns+j] = max(doubt[j*owns+j], 0) + float64(1/(spreads[j]*spreads[j]))
	}
	invert(doubt[:], owns)
	c.round.shown += 1 - float32(doubt[0])/(spreads[0]*spreads[0])
	for i := range owns {
		for j := range owns {
			step[i] += doubt[i*owns+j] * e.misses[j]
		}
	}
	for i := range commons {
		row, sum := e.products[i*commons:][:commons], c.round.products[i*commons:][:commons]
		c.round.misses[i] += e.misses[i]
		for j := range sum {
			sum[j] += row[j]
		}
		for k := range owns {
			var via float64
			for l := range owns {
				via += row[l] * doubt[l*owns+k]
			}
			c.round.misses[i] -= row[k] * step[k]
			for j := range sum {
				sum[j] -= via * e.products[k*commons+j]
			}
		}
	}
	return step
}

// equationsOf returns a house's equations, about its present Build.
func (c *Crowd) equationsOf(t *Tracker) (e equations) {
	v, size := &c.Values, t.size()
	effects := [commons]signal{
		commonLeak: {byHeat: 1 / size, byLag: -v[commonLag] / size, byBend: v[commonBend] / size},
		commonLag:  {byLag: -t.Warming},
		commonBend: {byBend: t.Warming},
	}
	weights, slopes := t.wallWeights()
	for i := range wallKinds {
		effects[commonExchange][byWalls+i], effects[commonFaster][byWalls+i] = weights[i], t.Exchange*slopes[i]
	}
	// A miss lasts about missHours. A household's comings and goings are worth leastDegrees, and a young fit is not believed to be better.
	const missHours, leastDegrees = 0.15, 0.5
	miss, least := t.missWeights(c), leastDegrees*t.Warming*t.Loss
	withMiss := t.times(&miss)
	t.Misfit = miss.dot(&withMiss) / max(t.Sums[0], 1e-9)
	weight := t.Hours / missHours / (max(miss.dot(&withMiss), 0) + least*least*(t.Hours+provenHours))
	for i := range effects {
		with := t.times(&effects[i])
		e.misses[i] = float64(weight * effects[i].dot(&withMiss))
		for j := range i + 1 {
			e.products[i*commons+j] = float64(weight * effects[j].dot(&with))
			e.products[j*commons+i] = e.products[i*commons+j]
		}
	}
	return e
}

// Settle ends a round of Fit, and moves the common values.
func (c *Crowd) Settle() {
	// Beyond mostHouses, what is left is the error of the model, which they share.
	const mostHouses = 300
	r := c.round
	if c.round = (round{}); r.houses == 0 {
		return
	}
	for i, spread := range commonSpread {
		weight := float64((1 + max(r.shown, 0)/mostHouses) / (spread * spread))
		r.products[i*commons+i] += weight
		r.misses[i] += weight * float64(commonGuess[i]-c.Values[i])
	}
	invert(r.products[:], commons)
	for i := range commons {
		for j, miss := range r.misses {
			c.Values[i] += float32(r.products[i*commons+j] * miss)
		}
	}
	bound(c.Values[:])
	c.Known = c.Known || r.shown > min(r.houses/3, fewHouses)
	c.Glimpsed = c.Known || r.shown > fewestHouses
}

// invert inverts a positive definite matrix, which needs no pivoting.
func invert(m []float64, n int) {
	for p := range n {
		row := m[p*n:][:n]
		pivot := 1 / row[p]
		row[p] = 1
		for j := range row {
			row[j] *= pivot
		}
		for i := range n {
			if other := m[i*n:][:n]; i != p {
				factor := other[p]
				other[p] = 0
				for j := range row {
					other[j] -= factor * row[j]
				}
			}
		}
	}
}
