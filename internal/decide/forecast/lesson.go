package forecast

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// lessonMinutes is how often houses learn.
	lessonMinutes protocol.Minute = 5
	// lessonNoise is the error in one lesson's rise in temperature, in degrees.
	// A coarse sensor's is larger, but cancels from one lesson to the next.
	lessonNoise = 0.008
	// modulatingNoise is that for a modulating unit, which shows its house only in a few lessons that are all alike.
	modulatingNoise = 0.04
	// A miss of more degrees than this is put down to an open window or a sunlit sensor.
	surprising = 0.3
	// Evidence fades over about a week.
	lessonKeep = 1 - float64(lessonMinutes)/(7*24*60)
	// Only a house known this well can tell the weather from its own habits.
	wellKnown = 0.1
)

// checkpoint is a heater's reading at the start of a lesson.
type checkpoint struct {
	at     protocol.Instant
	drawn  protocol.WattHours
	indoor protocol.CentiC
	alive  bool // the sensor had been seen to move
}

func (d *device) beginLesson() {
	if d.timed != nil && len(d.timed.lessons) > 0 {
		d.timed.lessons = d.timed.lessons[1:]
	}
	d.lesson = checkpoint{at: d.At, drawn: d.Drawn, indoor: d.indoor, alive: d.thermometer.Step != 0}
}

// lesson is what a house did over a few minutes.
type lesson struct{ hours, watts, indoor, aboveWalls, rise float32 }

// pendingLesson returns what the house has done since its checkpoint, if that was its ordinary life and is fresh.
func (d *device) pendingLesson() (lesson, bool) {
	if !d.teaches() || d.At.Sub(d.lesson.at) > 30*protocol.OneMinute || d.lesson.at < d.PowerBackAt.Start() {
		return lesson{}, false
	}
	return d.sinceCheckpoint()
}

func (d *device) sinceCheckpoint() (lesson, bool) {
	if d.timed != nil {
		return d.nextLesson()
	}
	during, energy := d.At.Sub(d.lesson.at), d.Drawn-d.lesson.drawn
	if during < 2*protocol.OneMinute || during > 3*protocol.Hour || !intake.PossibleEnergy(energy, protocol.Watts(d.most()), during) || d.unteachable() {
		return lesson{}, false
	}
	l := lesson{hours: hours(during), indoor: celsius(d.indoor+d.lesson.indoor) / 2, rise: celsius(d.indoor - d.lesson.indoor)}
	l.watts, l.aboveWalls = float32(energy)/l.hours, l.indoor-d.wallTemperature()
	const fastestRise = 30 // degrees an hour; beyond it the sensor is at fault
	return l, max(l.rise, -l.rise) <= fastestRise*l.hours
}

// unteachable reports whether its reports say nothing of how its heater warms its house.
func (d *device) unteachable() bool {
	return d.thermometer.Blind() || d.conduct.leftAlone() || d.energy.Unmeasured() || d.inferred() || d.Drawn == 0 && d.seenWarming()
}

// surprise is the most that a lesson can ordinarily miss by. Light air moves further than surprising in one.
func (d *device) surprise() float32 {
	return max(surprising, d.house.Warming*d.plant.Output(d.transformer.zone.now)*float32(lessonMinutes)/60) + d.step()
}

// miss returns how much more the house warmed than its model says.
func (d *device) miss(l lesson, a thermal.Air) float32 {
	spare := d.plant.Heat(l.watts, a) - d.house.Loss*(l.indoor-a.Balance)
	return l.rise - l.hours*(d.house.Warming*spare-d.house.Exchange*l.aboveWalls)
}

// surveyInto adds how far the house fell short of its model. Heat that warmed it
// is accounted for, so it matters little whether it happened to be on. The sum is
// kept linear in each house's model: dividing by a noisy estimate would bias it.
func (d *device) surveyInto(s *survey, l lesson, a thermal.Air, typical thermal.House) {
	if d.steers() && d.tooCoarse() && d.Mode == protocol.ModeNormal {
		// Its unit holds the room, so its heat shows the weather. Nothing has shown how much heat a step of its sensor stands for.
		l.rise, l.aboveWalls = 0, 0
	}
	fullRise := l.hours * typical.Warming * d.plant.Output(a)
	perDegree := d.house.Loss
	if d.plant.Kind == grid.HeatPump {
		perDegree += thermal.COPSlope * d.house.Loss * (l.indoor - a.Balance)
	}
	miss := d.miss(l, a)
	excess := -min(max(miss, -d.surprise()), d.surprise()) / fullRise
	s.add(excess, l.hours*d.house.Warming*perDegree/fullRise)
	if d.upkeep.used {
		s.anchored++
	}
	s.perDraught += l.hours * d.house.Warming * d.house.Loss / fullRise
	if !d.seesFinely() {
		s.rounding += excess * excess
	}
	s.shared += d.wallError(l) / fullRise
}

