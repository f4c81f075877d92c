package forecast

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// tally is what histories have taught one device, by days of UTC, so that no hour is learned twice and a correction is noticed.
type tally struct {
	first int32       `wire:"1"` // days since 1970
	days  []taughtDay `wire:"4,columns"`
	// rated is the nameplate that they were learned under.
	rated float32 `wire:"541"`
	// since is about when the house began to learn from reports, or zero if that is long ago.
	since protocol.Minute `wire:"542"`
}

type taughtDay struct {
	hours int32  `wire:"1"` // a bit for each
	check uint32 `wire:"2"` // the sum of their checksums
	// draw and lift are the sums that the house was learned from, in importedWatts and tenths of a degree. lift is zero if they are unknown.
	draw int32 `wire:"541"`
	lift int32 `wire:"542"`
}

const talliedDays = 2*profileDays + 1

func dayOf(start protocol.Minute) int32 { return int32(start / (60 * hoursPerDay)) }

func (t *tally) on(day int32) taughtDay {
	if i := int(day - t.first); i >= 0 && i < len(t.days) {
		return t.days[i]
	}
	return taughtDay{}
}

func (t *tally) has(start protocol.Minute) bool {
	return t.on(dayOf(start)).hours&(1<<hourOf(start)) != 0
}

// add forgets the days that are too long before the last to be learned from.
func (t *tally) add(start protocol.Minute, hour taughtDay) {
	day := dayOf(start)
	if len(t.days) == 0 {
		t.first = day
	}
	last := max(day, t.first+int32(len(t.days))-1)
	first := max(min(day, t.first), last-talliedDays+1)
	if day < first {
		return
	}
	if first != t.first || int(last-first) >= len(t.days) {
		days := make([]taughtDay, last-first+1)
		for i := range days {
			days[i] = t.on(first + int32(i))
		}
		t.first, t.days = first, days
	}
	to := &t.days[day-first]
	*to = taughtDay{to.hours | 1<<hourOf(start), to.check + hour.check, to.draw + hour.draw, to.lift + hour.lift}
}

func (t *tally) count() (hours int) {
	for _, day := range t.days {
		hours += bits.OnesCount32(uint32(day.hours))
	}
	return hours
}

// review takes the latest figures for hours that were taught before. It reports whether any has changed since the last review, and
// whether they differ from what taught the house by enough to matter.
// Only days that are there whole can be compared. If none is, a day's worth of hours is taken to differ.
func (t *tally) review(again *tally, known float32) (changed, misled bool) {
	var latest, taught usage
	for i, now := range again.days {
		day := again.first + int32(i)
		if was := t.on(day); now.hours != 0 && now.hours == was.hours {
			changed, misled = changed || now.check != was.check, misled || was.lift == 0
			latest.add(now)
			taught.add(was)
			t.days[day-t.first].check = now.check
		}
	}
	if latest.lift == 0 {
		return again.count() >= hoursPerDay, again.count() >= hoursPerDay
	}
	return changed, misled || latest.differs(taught, known)
}

// usage sums the draw and the lift of some hours, whose ratio stands for a house's loss.
type usage struct{ draw, lift float32 }

func (u *usage) add(day taughtDay) {
	u.draw, u.lift = u.draw+float32(day.draw), u.lift+float32(day.lift)
}

// differs reports whether one in place of the other would matter to a house that is known from so many degree-hours.
func (u *usage) differs(other usage, known float32) bool {
	const matters = 0.02 // of its loss
	a, b, share := u.draw*other.lift, other.draw*u.lift, min(max(u.lift, other.lift)/10/known, 1)
	return share*max(a-b, b-a) > matters*max(a, b)
}

// taught stands for all that one hour of a history teaches the i'th of the transformer's devices. Its figures are rounded as they are kept.
func (p *past) taught(i, hour int, d *device) taughtDay {
	indoor, known := p.indoor[i].at(hour)
	draw, room, balance := importedSteps(p.power[i].value[hour]), roomSteps(indoor, known), keptDegrees(p.air[hour].Balance)
	packed := binary.LittleEndian.AppendUint32(make([]byte, 0, 12), math.Float32bits(d.nameplate.Most()))
	for _, figure := range [...]int16{int16(hourOf(p.minute(hour))), draw, room, balance} {
		packed = binary.LittleEndian.AppendUint16(packed, uint16(figure))
	}
	if indoor = roomStep * float32(room); !known {
		indoor = celsius(usualSetpoint)
	}
	return taughtDay{check: crc32.Checksum(packed, crc32.IEEETable), draw: int32(draw), lift: int32(max(keptDegrees(indoor)-balance, 1))}
}

