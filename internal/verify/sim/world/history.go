package world

import (
	"math"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	historyHours = historyDays * 24
	historyPhase = -1
)

// History returns the week before the run, by the hour, as the utility knows it: what the
// transformer's meter read, and what the devices that its map puts there reported.
func (w *World) History(t int) grid.History {
	history := grid.History{Transformer: TransformerID(t), Start: w.calendar.first, Interval: 60}
	climate := w.feederOf(t).climate
	var load [historyHours]float64
	for home, traits := range w.homesOn(t) {
		past := w.livePast(traits, home, climate, &load)
		if _, wrong := w.misplaced[home]; !wrong {
			history.Devices = append(history.Devices, past...)
		}
	}
	for _, traits := range w.neighborsOn(t) {
		w.livePast(traits, 0, climate, &load)
	}
	for _, home := range w.strays[t] {
		traits := w.traitsOf(home, w.TransformerOf(home))
		history.Devices = append(history.Devices, w.livePast(traits, home, climate, new([historyHours]float64))...)
	}
	if meter := w.newMeter(t); meter != nil {
		noise := meter.noise / math.Sqrt(max(float64(protocol.Hour)/float64(meter.interval), 1))
		stream := meter.chance.Named("past")
		for _, mean := range load {
			history.Load = append(history.Load, protocol.Watts(mean*(1+noise*stream.Normal())))
		}
	}
	return history
}

// pastRoom sums what a thermostat knew.
type pastRoom struct {
	flaws *flaws
	// byRunTime says that its watts are its run time and its nameplate.
	byRunTime bool
	// energy is since the history began, in watt-milliseconds, and air is the sum over this hour's minutes.
	energy int64
	air    float64
	// counter is what its energy counter showed as this hour began.
	counter protocol.WattHours
	sum     float64 // of this hour's watts
}

// livePast runs a home through the week, adds its hourly mean watts to load, and returns what its devices reported.
func (w *World) livePast(t *traits, number int, zone *climate, load *[historyHours]float64) (past []grid.DeviceHistory) {
	devices := t.devices(number)
	for _, d := range devices {
		past = append(past, grid.DeviceHistory{Device: d.ID(), Power: make([]protocol.Watts, historyHours)})
	}
	minute := w.calendar.first
	c := w.conditions(zone, minute)
	h, rooms := w.newPlainHome(t, historyPhase, protocol.OneMinute, &c), make([]pastRoom, t.rooms)
	for i := range rooms {
		rooms[i].flaws, rooms[i].byRunTime = w.flawsOf(t, i, zone), w.onTimedHold(number)
	}
	for hour := range load {
		var total, battery, tank, car float64
		for range 60 {
			c = w.conditions(zone, minute)
			h.beginMinute(&h.physics, &c)
			heating, charging := t.tank.stepFree(&h.physics, &h.water, true), t.car.stepFree(&h.physics, &h.charging, true)
			homeLoad := h.other + heating + charging
			tank, car = tank+float64(heating), car+float64(charging)
			for i := range rooms {
				homeLoad += rooms[i].live(&h.physics, &h.plainRooms[i], protocol.Millis(minute-w.calendar.first)*protocol.OneMinute)
			}
			power := t.battery.stepFree(&h.physics, &h.stored, homeLoad)
			total, battery = total+float64(homeLoad+power), battery+float64(power)
			minute++
		}
		load[hour] += total / 60
		for i, d := range devices {
			switch d {
			case batteryOf(number):
				past[i].Power[hour] = protocol.Watts(math.Round(battery / 60))
			case tankOf(number):
				past[i].Power[hour] = protocol.Watts(math.Round(tank / 60))
			case chargerOf(number):
				past[i].Power[hour] = protocol.Watts(math.Round(car / 60))
			default:
				rooms[i].endHour(&past[i], hour)
			}
		}
	}
	if t.varies() && w.onTimedHold(number) { // its run time says nothing of its watts, so the utility imports none
		return past[t.rooms:]
	}
	return past
}

// live runs a room for a minute, and returns its true draw.
func (r *pastRoom) live(p *physics, room *plainRoom, timer protocol.Millis) protocol.Watts {
	before := room.air
	stages, draw := room.step(p, timer)
	if r.byRunTime {
		r.sum += float64(p.spec.Draw(stages))
	} else {
		r.sum += float64(p.known(stages, draw))
	}
	if mean := (before + room.air) / 2; r.flaws == nil {
		r.air += mean
	} else {
		r.air += r.flaws.temperature(centiC(mean)).C()
	}
	return draw
}

// endHour reports the hour's means. A flawed device's power is the rise of its counter.
func (r *pastRoom) endHour(past *grid.DeviceHistory, hour int) {
	past.Power[hour], past.Indoor = protocol.Watts(math.Round(r.sum/60)), append(past.Indoor, centiC(r.air/60))
	if r.flaws != nil {
		r.energy += int64(r.sum) * int64(protocol.OneMinute)
		counter := r.flaws.energy(r.energy)
		past.Power[hour], r.counter = protocol.Watts(counter-r.counter), counter
	}
	r.sum, r.air = 0, 0
}
