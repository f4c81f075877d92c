package forecast

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// fewestPages is the length from which a diary is audited, and provenPages that from which it shows whether there are walls.
const fewestPages, provenPages = 3, 9

// diary is what a house did in its last lessons. The pages are never changed in place.
type diary struct {
	pages []page `wire:"1,columns,delta"`
	// until is the minute in which the last page was written, and first the reading before the first page.
	until protocol.Minute `wire:"2"`
	first protocol.CentiC `wire:"3"`
	// at and drawn are from the report that ended the last page.
	at    protocol.Instant   `wire:"4"`
	drawn protocol.WattHours `wire:"5"`
	kind  grid.Kind          `wire:"6"`
	own   thermal.Own        `wire:"7"`
	// warmth is its own free heat when it was last left alone, and size is as in thermal.Account. That is zero until it is audited.
	warmth float32 `wire:"8"`
	size   float32 `wire:"9"`
	// walls is their temperature before the first page. For the first hour it is the mean of the readings, of which it counts settled.
	walls   float32 `wire:"10"`
	settled int32   `wire:"11"`
	level   mean    `wire:"-"`
	since   timing  `wire:"-"`
}

type page struct {
	// watts is the mean draw, and level that while its main stage ran alone. level is zero in a silence.
	watts   protocol.Watts  `wire:"1"`
	level   protocol.Watts  `wire:"2"`
	seconds int32           `wire:"3"`
	indoor  protocol.CentiC `wire:"4"`
	// setpoint is zero unless its unit was holding the room there.
	setpoint protocol.CentiC `wire:"6"`
	telling  int32           `wire:"5"` // 1 if it is, as in thermal.Entry
	// late is the hundredths of the page by which its heat came after the middle.
	late int32 `wire:"7"`
	// thaws is 1 if its strips would have run in a defrost, and in nothing else.
	thaws int32 `wire:"4460,since7"`
}

// timing is when a heater has drawn since its last page. Light air forgets much of its heat within one. A run that ends
// early in a page follows a page of heat, so a mean alone would make the air seem to forget faster than it does.
type timing struct {
	// It had drawn so many watt-hours after so many hours. moment sums each of them times its hour.
	drawn, hours, moment float32
}

func (t *timing) add(drawn, hours float32) {
	*t = timing{drawn, hours, t.moment + (drawn-t.drawn)*(hours+t.hours)/2}
}

func (t *timing) hundredthsLate() int32 {
	if t.drawn <= 0 {
		return 0
	}
	return int32(min(max(100*t.moment/(t.drawn*t.hours), 0), 100)+0.5) - 50
}

