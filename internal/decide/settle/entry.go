package settle

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Energy between reports this close together is spread evenly. Over a longer gap, or the start of a cut, it follows the plan.
const shortGap = 100 * protocol.Second

// entry is how far one device's energy has been booked, during one stay behind a transformer.
type entry struct {
	sheet       *sheet    `wire:"-"`
	slot        grid.Slot `wire:"1"`
	device      string    `wire:"204"`
	home        string    `wire:"2"`
	transformer string    `wire:"3"`
	first       bool      `wire:"4"` // it stands for its home when homes are counted
	// The stay began at since, if the device moved here, and ended at left, if it has.
	since protocol.Instant `wire:"13"`
	left  protocol.Instant `wire:"14"`
	// closed means that the device then left the programme or the shard, so the time after that belongs to no stay here.
	closed bool `wire:"680"`
	// retired is when its device left the programme, or zero. Nothing later is booked, nor the minutes for which it has been out before.
	retired protocol.Instant  `wire:"681"`
	out     []commitment.Span `wire:"682"`
	// roams means that it is from a release which noted no moves, so its home may have figures in other shards.
	roams bool `wire:"440"`
	// guestIn lists the events that it had plans for, or was left out of, before it moved out of their scope.
	guestIn []protocol.EventID `wire:"15"`
	seen    protocol.Minute    `wire:"-"` // when the source last had it
	// from is where its booking began, and marks lists the events for which earlier stays were booked further.
	from  protocol.Instant `wire:"200"`
	marks []mark           `wire:"201"`
	// passedOn says that the next stay took over from at, and ending that the rest has yet to be settled.
	passedOn bool `wire:"202"`
	ending   bool `wire:"-"`
	// Another shard was told, at handedAt, to measure these events from at.
	handed   []protocol.EventID `wire:"-"`
	handedAt protocol.Instant   `wire:"-"`

	// Everything before at is booked. If counted, drawn and supplied were its totals then.
	at       protocol.Instant   `wire:"5"`
	counted  bool               `wire:"6"`
	drawn    protocol.WattHours `wire:"7"`
	supplied protocol.WattHours `wire:"8"`
	normal   float32            `wire:"9"`           // watts, then
	house    house              `wire:"380"`         // then
	tether   tether             `wire:"1610,since6"` // then
	// unmodelled means that normal is yet to be known.
	unmodelled bool `wire:"2900,since6"`
	// byWatts means that its totals were adrift when they were first counted, and have not moved since. There is no earlier total
	// to square them with, so nothing is gained by waiting: they go on by its watts, and their first leap is left out.
	byWatts bool `wire:"4150,since7"`
	// unheard means that it had never reported when its booking began, and has yet to be counted.
	unheard bool `wire:"550"`
	// Its transformer's meter last showed a power cut in these minutes.
	darkFrom  protocol.Minute `wire:"10"`
	darkUntil protocol.Minute `wire:"11"`
	waits     uint8           `wire:"-"`
	// These are not saved: a new owner starts from what it finds.
	earlier, heaterEarlier *protocol.Plan   `wire:"-"` // held then, by it and by a battery's heater
	sent                   []*protocol.Plan `wire:"-"` // since, and unanswered
	episodes               []grid.Episode   `wire:"-"`
	untold, unsure         bool             `wire:"-"`
	warming                commitment.Span  `wire:"-"`
	plannedFrom            protocol.Minute  `wire:"-"`
	lostUntil              protocol.Minute  `wire:"-"`
	sentBack               SentBack         `wire:"-"`
	protection             protection       `wire:"-"`
	// kept is earlier, saved while the device is silent.
	kept *protocol.Plan `wire:"203"`

	kind  grid.Kind      `wire:"3400,since7"`
	rated protocol.Watts `wire:"3401,since7"`
	// housesRead and houses are as in its last sample.
	housesRead protocol.Minute `wire:"-"`
	houses     *intake.Billing `wire:"-"`

	rows   []row   `wire:"12"`
	traces []trace `wire:"3402,since7"`
	// guesses are in order.
	guesses []guess `wire:"8770,since8"`
}

// house is a forecast.House. The models go on guessing at a silent one, so only the entry knows how its gap began.
type house struct {
	Known   bool    `wire:"1"`
	Heating bool    `wire:"2"`
	Debt    float32 `wire:"3,whole"`
}

func (e *entry) afterDecode() {
	const infinite = 1 << 62 // as a whole number; format 5 and earlier have it for a heater that had no model yet
	if e.earlier = e.kept; max(e.house.Debt, -e.house.Debt) >= infinite {
		e.house = house{}
	}
}

// hear takes what the state says of the device.
func (e *entry) hear(facts *Facts) {
	e.episodes, e.untold, e.unsure, e.lostUntil = facts.Episodes, facts.Untold || facts.Unsure, facts.Unsure, facts.LostUntil
	e.sentBack = facts.SentBack
}

// behind is the minutes that booking may trail a device which is in touch.
const behind = 5

// lostPlans reports whether it has had plans, since it was booked, that a restore has lost.
func (e *entry) lostPlans() bool {
	return e.at.Minute()+behind < e.lostUntil
}

