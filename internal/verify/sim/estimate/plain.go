package estimate

import (
	"context"
	"slices"

	"northmere.example/rebound/internal/verify/sim/virtual"
)

// programme is a way to run the cut that knows nothing of transformers.
type programme struct {
	// does completes a sentence that begins with "It".
	does    string
	options virtual.Options
}

// plainProgrammes returns the two usual ones. Both are played, and the better is set beside rebound.
func (f *fleet) plainProgrammes(ctx context.Context, groups []*group, batches []*batch, coldest day, progress Progress) ([]programme, error) {
	var quick, enrolled float64
	for _, t := range playedIn(groups) {
		for _, h := range t.homes {
			if h.enrolled {
				enrolled++
			}
			if h.enrolled && h.cooling == Quickly {
				quick++
			}
		}
	}
	// This is the deepest that lets homes recover in six hours. The cut is flattest with a growth of 1.5 in houses that cool slowly, and 0.6 in the others.
	setback := &virtual.Setback{Share: 1, FirstC: 0.55, LastC: 1.3, Growth: 1.5 - 0.9*quick/enrolled, Ramp: 420}
	shaped := programme{
		"lowers thermostats by 0.6 °C and gradually by 1.3, and raises them again in groups over seven hours",
		virtual.Options{Strategy: virtual.ShapedSetback, Setback: setback},
	}
	if f.AskKWPerHome > 0 {
		const marginX = 1.05
		outcomes := make([]*outcome, len(batches))
		if err := playAll(ctx, "Sizing the plain programme", progress, f.runsOf(&trial{day: coldest}, shaped.options, batches, outcomes)); err != nil {
			return nil, err
		}
		all := wholeOf(groups).totalOf(outcomes)
		setback.Share = min(marginX*f.AskKWPerHome*all.enrolled/f.figuresOf(&all).Given, 1)
	}
	return []programme{shaped, {"switches heating off, and restarts each home at random within an hour", virtual.Options{Strategy: virtual.RandomDelay}}}, nil
}

// choosePlain keeps the programme with more firm kW, less any by which it raises the peak. It returns what that one does.
func (f *fleet) choosePlain(programmes []programme, whole share, trials []*trial) string {
	use := func(p int) {
		for _, t := range trials {
			if t.unknown == nil {
				t.plain = t.programmes[p]
			}
		}
	}
	areas, worth := make([]Area, len(programmes)), make([]float64, len(programmes))
	for p := range programmes {
		use(p)
		days, _ := f.casesOf(whole, trials)
		a := &areas[p]
		a.fill(whole, days, nil, transformersOf(trials[0]))
		worth[p] = a.Plain.Firm + min(a.peakFall(a.Plain), 0)
	}
	best := slices.Index(worth, slices.Max(worth))
	use(best)
	f.assume(Method, "The plain programme gets the same ask, knows nothing of transformers, and can reach every device directly. "+
		"It is the better of two, by firm kW less any new peak, and %s.", programmes[best].does)
	for p, a := range areas {
		if p != best {
			f.assume(Method, "The other %s. It gives %s, peaks at %s, and overloads %s transformers.", programmes[p].does, Power(a.Plain.Firm), Power(a.Plain.Peak), Whole(a.Plain.Added))
		}
	}
	return programmes[best].does
}