// surveys keeps houses with coarse sensors apart, so that a few cannot blur what the rest show.
type surveys struct{ fine, coarse survey }

func (s *surveys) of(d *device) *survey {
	if d.seesFinely() {
		return &s.fine
	}
	return &s.coarse
}

func (s *surveys) best(fewest float32) survey {
	if s.fine.homes >= fewest || s.coarse.homes < fewest {
		return s.fine
	}
	return s.coarse
}

// study takes a lesson into the house's evidence.
func (d *device) study(l lesson, a thermal.Air) {
	heat, lift, gap := d.plant.Heat(l.watts, a)*l.hours, (l.indoor-a.Balance)*l.hours, l.aboveWalls*l.hours
	miss := d.miss(l, a)
	// A sensor's rounding counts only at the ends of a run of a dozen lessons or so.
	const stepShare = 1.0 / 6
	noise := max(lessonNoise, d.wallError(l), stepShare*d.step())
	if d.transformer.zone.findingWalls() {
		// The weather's error is not being corrected, comes again in each lesson, and is not the house's.
		const repeated = 3
		noise = max(noise, repeated*forecastError*l.hours*d.house.Warming*d.house.Loss)
	}
	if !d.showsWalls(a) {
		gap = 0 // its steps would pass for walls
	}
	if d.modulates() {
		noise = max(noise, modulatingNoise)
	}
	if d.timed != nil {
		noise = max(noise, timedNoise)
	}
	if d.upkeep.used {
		heat, lift = heat-d.house.Loss*lift, 0
	}
	d.evidence.Fade(lessonKeep)
	d.evidence.Add(heat, lift, gap, l.rise, noise*max(1, miss*miss/(d.surprise()*d.surprise())))
}

// takeLesson learns what the house has done since its checkpoint. A modulating unit answers every chance draught, so
// while it is in charge, more heat seems to go with a colder house. It is studied only while a plan holds it off.
func (d *device) takeLesson(a thermal.Air) {
	d.chooseUpkeep()
	d.takeBlindLesson(a)
	l, ordinary := d.pendingLesson()
	if ordinary {
		d.upkeep.fade(float32(lessonKeep))
		d.upkeep.rise += l.rise
		d.upkeep.add(l.hours, l.hours*d.plant.Heat(l.watts, a), l.hours*(l.indoor-a.Balance))
	}
	if d.modulates() {
		l, ordinary = d.sinceCheckpoint()
		ordinary = ordinary && d.Mode == protocol.ModePlan && l.hours < 0.25 && l.watts < d.unit.least/2 && d.lesson.at >= d.PowerBackAt.Start()
	}
	if ordinary && (d.lesson.alive || d.seesFinely()) && !d.belies(l) {
		d.study(l, a)
	}
}

// coolsAsKnown reports whether the house's model is good enough for it to show the weather while a plan holds it.
func (d *device) coolsAsKnown() bool {
	return !d.upkeep.used && d.mirror == nil && d.normalError < wellKnown && d.lesson.at >= d.PowerBackAt.Start()
}

// learn gives each house its lesson. The weather is corrected first, from the
// models as they stood, or else each house would take the error for its own.
func (s *section) learn(now protocol.Instant) {
	middle := now.Minute() - lessonMinutes/2 - 1
	var tested misfitSurvey
	var heaters float32
	for _, z := range s.zones {
		var ordinary, disturbed surveys
		var inEvent wallSurvey
		var houses, hidden float32
		var paces [grid.HeatingKinds]paceSurvey
		a, walled := z.taughtAir(middle), slices.ContainsFunc(z.typical[:], func(h thermal.House) bool { return h.Exchange > 0 })
		felt := z.air(middle)
		s.eachHeater(z, func(d *device) {
			if l, ok := d.pendingLesson(); ok {
				tested.add(d, l, felt)
			}
			if houses++; (walled || d.mirror != nil) && (!d.undisturbed(now) || d.inStep(now)) {
				hidden++
			}
			if l, ok := d.pendingLesson(); ok && d.normalError < wellKnown && (!walled || !d.inStep(now)) {
				d.surveyInto(ordinary.of(d), l, a, z.typical[d.class()])
				if d.paced() {
					paces[d.class()].add(d, l, a)
				}
			} else if l, ok := d.sinceCheckpoint(); ok && !d.undisturbed(now) && l.hours < 0.25 && d.timed == nil {
				if inEvent.add(d, l, a); d.coolsAsKnown() {
					d.surveyInto(disturbed.of(d), l, a, z.typical[d.class()])
				}
			}
		})
		seen, held := ordinary.best(fewestHomes), disturbed.best(fewestHeld)
		if seen.rounding > 0 && held.rounding > 0 && !z.heavy {
			// The planner holds those that read warm, so the rounding cancels only over them all.
			held.join(seen)
			seen = survey{}
		}
		z.correct(seen, inEvent.homes, middle)
		for kind := range paces {
			z.paces[kind].correct(paces[kind])
		}
		if !z.audit.speaks && !z.followCrowd(hidden/max(houses, 1), middle) && !z.heavy {
			z.correctInEvent(held, middle)
		}
		z.mirrors.above, z.mirrors.allAbove, z.mirrors.perDegree = 0, 0, 0
		z.rebaseAudit()
		z.noteNight(middle)
		slower := z.walls.correct(inEvent)
		a = z.taughtAir(middle)
		wallHours := z.walls.hours()
		s.eachHeater(z, func(d *device) {
			d.walls.temperature += slower * d.walls.ifSlower
			d.takeLesson(a)
			if l, ok := d.sinceCheckpoint(); ok {
				d.followWalls(l, wallHours)
			}
			if d.At.Sub(d.lesson.at) >= 2*protocol.OneMinute {
				d.beginLesson()
			}
		})
		s.fitHouses(z, now)
		heaters += houses
	}
	s.misfit.take(tested, heaters)
	if now.Minute()%30 < lessonMinutes {
		s.prepared = false // time to refit the daily curves
	}
}