// noteSilence remembers what a silent device's first report will replace: all but the last of its plans.
func (e *entry) noteSilence(sample *forecast.Sample, held forecast.Held, unanswered []*protocol.Plan, now protocol.Instant) {
	if e.earlier == nil && e.sent == nil && (e.unsure || !e.lostPlans()) {
		e.earlier = held(e.slot)
	}
	if now.Sub(e.at) > forecast.SilentAfter {
		e.kept = e.earlier
	}
	if e.heaterEarlier == nil {
		e.heaterEarlier = heaterPlan(sample, held)
	}
	if len(unanswered) > len(e.sent) {
		e.sent = unanswered
	}
}

func (e *entry) moveTo(sample *forecast.Sample, plan *protocol.Plan) {
	e.at, e.byWatts = sample.At, sample.Adrift && (e.byWatts || !e.counted)
	e.counted, e.unheard = true, false
	e.drawn = sample.Drawn
	e.supplied = sample.Supplied
	e.normal, e.unmodelled = sample.Normal, sample.Unmodelled
	e.house, e.tether = house(sample.House), tetherOf(sample, plan)
}

// ready reports whether there is new energy to book. A device that returns is given a few minutes to get
// the time, and to have what it did meanwhile committed. So is one whose totals have fallen: unless it has been
// reset, that is a report that was held up, and counting on from it would book the same energy twice.
func (e *entry) ready(sample *forecast.Sample, now protocol.Instant) bool {
	// A restored cluster asks for lost plans only once it is sure of the time.
	const mostWaits, mostWaitsForPlan = 5, 60
	adrift := sample.Adrift && e.counted && (!e.byWatts || sample.At.Sub(e.at) > forecast.SilentAfter)
	if sample.At <= e.at || adrift || e.handing(now) || e.uncounted(sample) {
		return false
	}
	if sample.AwaitsCar && slices.ContainsFunc(e.sheet.accounts, func(a *account) bool { return a.cuts(e.at.Minute()) }) {
		return false
	}
	unexplained := sample.At.Sub(e.at) > shortGap && (sample.Clockless || e.untold || e.overriddenUnnoted(sample))
	fallen := e.counted && (sample.Drawn < e.drawn || sample.Supplied < e.supplied)
	if (unexplained || fallen) && e.waits < mostWaits || unexplained && e.unsure && e.waits < mostWaitsForPlan {
		e.waits++
		return false
	}
	e.waits = 0
	return true
}

// advance books the energy up to a new report.
func (e *entry) advance(sample *forecast.Sample, held forecast.Held, p *poster) {
	during := sample.At.Sub(e.at)
	drawn, supplied := sample.Drawn-e.drawn, sample.Supplied-e.supplied
	if e.byWatts && !sample.Adrift && during <= forecast.SilentAfter {
		energy := protocol.WattHours(math.Round(float64(sample.Power) * float64(during) / float64(protocol.Hour)))
		drawn, supplied = max(energy, 0), max(-energy, 0)
	}
	measured := e.counted && intake.PossibleEnergy(drawn, sample.Most, during) && intake.PossibleEnergy(supplied, sample.Most, during)
	if e.unsure {
		e.lostUntil = max(e.lostUntil, sample.At.Minute())
	}
	g := gap{entry: e, sample: sample, until: sample.At, measured: measured}
	// Over a long gap, only its plans can say that it was left alone throughout.
	alone := func() bool {
		from, until := e.at.Minute()-forecast.SettleMinutes, sample.At.Minute()+1
		return !Restrains(held(e.slot), from, until) && !Restrains(e.earlier, from, until) && e.sent == nil && !e.lostPlans()
	}
	byPhase := p.byPhase(e.at.Minute()) || p.byPhase(sample.At.Minute())
	p.own = (sample.Own || byPhase && sample.Alone) && (during <= shortGap || alone())
	defer func() { p.own = false }()
	switch {
	case measured && during <= shortGap && !p.sheet.cutBegins(e.at, g.until):
		watts := float32(drawn-supplied) * float32(protocol.Hour) / float32(during)
		for m, baseline := range g.baselines {
			if byPhase {
				baseline += sample.Phase
			}
			p.post(m, g.part(m), baseline, watts, confirmed)
		}
	case measured:
		g.findPlans(held)
		g.fill(60*float32(drawn), 60*float32(supplied), p)
	case e.unheard && alone(): // it has only now joined, so there is nothing to estimate
	default:
		g.findPlans(held)
		g.estimate(p, 0)
	}
	e.moveTo(sample, held(e.slot))
	e.protection = protection{}
	e.earlier, e.heaterEarlier, e.sent, e.kept = held(e.slot), heaterPlan(sample, held), nil, nil
}

// estimate posts what the device has probably done since it was booked, and leaves that open.
func (e *entry) estimate(sample *forecast.Sample, until protocol.Instant, held forecast.Held, p *poster, overrideRate float32) {
	if e.at < until {
		g := gap{entry: e, sample: sample, until: until}
		g.findPlans(held)
		g.estimate(p, overrideRate)
	}
}
