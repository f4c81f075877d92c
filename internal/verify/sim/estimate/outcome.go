package estimate

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

const (
	// quarterHour is the length of every rolling mean, as it is the judge's.
	quarterHour = 15
	// A programme overloads a transformer if it passes both its limit and this share of its highest peak with no event. It is the judge's rule.
	overTwins = 1.05
)

// series has a value for each minute of a run.
type series []float64

func seriesOf(watts []protocol.Watts) series {
	s := make(series, len(watts))
	for i, w := range watts {
		s[i] = w.KW()
	}
	return s
}

// plus adds so many times another series, and may reuse s.
func (s series) plus(t series, times float64) series {
	if s == nil {
		s = make(series, len(t))
	}
	for i, v := range t {
		s[i] += times * v
	}
	return s
}

// rolling returns the mean of each quarter hour, by its first minute.
func (s series) rolling() (means series) {
	var sum float64
	for i, v := range s {
		if sum += v; i >= quarterHour {
			sum -= s[i-quarterHour]
		}
		if i >= quarterHour-1 {
			means = append(means, sum/quarterHour)
		}
	}
	return means
}

func (s series) mean() (mean float64) {
	for _, v := range s {
		mean += v / float64(len(s))
	}
	return mean
}

// outcome is what one programme did with one batch.
type outcome struct {
	parts        []*played
	brokePromise bool
}

// played is one part's share of an outcome.
type played struct {
	part
	// noEvent is the load of the homes' twins, and cut how far below that they drew. cold counts homes.
	noEvent, cut, cold   series
	enrolled, promisedKW float64
	// These are sums over the enrolled homes.
	overrode, coldDegreeHours, planHours float64
	strains                              []strain // by transformer
}

// strain is how hard a transformer was worked from the call on, with the programme and with no event.
type strain struct {
	with, without     Loading
	highestWithoutPct float64
}

// overloads is the one rule for the counts, the marks and the money.
func overloads(with Loading, highestWithoutPct float64) bool {
	return with.PeakPct > max(100, overTwins*highestWithoutPct)
}

// Loading is a transformer's worst quarter hour, and its time over its limit.
type Loading struct {
	PeakPct     float64
	MinutesOver int
}

func loadingOf(load []protocol.Watts, limit protocol.Watts) (l Loading) {
	for _, kw := range seriesOf(load).rolling() {
		l.PeakPct = max(l.PeakPct, math.Round(1000*kw/limit.KW())/10) // as it is printed, so that a reader can check the rule
		if kw > limit.KW() {
			l.MinutesOver++
		}
	}
	return l
}

// newOutcome keeps what the estimate needs of a run.
func (r *run) newOutcome(truths []*judge.Truth, result *judge.Result) *outcome {
	o := &outcome{brokePromise: !result.PromisesHeld()}
	inOrder := make([]*judge.Truth, len(truths))
	for _, truth := range truths {
		number, _ := world.ParseTransformer(truth.Transformer)
		inOrder[number] = truth
	}
	for _, part := range r.batch.parts {
		p := &played{part: part}
		for _, t := range part.transformers {
			p.add(t, inOrder[0], r.callMinute())
			inOrder = inOrder[1:]
		}
		o.parts = append(o.parts, p)
	}
	promised := r.ask()
	if r.options.Strategy == judge.StrategyLedger {
		promised = result.Events[0].Admitted
	}
	r.sharePromise(o.parts, promised)
	return o
}

// sharePromise divides a call's promise among its parts by what they gave, since their homes may differ widely.
func (t *Terms) sharePromise(parts []*played, kwPerHome float64) {
	const leastKWPerHome = 1e-6
	weight := func(p *played) float64 { return max(t.duringCut(p.cut).mean(), leastKWPerHome*p.enrolled) }
	var promised, weights float64
	for _, p := range parts {
		promised, weights = promised+kwPerHome*p.enrolled, weights+weight(p)
	}
	for _, p := range parts {
		p.promisedKW = promised * weight(p) / weights
	}
}

func (p *played) add(t *transformer, truth *judge.Truth, call int) {
	twin, cold := seriesOf(truth.Twins[0]), make(series, len(truth.Cold))
	for i, homes := range truth.Cold {
		cold[i] = float64(homes)
	}
	p.noEvent, p.cut, p.cold = p.noEvent.plus(twin, 1), p.cut.plus(twin, 1).plus(seriesOf(truth.Load), -1), p.cold.plus(cold, 1)
	overrode := map[int]bool{}
	for _, o := range truth.Overrides {
		overrode[o.Home] = true
	}
	p.enrolled, p.overrode = p.enrolled+float64(truth.Homes), p.overrode+float64(len(overrode))
	p.coldDegreeHours, p.planHours = p.coldDegreeHours+truth.ChillMinutes/60, p.planHours+float64(truth.PlanMinutes)/60

	var twinPeaks []float64
	for _, twin := range truth.Twins {
		twinPeaks = append(twinPeaks, loadingOf(twin[call:], t.Limit).PeakPct)
	}
	p.strains = append(p.strains, strain{loadingOf(truth.Load[call:], t.Limit), loadingOf(truth.Twins[0][call:], t.Limit), slices.Max(twinPeaks)})
}
