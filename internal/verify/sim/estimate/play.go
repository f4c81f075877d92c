package estimate

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/virtual"
	"northmere.example/rebound/protocol"
)

const (
	// allKWPerHome is an ask that no fleet meets, so the call gets all that is available.
	allKWPerHome = 20
	// mostRuns bounds the runs that are played at once, and so the memory.
	mostRuns = 16
	// A plain programme's run takes about this share of the time of the product's.
	plainWork = 0.2
	// Loading a run's history takes as long as playing so many hours.
	startUpHours = 2
	// Chance alone moves one play of 600 homes by 8%, so fewer days than this are played again.
	leastPlays = 3
	// enoughMeasured is how many measured homes show how the rest are built.
	enoughMeasured = 50
)

// trial is one day, played on every batch.
type trial struct {
	day
	// luck decides where thermostats are in their cycles, what residents do, and how links fail.
	luck int
	// whole plays the night after the cut too, which takes three times as long.
	whole bool
	// unknown, if not nil, is the build of all enrolled homes with no history. Such a trial has no plain programme.
	unknown *build
	// These have an outcome for each batch. plain is one of programmes, once all have been played.
	ours, plain []*outcome
	programmes  [][]*outcome
}

// trials plays each day on the likeliest homes, and the coldest in whole. Where their build is a guess, it also plays the middle day with each build in turn.
func (f *fleet) trials(days []day) (trials []*trial) {
	for _, d := range days {
		for range (leastPlays + len(days) - 1) / len(days) {
			trials = append(trials, &trial{day: d, luck: len(trials), whole: len(trials) == 0})
		}
	}
	if builds := f.builds(); len(builds) > 1 && f.measured < min(enoughMeasured, f.enrolled) {
		middle := trials[len(trials)/2]
		for _, b := range builds {
			trials = append(trials, &trial{day: middle.day, luck: middle.luck, unknown: &b})
		}
	}
	return trials
}

func (f *fleet) endOf(t *trial) time.Time {
	if t.whole {
		return t.start.Add(f.Length + runsAfter)
	}
	return t.start.Add(f.Length)
}

func (f *fleet) ask() float64 { return cmp.Or(f.AskKWPerHome, allKWPerHome) }

var product = virtual.Options{Strategy: judge.StrategyLedger}

func (f *fleet) play(ctx context.Context, batches []*batch, trials []*trial, programmes []programme, progress Progress) error {
	var runs []*run
	add := func(t *trial, options virtual.Options) []*outcome {
		outcomes := make([]*outcome, len(batches))
		runs = append(runs, f.runsOf(t, options, batches, outcomes)...)
		return outcomes
	}
	for _, t := range trials {
		if t.ours = add(t, product); t.unknown != nil {
			continue
		}
		for _, p := range programmes {
			t.programmes = append(t.programmes, add(t, p.options))
		}
	}
	return playAll(ctx, "Playing the days", progress, runs)
}

// runsOf returns a run for each batch, which will fill in that batch's outcome.
func (f *fleet) runsOf(t *trial, options virtual.Options, batches []*batch, outcomes []*outcome) (runs []*run) {
	hours := startUpHours + f.endOf(t).Sub(t.start.Add(-f.Notice-runsBefore)).Hours()
	if options.Strategy != judge.StrategyLedger {
		hours *= plainWork
	}
	for i, b := range batches {
		runs = append(runs, &run{f, t, b, options, b.work * hours, &outcomes[i]})
	}
	return runs
}

func playAll(ctx context.Context, doing string, progress Progress, runs []*run) error {
	gauge := &gauge{doing: doing, progress: progress}
	for _, r := range runs {
		gauge.total += r.work
	}
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(b.work, a.work) })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), mostRuns))
	for _, r := range runs {
		group.Go(func() error { return r.play(ctx, gauge) })
	}
	return group.Wait()
}

// run is one batch in one trial, with one programme.
type run struct {
	*fleet
	trial   *trial
	batch   *batch
	options virtual.Options
	work    float64
	outcome **outcome // where it goes
}