// kindSum adds up a zone's houses with one kind of heater.
type kindSum struct {
	loss, warming, rated mean // of those that have shown each
	heard, heat, lift    float32
	coarse               float32 // sensors
	vote                 thermal.Vote
}

// fitHouses solves each house, and then takes their mean as the zone's typical house.
func (s *section) fitHouses(z *zone, now protocol.Instant) {
	var sums [grid.HeatingKinds]kindSum
	var perWatt mean // the warming that a watt of electric heating gives
	var votes thermal.Vote
	a := z.air(now.Minute())
	s.followNewRatings(z)
	s.eachHeater(z, func(d *device) {
		var v thermal.Vote
		evidence, sum := d.allEvidence(), &sums[d.class()]
		d.house, d.normalError, d.capacityError, v = evidence.Solve(z.typical[d.class()])
		d.foreseen = nil
		sum.vote.Add(v)
		votes.Add(v)
		if sum.rated.add(d.plant.Rated, unlimited); !evidence.Empty() {
			sum.loss.add(d.house.Loss, unlimited)
		}
		if !d.evidence.Empty() {
			if sum.warming.add(d.house.Warming, unlimited); d.plant.Kind != grid.Furnace {
				perWatt.add(d.house.Warming/d.plant.Rated, unlimited)
			}
		}
		if !d.seesFinely() {
			sum.coarse++
		}
		if d.paced() {
			d.house.Warming *= 1 + z.paces[d.class()].faster
		}
		if !d.silent(now) && d.undisturbed(now) && !d.conduct.leftAlone() {
			sum.heard++
			sum.heat += d.plant.Heat(min(max(float32(d.Power), 0), d.plant.Most()), a)
			sum.lift += celsius(d.indoor) - a.Balance
		}
	})
	s.scaleLockedOut(z, &sums[lockedOut])
	var houses, heavy float32
	for kind := range sums {
		sum, guess := &sums[kind], thermal.TypicalHouse(grid.Kind(kind))
		if sum.warming.count < fewestHomes && sum.loss.count > sum.warming.count && perWatt.count >= fewestHomes && grid.Kind(kind) != grid.Furnace {
			// They all modulate, and are taken to be built like their neighbours.
			guess.Warming, sum.vote = perWatt.value*sum.rated.value, votes
		}
		was := z.typical[kind]
		z.typical[kind] = sum.typical(guess, was)
		z.paces[kind].rebase(z.typical[kind].Warming / was.Warming)
		if houses += sum.loss.count; z.typical[kind].Exchange > 0 {
			heavy += sum.loss.count
		}
	}
	z.heavy = 2*heavy > houses
	s.modelVarying(z)
}

func (sum *kindSum) typical(guess, was thermal.House) thermal.House {
	const guessWeight = 2 // houses
	if sum.loss.count == 0 && sum.lift > 5*sum.heard {
		// Before any lesson, the share of heaters running gives their mean duty.
		const usualLift = 30
		guess.Loss = (sum.heat + guessWeight*guess.Loss*usualLift) / (sum.lift + guessWeight*usualLift)
	} else if sum.loss.count == 0 {
		guess.Loss = was.Loss // all are held or silent, which undoes nothing that they showed before
	}
	blend := func(seen mean, guess float32) float32 {
		return (seen.value*seen.count + guessWeight*guess) / (seen.count + guessWeight)
	}
	h := thermal.House{Warming: blend(sum.warming, guess.Warming), Loss: blend(sum.loss, guess.Loss), Exchange: sum.vote.Exchange()}
	if 2*sum.coarse > sum.rated.count && h.Exchange < leastCoarseExchange {
		h.Exchange = 0
	}
	return h
}