// importedDraws is what histories say that one device drew, in the hours that its transformer keeps.
// A kept hour has only the sum, which is added up again when a file has some of the devices.
type importedDraws struct {
	device string          `wire:"1"`
	from   protocol.Minute `wire:"2"`
	steps  []int16         `wire:"3,delta"` // of importedWatts, or notKept
	// estimated says that they are its share of sums that an earlier release kept.
	estimated bool   `wire:"4"`
	home      string `wire:"5"`
	heats     bool   `wire:"6"`
	// rooms has the temperatures that came with the first so many steps, in roomSteps.
	rooms []int16 `wire:"541,delta"`
	// takenBack says that the device has left, and that the transformer's gains no longer have its share.
	takenBack bool `wire:"621"`
}

const importedWatts = 25

func importedSteps(watts float32) int16 { return keep(watts * keptWatts / importedWatts) }

func (d *importedDraws) at(start protocol.Minute) (watts float32, known bool) {
	if d == nil || start < d.from || int((start-d.from)/60) >= len(d.steps) {
		return 0, false
	}
	steps := d.steps[(start-d.from)/60]
	return importedWatts * float32(steps), steps != notKept
}

func (d *importedDraws) room(start protocol.Minute) int16 {
	if d == nil || start < d.from || int((start-d.from)/60) >= len(d.rooms) {
		return notGiven
	}
	return d.rooms[(start-d.from)/60]
}

func (d *importedDraws) set(start protocol.Minute, watts float32) {
	if len(d.steps) == 0 {
		d.from = start
	}
	if start < d.from {
		d.rooms = append(make([]int16, (d.from-start)/60), d.rooms...)
		d.from, d.steps = start, append(slices.Repeat([]int16{notKept}, int((d.from-start)/60)), d.steps...)
	}
	for int((start-d.from)/60) >= len(d.steps) {
		d.steps = append(d.steps, notKept)
	}
	d.steps[(start-d.from)/60] = importedSteps(watts)
}

func (d *importedDraws) give(start protocol.Minute, watts float32, room int16) {
	d.set(start, watts)
	d.rooms = append(d.rooms, make([]int16, len(d.steps)-len(d.rooms))...)
	d.rooms[(start-d.from)/60] = room
}

// forget drops all but the keptHours before a minute, and any later. It reports whether some are left.
func (d *importedDraws) forget(until protocol.Minute) bool {
	old := min(max(int((until-d.from)/60)-keptHours, 0), len(d.steps))
	d.from, d.steps, d.rooms = d.from+protocol.Minute(60*old), d.steps[old:], d.rooms[min(old, len(d.rooms)):]
	return len(d.steps) > 0
}

func (t *transformer) importedOf(device string) *importedDraws {
	if i := slices.IndexFunc(t.imported, func(d importedDraws) bool { return d.device == device }); i >= 0 {
		return &t.imported[i]
	}
	return nil
}

// passOnImported gives the draws of a device that has been replaced to its successor, which does the same work.
func (t *transformer) passOnImported(devices []device) {
	for _, slot := range t.slots {
		d := &devices[slot]
		if t.importedOf(d.id) != nil {
			continue
		}
		if i := slices.IndexFunc(t.imported, func(old importedDraws) bool {
			return old.home == d.home && old.heats == d.plant.Heats() && !slices.ContainsFunc(t.slots, func(s grid.Slot) bool { return devices[s].id == old.device })
		}); i >= 0 {
			t.imported[i].device = d.id
		}
	}
}

// keepImported keeps a device's draws for those of their hours that are kept.
func (t *transformer) keepImported(of *device, start protocol.Minute, power, indoor series) {
	d := t.importedOf(of.id)
	for hour := range power.hours {
		if at := start + protocol.Minute(60*hour); t.kept.find(at) != nil {
			if d == nil {
				t.imported = append(t.imported, importedDraws{device: of.id, home: of.home, heats: of.plant.Heats()})
				d = &t.imported[len(t.imported)-1]
			}
			room := roomSteps(indoor.at(hour))
			if d.give(at, power.value[hour], room); of.carried != nil {
				of.carried.give(at, power.value[hour], room)
			}
		}
	}
}

// forgetImported drops the draws of hours that are no longer kept.
func (t *transformer) forgetImported() {
	for i := range t.imported {
		t.imported[i].forget(t.kept.until)
	}
	t.forgetCarried(t.kept.until)
	t.imported = slices.DeleteFunc(t.imported, func(d importedDraws) bool { return len(d.steps) == 0 })
}