// keepDiary takes the minute's report.
func (d *device) keepDiary(now protocol.Instant, due bool) {
	const longestSilence = 3 * protocol.Hour
	// A diary outlasts a short power cut. One that began afresh would take a street of rooms that cool in step for a change of weather.
	const longestOutage = 30
	if d.At == 0 || d.silent(now) || d.Adrift {
		return
	}
	y, power := d.diary, float32(d.lastPower())
	if y != nil {
		if y.since.add(float32(d.Drawn-y.drawn), hours(d.At.Sub(y.at))); !d.off(power) && !d.stripsRun(power) {
			y.level.add(power, unlimited)
		}
	}
	// A new owner has heard nobody when its first page is due. Two pages that are written together would tell nothing.
	late := y != nil && (now.Minute()-y.until)/lessonMinutes == 1 && d.quietUntil >= y.until+lessonMinutes && d.lesson.at == d.At
	if !due && !late || y != nil && d.At <= y.at {
		return
	}
	next := diary{until: now.Minute() / lessonMinutes * lessonMinutes, first: d.indoor, at: d.At, drawn: d.Drawn, kind: d.plant.Kind, walls: d.wallTemperature()}
	if d.diary = &next; y == nil || y.kind != next.kind {
		return
	}
	next.own, next.warmth, next.size = y.own, y.warmth, y.size
	during, count := d.At.Sub(y.at), int((next.until-y.until)/lessonMinutes)
	if count < 1 || during > longestSilence || d.PowerBackAt >= y.at.Minute() && d.PowerBackAt-d.PowerCutAt > longestOutage || !intake.PossibleEnergy(d.Drawn-y.drawn, protocol.Watts(d.most()), during) {
		return
	}
	p, before := page{watts: protocol.Watts(float32(d.Drawn-y.drawn) / hours(during)), seconds: int32(during/protocol.Second) / int32(count)}, y.first
	// A unit that is off or flat out answers no draught. If such pages said nothing of the house, its free heat would have to explain them.
	// An inverter's rests go with its runs at its least, which tell nothing.
	const flatOut = 0.97
	p.level = protocol.Watts(y.level.value)
	if count == 1 && d.showsDefrosts() {
		p.thaws = 1
	}
	main, _ := d.stages(p)
	between := (d.steers() || !d.off(main)) && main < flatOut*d.nameplate.Rated
	steered := d.undisturbed(now) && between && (d.steers() || d.pumps() && !d.unit.switches)
	if count == 1 && !steered {
		p.telling, p.late = 1, y.since.hundredthsLate()
	} else if apart := celsius(d.setpoint - d.indoor); steered && max(apart, -apart) < d.step() && !d.off(power) {
		p.setpoint = d.setpoint
	}
	if len(y.pages) > 0 {
		before = y.pages[len(y.pages)-1].indoor
	}
	next.first, next.pages = y.first, slices.Grow(slices.Clip(y.pages), count)
	for i := range count {
		p.indoor = before + (d.indoor-before)*protocol.CentiC(i+1)/protocol.CentiC(count)
		next.pages = append(next.pages, p)
	}
	const firstHour = 12
	if next.walls, next.settled = y.walls, firstHour; y.settled < firstHour && d.undisturbed(now) && !d.echoes(now.Minute()) {
		next.settled = y.settled + 1
		next.walls += (celsius(d.indoor) - y.walls) / float32(next.settled)
	}
	for len(next.pages) > thermal.AuditSteps {
		rate := d.transformer.zone.audit.Body(&next.own, 1, 1).WallRate
		next.walls += (celsius(next.first+next.pages[0].indoor)/2 - next.walls) * (1 - exp(-rate*thermal.AuditHours))
		next.first, next.pages = next.pages[0].indoor, next.pages[1:]
	}
}

// account appends the entries of its diary that fall in the audit's steps, given the air of each.
func (d *device) account(until protocol.Minute, air *[thermal.AuditSteps]thermal.Air, entries []thermal.Entry) thermal.Account {
	y := d.diary
	from := thermal.AuditSteps - int((until-y.until)/lessonMinutes) - len(y.pages)
	h := thermal.Account{Own: &y.own, From: max(from, 0), Loss: d.house.Loss * d.plant.Rated / 1000, Grain: d.step(), Steers: d.steers(), Gap: celsius(y.first) - y.walls}
	before := y.first
	for i, p := range y.pages {
		if step := from + i; step >= 0 && step < thermal.AuditSteps {
			a, share := air[step], float32(p.seconds)/3600/thermal.AuditHours
			heat, perBend := d.plant.Heat(float32(p.watts), a)*d.plant.Rated/1000, float32(0)
			if d.mirror != nil {
				main, strips := d.stages(p)
				heat, perBend = d.mirroredUnit().Heat(main, float32(p.level), a)
				heat = heat*d.heatingShare(p) + strips/1000 + d.thawOverstated(a)
			}
			spare := heat - h.Loss*(celsius(before+p.indoor)/2-a.Balance)
			entries = append(entries, thermal.Entry{Spare: share * spare, PerBend: share * perBend, Late: share * heat * float32(p.late) / 100,
				Rise: celsius(p.indoor - before), Telling: p.telling > 0,
				Held: p.setpoint != 0, Short: celsius(p.setpoint - p.indoor)})
		}
		before = p.indoor
	}
	h.Entries = entries
	return h
}

// freeHeat returns the house's own. Under a plan it may lose what it had beyond its neighbours, and as much more as shade could explain.
// Any more would let an open window earn pay.
func (y *diary) freeHeat() float32 {
	const mostDegrees = 4
	return max(y.own.Warmth(), min(y.warmth, 0)-mostDegrees)
}
