package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/protocol"
)

// A cut is the difference of two loads, and is out by whatever the forecast of the first is. So each lesson is first used as
// a test: how much more did a section's heaters draw than their models said? Promises keep a margin for what that has lately come to.

const (
	// misfitLessons is about how many lessons a misfit remembers.
	misfitLessons = float32(60 / lessonMinutes)
	// About misfitStays of it is still there in the next hours, and that fades over misfitMinutes. These are from journal/an-honest-promise.md.
	misfitStays, misfitMinutes = 0.5, 240
)

// misfit is how a section's heaters have lately stood to their models, while they were left alone. Both are in shares of their normal draw.
type misfit struct {
	missed mean `wire:"1"`
	// chance is the variance of one lesson's miss, going by how the homes differ.
	chance mean `wire:"2"`
}

// misfitSurvey sums one lesson, in watts.
type misfitSurvey struct{ homes, normal, missed, squares float32 }

// add takes a heater's lesson. One that is following a change of setpoint or a power cut is not forecast at its normal draw, and is left out.
func (s *misfitSurvey) add(d *device, l lesson, a thermal.Air) {
	if d.twin == nil {
		normal := d.plant.Normal(d.house, d.noEventSetpoint(), a)
		miss := l.watts - normal
		*s = misfitSurvey{s.homes + 1, s.normal + normal, s.missed + miss, s.squares + miss*miss}
	}
}

// take needs most of the section's heaters. Those that an event leaves alone are no fair sample.
func (m *misfit) take(s misfitSurvey, heaters float32) {
	const fewest = 100 // among fewer, one slow cycle passes for a misfit
	const most = 0.3   // a model's first minutes can be wild, and say little of it an hour later
	if s.homes >= max(fewest, heaters/2) && s.normal > 0 {
		m.missed.add(min(max(s.missed/s.normal, -most), most), misfitLessons)
		m.chance.add(s.squares/(s.normal*s.normal), misfitLessons)
	} else {
		m.missed.value *= 1 - float32(lessonMinutes)/misfitMinutes
	}
}

// beyondChance returns the size of its miss, less what the thermostats' cycles explain.
func (m *misfit) beyondChance() float32 {
	const sigmas, cycleLessons = 2, 4
	chance := m.chance.value / max(m.missed.count/cycleLessons, 1)
	return sqrt(max(m.missed.value*m.missed.value-sigmas*sigmas*chance, 0))
}

// weighMisfit fills in an outlook's Misfit, Tested and Misread.
func (s *section) weighMisfit(o *Outlook, now protocol.Minute) {
	var normal, misread float32
	for _, z := range s.zones {
		s.eachHeater(z, func(d *device) { normal, misread = normal+d.normal, misread+d.normal*d.scaleDoubt() })
	}
	o.Tested, o.Misread = s.misfit.missed.count/misfitLessons, misread/max(normal, 1)
	for block := range o.Misfit {
		o.Misfit[block] = misfitStays * s.misfit.beyondChance() * exp(-float32(max(middleOf(o.Start, block)-now, 0))/misfitMinutes)
	}
}
