package forecast

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// tally marks the hours from which histories have taught one device, so that none is learned twice.
type tally struct {
	first int32   `wire:"1"`       // days since 1970
	days  []int32 `wire:"3,delta"` // a bit for each hour
}

const talliedDays = 2*profileDays + 1

func dayOf(start protocol.Minute) int32 { return int32(start / (60 * hoursPerDay)) }

func (t *tally) hours(day int32) int32 {
	if i := int(day - t.first); i >= 0 && i < len(t.days) {
		return t.days[i]
	}
	return 0
}

func (t *tally) has(start protocol.Minute) bool { return t.hours(dayOf(start))&(1<<hourOf(start)) != 0 }

// add forgets the days that are too long before the last to be learned from.
func (t *tally) add(start protocol.Minute) {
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
		days := make([]int32, last-first+1)
		for i := range days {
			days[i] = t.hours(first + int32(i))
		}
		t.first, t.days = first, days
	}
	t.days[day-first] |= 1 << hourOf(start)
}

// importedDraws is what histories say that one device drew, in the hours that its transformer keeps.
// A kept hour has only the sum, which is added up again when a file has some of the devices.
type importedDraws struct {
	device string          `wire:"1"`
	from   protocol.Minute `wire:"2"`
	steps  []int16         `wire:"3,delta"` // of importedWatts, or notKept
	// estimated says that they are its share of sums that an earlier release kept.
	estimated bool `wire:"4"`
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

// keepImported keeps a device's draws for those of their hours that are kept.
func (t *transformer) keepImported(device string, start protocol.Minute, power series) {
	d := t.importedOf(device)
	for hour := range power.hours {
		if at := start + protocol.Minute(60*hour); t.kept.find(at) != nil {
			if d == nil {
				t.imported = append(t.imported, importedDraws{device: device})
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
