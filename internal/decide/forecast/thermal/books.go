package thermal

import "math"

// books are the normal equations of what the crowd shares, once each house's own terms have explained all that they can.
// The weather's rows are for a miss that all houses have in one step.
type books struct {
	products      [unknowns][unknowns]float64
	misses        [unknowns]float64
	squares, rows float32
	// telling is the share of the accounts that have lately said something of their houses.
	telling float32
	// from is the step by which half of the accounts have begun. Earlier weather reaches them only through their gaps.
	from int
}

// enter fits a house's own terms, and adds what they leave to the books.
func (a *Audit) enter(b *books, h *Account) {
	var space [AuditSteps][columns]float32
	rows := space[:len(h.Entries)]
	feels := a.explain(h, rows)
	const repeated = 2 // a miss comes again in the next step
	variance := h.Grain*h.Grain/12 + a.stir()
	weight := float64(1 / (variance * a.Noise * repeated))
	var sums [columns][columns]float64
	for t := range rows {
		for i, x := range rows[t] {
			for j, y := range rows[t][:i+1] {
				sums[i][j] += float64(x * y)
			}
		}
	}
	for i := range sums {
		for j := range i + 1 {
			sums[i][j] *= weight
			sums[j][i] = sums[i][j]
		}
	}
	const differ, degrees, sunnyDegrees = 0.35, 3, 7
	spreads := [ownTerms]float32{differ * a.Values[ownDeep], differ*max(a.Values[ownQuick], 0) + 0.002, differ, degrees, degrees, sqrt(variance)}
	if !h.Steers { // its cycles show what its windows give. A room that is held still cannot, and that would pass for stored heat
		spreads[ownWarmth] = sunnyDegrees
	}
	var doubt [ownTerms * ownTerms]float64
	var misses, change [ownTerms]float64
	for i, spread := range spreads {
		copy(doubt[i*ownTerms:], sums[i][:ownTerms])
		doubt[i*ownTerms+i] += float64(1 / (spread * spread))
		if misses[i] = sums[i][missColumn]; i < len(h.Own.Values) {
			misses[i] -= float64(h.Own.Values[i] / (spread * spread))
		}
	}
	invert(doubt[:], ownTerms)
	solve := func(x *[ownTerms]float64) (y [ownTerms]float64) {
		for i := range y {
			y[i] = dot((*[ownTerms]float64)(doubt[i*ownTerms:]), x)
		}
		return y
	}
	change = solve(&misses)
	for i := range h.Own.Values {
		h.Own.Values[i] += float32(change[i])
	}

	// with has the sums of each shared term times the house's own.
	var with [unknowns][ownTerms]float64
	var left [AuditSteps]float64
	var squares float32
	begin, end := crowdTerms+h.From, crowdTerms+h.From+len(rows)
	for t := range rows {
		for i, x := range rows[t][:ownTerms] {
			with[begin+t][i] = weight * float64(x)
		}
		left[t] = weight*float64(rows[t][missColumn]) - dot(&with[begin+t], &change)
		squares += float32(left[t] * left[t] / (weight * weight))
	}
	// A house that its heat does not explain, as with a stove or an open window, counts for less.
	const oddAt = 3
	count := float32(len(rows))
	trust := float64(min(oddAt*a.Noise*variance*count/(squares+1e-12), 1))
	b.squares, b.rows = b.squares+float32(trust)*squares/variance, b.rows+count
	trust *= trust
	shared := [crowdTerms]int{ownDeep, ownQuick, ownSettle, bendColumn, leakyColumn}
	for i, column := range shared {
		with[i] = [ownTerms]float64(sums[column][:])
		via := solve(&with[i])
		b.misses[i] += trust * (sums[column][missColumn] - dot(&with[i], &change))
		for j := range i + 1 {
			b.products[i][j] += trust * (sums[column][shared[j]] - dot(&via, &with[j]))
		}
	}
	for i := begin; i < end; i++ {
		via, products, once, twice := solve(&with[i]), &b.products[i], trust*feels, trust*feels*feels
		b.misses[i], products[i] = b.misses[i]+once*left[i-begin], products[i]+twice*weight
		for j, column := range shared {
			products[j] += once * (weight*float64(rows[i-begin][column]) - dot(&via, &with[j]))
		}
		for j := begin; j <= i; j++ {
			products[j] -= twice * dot(&via, &with[j])
		}
	}
}

func dot(a, b *[ownTerms]float64) float64 {
	return a[0]*b[0] + a[1]*b[1] + a[2]*b[2] + a[3]*b[3] + a[4]*b[4] + a[5]*b[5]
}

