package estimate

import (
	"context"
	"math"

	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
)

// street is one metered transformer's week, in watts. Hours that were not read are NaN in load.
type street struct {
	*transformer
	// load is what the meter shows of other load and guessed heating.
	load [weekHours]float64
	// readRest and livedRest are the whole load, less that of the devices which were read.
	readRest, livedRest [weekHours]float64
	// enrolled and others are the guessed heating of those homes, as it was lived.
	enrolled, others [weekHours]float64
	outdoorC         [weekHours]float64
	// baseWatts is the homes' other load, before its shape by the hour.
	baseWatts float64
	// read and lived are the whole load, to show how well it fits.
	read, lived [weekHours]float64
}

// fitMeters corrects what was guessed of the homes, so that their transformers carry what was read.
func (x *fitting) fitMeters(ctx context.Context) {
	metered := map[*home]bool{}
	for t, transformer := range x.played {
		hours := 0
		for i := range weekHours {
			if !math.IsNaN(x.readings[t].meter.at(x.start + hour(i))) {
				hours++
			}
		}
		for _, h := range transformer.homes {
			metered[h] = hours >= leastHours
		}
	}
	m := meterFit{fitting: x, heatingX: 1}
	for pass := range fitPasses {
		if m.liveStreets(ctx, func(h *home) bool { return metered[h] }); len(m.streets) == 0 {
			x.assume(Homes, "No transformer was read for %d hours of that week, so other load is a guess: about 0.9 kW a home, and highest at 18:30.", leastHours)
			return
		}
		if pass < fitPasses-1 {
			m.correct()
		}
	}
	m.tell()
}

// meterFit splits what meters read into heating, which follows the weather, and other load, which follows the clock.
type meterFit struct {
	*fitting
	streets []*street
	// othersOnly says that the correction to heating falls on the homes that are not enrolled, and heatingX is all of it so far.
	othersOnly bool
	heatingX   float64
}

func (m *meterFit) liveStreets(ctx context.Context, only func(*home) bool) {
	byTransformer := make([]*street, len(m.played))
	m.live(ctx, only, func(t int, homes []*home, weeks []world.Week) {
		if len(homes) > 0 {
			byTransformer[t] = m.streetOf(t, weeks)
		}
	})
	m.streets = nil
	for _, s := range byTransformer {
		if s != nil {
			m.streets = append(m.streets, s)
		}
	}
}

func (m *meterFit) streetOf(t int, weeks []world.Week) *street {
	s := &street{transformer: m.played[t]}
	for i := range weekHours {
		at := m.start + hour(i)
		s.read[i], s.outdoorC[i] = m.readings[t].meter.at(at), meanC(s.feeder.weather, at.minute(), at.minute()+60)
	}
	s.readRest = s.read
	for j, h := range s.homes {
		s.baseWatts += 1000 * h.baseKW
		for i := range weekHours {
			heating, at := weeks[j].Heating[i], m.start+hour(i)
			s.lived[i], s.livedRest[i] = s.lived[i]+weeks[j].Load[i], s.livedRest[i]+weeks[j].Load[i]
			s.leaveOut(i, m.readings[t].appliances(h, at), weeks[j].Appliances[i])
			switch {
			case h.measured:
				s.leaveOut(i, m.readings[t].heating(h, at), heating)
			case h.enrolled:
				s.enrolled[i] += heating
			default:
				s.others[i] += heating
			}
		}
	}
	for i := range weekHours {
		s.load[i] = s.readRest[i] - s.livedRest[i] + s.baseWatts*m.shapeAt(i) + s.enrolled[i] + s.others[i]
	}
	return s
}

// leaveOut takes some devices from both of an hour's rests, if they were read.
func (s *street) leaveOut(i int, read, lived float64) {
	if !math.IsNaN(read) {
		s.readRest[i], s.livedRest[i] = s.readRest[i]-read, s.livedRest[i]-lived
	}
}

// each visits every hour that was read.
func (m *meterFit) each(visit func(s *street, i int)) {
	for _, s := range m.streets {
		for i, watts := range s.load {
			if !math.IsNaN(watts) {
				visit(s, i)
			}
		}
	}
}

// split returns an hour's load that is in question, and the heating in it that is to be corrected.
func (m *meterFit) split(s *street, i int) (load, heating float64) {
	if m.othersOnly {
		return s.load[i] - s.enrolled[i], s.others[i]
	}
	return s.load[i], s.enrolled[i] + s.others[i]
}

func (m *meterFit) corrects(h *home) bool { return !h.measured && (!m.othersOnly || !h.enrolled) }

func (m *meterFit) correct() {
	// A utility knows less of the homes that it has not enrolled, so they take the correction if they can bear it.
	var enrolled, others float64
	m.each(func(s *street, i int) { enrolled, others = enrolled+s.enrolled[i], others+s.others[i] })
	m.othersOnly = m.othersOnly || 2*others > enrolled
	m.correctBursts()
	heatingX := m.heatingByWeather()
	m.heatingX *= heatingX
	m.baseShape = m.shapeByHour(heatingX)
	for _, t := range m.played {
		for _, h := range t.homes {
			if m.corrects(h) {
				h.scaleHeating(heatingX)
			}
		}
	}
	for _, s := range m.streets {
		m.size(s, heatingX)
	}
}

