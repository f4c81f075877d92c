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
}

type taughtDay struct {
	hours int32  `wire:"1"` // a bit for each
	check uint32 `wire:"2"` // the sum of their checksums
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
func (t *tally) add(start protocol.Minute, check uint32) {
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
	to.hours, to.check = to.hours|1<<hourOf(start), to.check+check
}

// correctedBy reports whether a history, of which again has the hours that were taught before, differs from what taught them.
// Only days that it has whole can be compared. If it has none whole but a day's worth of hours, it is taken to differ.
func (t *tally) correctedBy(again *tally) bool {
	compared, hours := false, 0
	for i, now := range again.days {
		was := t.on(again.first + int32(i))
		if hours += bits.OnesCount32(uint32(now.hours)); now.hours != 0 && now.hours == was.hours {
			if compared = true; now.check != was.check {
				return true
			}
		}
	}
	return !compared && hours >= hoursPerDay
}

// checksum stands for all that one hour of a history teaches the i'th of the transformer's devices.
func (p *past) checksum(i, hour int, d *device) uint32 {
	var indoor float32
	if seen := p.indoor[i]; hour < len(seen.known) && seen.known[hour] {
		indoor = seen.value[hour]
	}
	packed := make([]byte, 0, 20)
	for _, figure := range []float32{float32(hourOf(p.minute(hour))), p.power[i].value[hour], indoor, p.air[hour].balance, d.nameplate.rated} {
		packed = binary.LittleEndian.AppendUint32(packed, math.Float32bits(figure))
	}
	return crc32.Checksum(packed, crc32.IEEETable)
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

func (d *importedDraws) set(start protocol.Minute, watts float32) {
	if len(d.steps) == 0 {
		d.from = start
	}
	if start < d.from {
		d.from, d.steps = start, append(slices.Repeat([]int16{notKept}, int((d.from-start)/60)), d.steps...)
	}
	for int((start-d.from)/60) >= len(d.steps) {
		d.steps = append(d.steps, notKept)
	}
	d.steps[(start-d.from)/60] = importedSteps(watts)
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
			return old.home == d.home && old.heats == d.plant.heats() && !slices.ContainsFunc(t.slots, func(s grid.Slot) bool { return devices[s].id == old.device })
		}); i >= 0 {
			t.imported[i].device = d.id
		}
	}
}

// keepImported keeps a device's draws for those of their hours that are kept.
func (t *transformer) keepImported(of *device, start protocol.Minute, power series) {
	d := t.importedOf(of.id)
	for hour := range power.hours {
		if at := start + protocol.Minute(60*hour); t.kept.find(at) != nil {
			if d == nil {
				t.imported = append(t.imported, importedDraws{device: of.id, home: of.home, heats: of.plant.heats()})
				d = &t.imported[len(t.imported)-1]
			}
			d.set(at, power.value[hour])
		}
	}
}

// forgetImported drops the draws of hours that are no longer kept.
func (t *transformer) forgetImported() {
	for i := range t.imported {
		d := &t.imported[i]
		old := min(max(int((t.kept.until-d.from)/60)-keptHours, 0), len(d.steps))
		d.from, d.steps = d.from+protocol.Minute(60*old), d.steps[old:]
	}
	t.imported = slices.DeleteFunc(t.imported, func(d importedDraws) bool { return len(d.steps) == 0 })
}