// echo returns the miss that a degree of warmth in one step gives the mean house, then and in each later step.
func (a *Audit) echo() (misses [AuditSteps]float64) {
	var entries [AuditSteps]Entry
	var rows [AuditSteps][columns]float32
	entries[0].Spare = -1
	(&Audit{Values: a.Values, carried: a.carried}).explain(&Account{Own: &Own{}, Entries: entries[:], Loss: 1, Size: 1, Grain: 1e-6}, rows[:])
	for t := range rows {
		misses[t] = float64(rows[t][missColumn])
	}
	return misses
}

// inDegrees turns the rows and columns for each step's miss into those for its weather.
func (b *books) inDegrees(echo [AuditSteps]float64) {
	turn := func(row *[unknowns]float64) {
		for i := crowdTerms; i < unknowns; i++ {
			var sum float64
			for later, x := range row[i:] {
				sum += x * echo[later]
			}
			if row[i] = sum; i < crowdTerms+b.from {
				row[i] = 0
			}
		}
	}
	turn(&b.misses)
	p := &b.products
	for pass := range 2 {
		for i := range p {
			for j := range i {
				if pass == 0 {
					p[j][i] = p[i][j]
				}
				p[i][j], p[j][i] = p[j][i], p[i][j]
			}
		}
		for i := range p {
			turn(&p[i])
		}
	}
}

const (
	// A crowd's walls close about auditedWallRate of their gap in an hour, give or take a share of wallSpread.
	auditedWallRate, wallSpread = 0.3, 0.4
	// Beyond so many houses, what is left is the error of the model, which they share.
	mostAudited, mostForWalls = 100, 10
)

// close adds what is supposed of houses and weather, and solves the books.
func (a *Audit) close(b *books) {
	b.inDegrees(a.echo())
	p := &b.products
	for i, spread := range crowdSpread {
		spread /= sqrt(1 + b.rows/AuditSteps/mostAudited)
		// The few that tell while the rest steer are no fair sample, and move what is known only slowly.
		const fairShare = 0.3
		p[i][i] += float64(1 / (spread * spread))
		p[i][i] *= math.Pow(float64(max(fairShare/(b.telling+1e-3), 1)), 4)
		b.misses[i] += float64((crowdGuess[i] - a.Values[i]) / (spread * spread))
	}
	// Short cycles and turns hardly stir the walls, so a small error in the model passes for a large one in how long they last.
	deep, quick := a.Values[ownDeep], max(a.Values[ownQuick], 0)
	slopes, walled := [builds]float32{1/deep - 1/(deep+quick), -1 / (deep + quick), 1}, quick/(deep+quick)
	weight := float64(walled * walled * walled * walled * (1 + b.rows/AuditSteps/mostForWalls) / (wallSpread * wallSpread))
	miss := math.Log(float64(auditedWallRate / a.Body(&Own{}, 1, 1).WallRate))
	for i, slope := range slopes {
		b.misses[i] += weight * float64(slope) * miss
		for j, other := range slopes {
			p[i][j] += weight * float64(slope*other)
		}
	}
	for t := 1; t < AuditSteps; t++ {
		i, change := crowdTerms+t, float64(a.Warmth[t]-a.Warmth[t-1])
		weight := float64(1 / changeVariance(float32(change)))
		p[i][i], p[i-1][i-1], p[i][i-1], p[i-1][i] = p[i][i]+weight, p[i-1][i-1]+weight, p[i][i-1]-weight, p[i-1][i]-weight
		b.misses[i], b.misses[i-1] = b.misses[i]-weight*change, b.misses[i-1]+weight*change
	}
	const level = 10.0 // degrees
	p[crowdTerms][crowdTerms] += 1 / (level * level)
	var doubt [unknowns * unknowns]float64
	for i := range p {
		copy(doubt[i*unknowns:], p[i][:])
	}
	invert(doubt[:], unknowns)
	// One step must not do away with the walls. The fit could not find them again, and the weather would swing to make up for them.
	mostLost := float64(deep+quick) / 4
	for i := range unknowns {
		var change float64
		for j, miss := range b.misses {
			change += doubt[i*unknowns+j] * miss
		}
		switch {
		case math.IsNaN(change):
		case i < crowdTerms:
			if most := float64(a.Values[ownDeep]) / 3; i == ownDeep { // a straight line holds no further
				change = min(max(change, -most), most)
			} else if i == ownQuick {
				change = max(change, -mostLost)
			}
			a.Values[i] = min(max(a.Values[i]+float32(change), crowdLeast[i]), crowdMost[i])
		default:
			const most = 40
			a.Warmth[i-crowdTerms] = min(max(a.Warmth[i-crowdTerms]+float32(change), -most), most)
		}
	}
}