// correctBursts makes other load as uneven from hour to hour as the meters show it. The more uneven, the more a transformer keeps in reserve.
func (m *meterFit) correctBursts() {
	// An hour's departure from the mean of its neighbours has departureX times its own variance.
	const departureX, mostSigma = 1.5, 0.9
	bursts := m.model.HomeModel.Bursts
	var excess, unit float64
	m.each(func(s *street, i int) {
		if i == 0 || i == weekHours-1 || !m.dark(i) || math.IsNaN(departure(&s.readRest, i)) {
			return
		}
		excess += math.Pow(departure(&s.readRest, i), 2) - math.Pow(departure(&s.livedRest, i), 2)
		for _, h := range s.homes {
			unit += departureX * math.Pow(1000*h.baseKW*m.shapeAt(i), 2) * bursts.Minutes.Mean() / 60
		}
	})
	if sigma := bursts.Sigma.Mean(); unit > 0 {
		bursts.Sigma = scenario.Constant(min(math.Sqrt(math.Log1p(max(math.Expm1(sigma*sigma)+excess/unit, 0))), mostSigma))
	}
}

// heatingByWeather returns how many times as much as the guessed heating the load rises on a colder day, at the same hour.
// A week of even weather says little, and leaves it near 1.
func (m *meterFit) heatingByWeather() float64 {
	const (
		leastX, mostX  = 0.05, 3
		tellingSpreadC = 1
		leastBaseWatts = 250
	)
	var usualC, hours [24]float64
	m.each(func(s *street, i int) {
		usualC[m.hourOfDay[i]] += s.outdoorC[i]
		hours[m.hourOfDay[i]]++
	})
	var loadRise, heatingRise, variance, count, spare, heatingSum float64
	m.each(func(s *street, i int) {
		load, heating := m.split(s, i)
		colder := usualC[m.hourOfDay[i]]/hours[m.hourOfDay[i]] - s.outdoorC[i]
		loadRise, heatingRise = loadRise+colder*(load-s.baseWatts*m.shapeAt(i)), heatingRise+colder*heating
		variance, count = variance+colder*colder, count+1
		spare, heatingSum = spare+load-leastBaseWatts*float64(len(s.homes)), heatingSum+heating
	})
	if heatingRise <= 0 {
		return 1
	}
	trust := variance / (variance + count*tellingSpreadC*tellingSpreadC)
	return min(max(min(1+trust*(loadRise/heatingRise-1), spare/heatingSum), leastX), mostX)
}

func (m *meterFit) shapeAt(i int) float64 { return m.baseShape.At(float64(m.hourOfDay[i]) + 0.5) }

// shapeByHour gives other load whatever the heating leaves, in each hour of the day.
func (m *meterFit) shapeByHour(heatingX float64) (shape scenario.Table) {
	const least = 0.05 // panels with no battery may take the rest below zero, and are not played
	var left, base [24]float64
	m.each(func(s *street, i int) {
		load, heating := m.split(s, i)
		left[m.hourOfDay[i]] += load - heatingX*heating
		base[m.hourOfDay[i]] += s.baseWatts
	})
	for h := -1; h <= 24; h++ {
		point := scenario.Point{X: float64(h) + 0.5, Y: m.baseShape.At(float64(h) + 0.5)}
		if of := (h + 24) % 24; base[of] > 0 {
			point.Y = max(left[of]/base[of], least)
		}
		shape = append(shape, point)
	}
	return shape
}

// size makes one transformer's homes as large as its meter shows. Load far beyond any house's, such as a shop's, becomes other load.
func (m *meterFit) size(s *street, heatingX float64) {
	const leastHouseX, mostHouseX, leastBaseX = 0.6, 1.6, 0.1
	var loadSum, heatingSum, baseSum float64
	for i, watts := range s.load {
		if load, heating := m.split(s, i); !math.IsNaN(watts) {
			loadSum, heatingSum, baseSum = loadSum+load, heatingSum+heatingX*heating, baseSum+s.baseWatts*m.shapeAt(i)
		}
	}
	houseX := min(max(loadSum/(heatingSum+baseSum), leastHouseX), mostHouseX)
	for _, h := range s.homes {
		h.baseKW *= max((loadSum-houseX*heatingSum)/baseSum, leastBaseX)
		if m.corrects(h) {
			h.scaleHeating(houseX)
		}
	}
}

func (m *meterFit) tell() {
	var read, lived [weekHours]float64
	var guessed float64
	m.each(func(s *street, i int) {
		read[i], lived[i] = read[i]+s.read[i], lived[i]+s.lived[i]
		guessed += s.enrolled[i] + s.others[i]
	})
	var gap, total float64
	for i := range read {
		gap, total = gap+math.Abs(lived[i]-read[i]), total+math.Abs(read[i])
	}
	m.assume(Homes, "Meters of %d played transformers give the size of their homes, and the shape of other load through the day. "+
		"The fitted homes' hourly load is then %.0f%% from the meters' total, on average.", len(m.streets), 100*gap/max(total, 1))
	if guessed > 0 {
		whose := map[bool]string{true: "homes that are not enrolled", false: "homes with no history"}[m.othersOnly]
		m.assume(Homes, "By how the load follows the weather, %s draw %.0f%% of what was first guessed for heating.", whose, 100*m.heatingX)
	}
}
