package forecast

import "northmere.example/rebound/internal/decide/forecast/thermal"

// A coarse sensor takes days to show how fast its house warms, and hourly history makes that a tenth or two too slow.
// But the rounding of a thousand sensors cancels within the hour, so they are corrected together.

// pace is how much faster a zone's houses with coarse sensors warm and cool than their own evidence says, as a share.
type pace struct {
	faster float32 `wire:"1"`
	// weight is the precision that lessons have added to the prior's.
	weight float32 `wire:"2"`
}

// paceSurvey regresses how much more the houses warmed than their models on how much those have them warm.
type paceSurvey struct{ homes, together, alone, noise float32 }

func (s *paceSurvey) add(d *device, l lesson, a thermal.Air) {
	miss := d.miss(l, a)
	rise := l.rise - miss
	s.homes, s.together, s.alone, s.noise = s.homes+1, s.together+rise*miss, s.alone+rise*rise, s.noise+rise*rise*max(rise, -rise)*d.step()
}

// correct takes a survey, by a Kalman filter.
func (p *pace) correct(s paceSurvey) {
	const spread, keep, most = 0.3, 1 - float32(lessonMinutes)/(6*60), 0.6
	if s.homes < fewestHomes || s.noise == 0 {
		return
	}
	weight := s.alone * s.alone / s.noise
	p.weight = keep*p.weight + weight
	p.faster = min(max(p.faster+(1+p.faster)*s.together/s.alone*weight/(p.weight+1/(spread*spread)), -most), most)
}

// rebase takes word that the houses' own evidence has made them faster by a ratio, so that it is not counted twice.
func (p *pace) rebase(ratio float32) {
	if p.weight > 0 {
		p.faster = (1+p.faster)/ratio - 1
	}
}

// paced reports whether the zone's pace applies to the house. Light air crosses a sensor's steps often enough to show its own.
func (d *device) paced() bool { return !d.seesFinely() && !d.house.Heavy() }

// leastCoarseExchange is the least that coarse sensors can tell from their own steps.
const leastCoarseExchange = 0.3

// firstLessons are enough to show a house's walls.
const firstLessons = 6

// showsWalls counts a lesson, and reports whether it can show the house's walls. Through a coarse sensor only light air
// can, and not at first: a reading that has just moved stands still for a while, as if walls were holding the air back.
func (d *device) showsWalls(a thermal.Air) bool {
	d.lessons = min(d.lessons+1, firstLessons)
	fullRise := d.house.Warming * d.plant.Output(a) * float32(lessonMinutes) / 60
	return d.seesFinely() || d.house.Heavy() || d.lessons == firstLessons && fullRise > d.step()/3
}
