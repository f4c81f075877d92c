package settle

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// A stand-in measures what heaters draw as well as any owner, but its baselines come from cautious models.
// So it notes what it has booked, and the owner that has the true models books the difference. No row is final until then.

// guess is what a stand-in booked for a heater in some minutes, which are a Quarter at most.
type guess struct {
	from  protocol.Minute `wire:"1"`
	until protocol.Minute `wire:"2"`
	// booked is how many of those minutes it has. The rest are watt-minutes, and drawn is actual before it was scaled.
	booked   float32 `wire:"3"`
	baseline float32 `wire:"4"`
	actual   float32 `wire:"5"`
	drawn    float32 `wire:"6"`
}

func (s *sheet) standsIn() bool {
	return slices.ContainsFunc(s.accounts, func(a *account) bool { return a.StandsIn })
}

// noteGuess takes what is being posted for part of minute m, before it is scaled.
func (p *poster) noteGuess(m protocol.Minute, part, baseline, actual float32) {
	e := p.entry
	if p.own || p.scale == 0 || len(p.doubted) > 0 || !e.kind.Traits().Warms {
		return
	}
	if n := len(e.guesses); n == 0 || m > e.guesses[n-1].until || m >= e.guesses[n-1].from+Quarter {
		e.guesses = append(e.guesses, guess{from: m})
	}
	g := &e.guesses[len(e.guesses)-1]
	g.until, g.booked = m+1, g.booked+part
	g.baseline, g.actual, g.drawn = g.baseline+p.scale*baseline*part, g.actual+p.scale*actual*part, g.drawn+actual*part
}

// mendGuesses replaces those of all a sheet's stays whose devices are still in the shard.
func (b *Book) mendGuesses(s *sheet) {
	p := poster{sheet: s}
	for _, e := range s.entries {
		if len(e.guesses) == 0 {
			continue
		}
		b.source.Sample(e.slot, func(sample *forecast.Sample) {
			if sample.Device == e.device && sample.Scale > 0 && !sample.Unmodelled {
				e.episodes = b.roll.Facts(e.slot).Episodes
				e.mendGuesses(sample, b.now, &p)
			}
		})
		e.guesses = nil
	}
}

// mendGuesses books the difference from the baselines that the minutes would have if the device had been silent since.
func (e *entry) mendGuesses(sample *forecast.Sample, now protocol.Instant, p *poster) {
	guesses, then := e.guesses, *e
	normalIn := func(m protocol.Minute) float32 {
		return sample.Normal - sample.Luck + sample.NoEvent.Steady(m) - sample.NoEvent.SteadyNow()
	}
	then.at, then.normal, e.normal = guesses[0].from.Start(), normalIn(guesses[0].from), normalIn(e.at.Minute())
	p.begin(e, sample)
	p.scale, p.variance = 1, 0
	since := gap{entry: &then, sample: sample, until: now}
	for m, baseline := range since.baselines {
		for len(guesses) > 0 && m >= guesses[0].until {
			guesses = guesses[1:]
		}
		if len(guesses) > 0 && m >= guesses[0].from && guesses[0].booked > 0 {
			g := &guesses[0]
			p.post(m, g.booked/float32(g.until-g.from), sample.Scale*baseline-g.baseline/g.booked, (sample.Scale*g.drawn-g.actual)/g.booked, confirmed)
		}
	}
}