func (r *run) play(ctx context.Context, gauge *gauge) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	call := r.trial.start.Add(-r.Notice)
	s := r.scenario(call.Add(-runsBefore), r.endOf(r.trial))
	protect, cut := r.model.Timeline[0], r.model.Timeline[1]
	protect.At.Time, cut.At.Time = s.Run.Start, s.Local(protocol.InstantOf(call))
	cut.Start, cut.DurationMin, cut.AskKWPerHome = s.Local(protocol.InstantOf(r.trial.start)), int(r.Length.Minutes()), r.ask()
	cut.CeilingPct = r.CeilingPct
	s.Timeline = []scenario.Step{cut}
	if r.options.Strategy == judge.StrategyLedger {
		if r.Protect {
			s.Timeline = append(s.Timeline, protect)
		}
		s.Devices.HubPct = r.HubPct
		if r.sensorStepC > 0 {
			s.Devices.TemperatureStepC = scenario.Constant(r.sensorStepC)
		}
		if r.CloudPct > 0 { // the simulator takes it as a share of the homes that have no hub
			s.Devices.TimedPct = 100 * r.CloudPct / (100 - r.HubPct)
		}
	}
	s.Seed += int64(r.trial.luck)
	w := (&builder{model: s, luck: r.trial.luck, unknown: r.trial.unknown}).lay(r.fleet, r.batch.parts)
	var truths []*judge.Truth
	told := w.Start
	r.options.Truths = func(all []*judge.Truth) { truths = all }
	r.options.Progress = func(now protocol.Instant) {
		gauge.add(r.work * float64(now-told) / float64(w.End-w.Start))
		told = now
	}
	log, result, err := virtual.Run(ctx, w, r.options)
	if err != nil {
		return fmt.Errorf("playing %s: %w", r.trial.start.Format(time.DateOnly), err)
	}
	for _, exchange := range log.Exchanges {
		if exchange.Error != "" {
			return fmt.Errorf("playing %s: the dispatcher answered: %s", r.trial.start.Format(time.DateOnly), exchange.Error)
		}
	}
	*r.outcome = r.newOutcome(truths, result)
	return nil
}

// scenario returns the model's, for a run between two moments. It has no feeders yet.
func (f *fleet) scenario(from, until time.Time) *scenario.Scenario {
	s := *f.model
	from = from.In(f.Zone)
	s.Seed, s.Location, s.Run.TimeZone = f.Seed+from.Unix(), f.Zone, f.Zone.String()
	s.Run.Date = scenario.Date{Time: time.Date(from.Year(), from.Month(), from.Day(), 0, 0, 0, 0, time.UTC)}
	s.Start, s.End = protocol.InstantOf(from), protocol.InstantOf(until)
	s.Run.Start, s.Run.End = s.Local(s.Start), s.Local(s.End)
	s.HomeModel.BaseLoadByHour = f.baseShape
	s.Weather.Zones, s.Grid.Feeders, s.Timeline = map[string]scenario.Zone{}, nil, nil
	return &s
}

// zoneOf returns the weather from the week before a run, which the dispatcher learns from, to as far as its plans can reach.
func zoneOf(weather *grid.Weather, s *scenario.Scenario) (zone scenario.Zone) {
	const days = 24 * 60
	for _, p := range pointsAround(weather, s.Start.Minute()-8*days, s.End.Minute()+2*days) {
		zone.Outdoor = append(zone.Outdoor, scenario.Point{X: float64(p.At), Y: p.Outdoor.C()})
	}
	return zone
}

// gauge adds up the work that several goroutines have done.
type gauge struct {
	doing    string
	progress Progress
	total    float64

	mu   sync.Mutex
	done float64
}

func (g *gauge) add(work float64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.done += work
	g.progress(g.doing, min(g.done/g.total, 1))
}

// inParallel calls f for every number below n, on all cores.
func inParallel(n int, f func(int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error {
			f(i)
			return nil
		})
	}
	_ = group.Wait() // none fails
}
