package forecast

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestTheForecastHasThermostatsTrailAWind(t *testing.T) {
	s := newStreet(600)
	for i := range s.homes {
		s.homes[i].wattHoursPerC *= 2
	}
	s.learn(s.history())
	s.run(60)
	s.outdoor -= 8
	s.run(30)
	const minutes = 45
	var forecast, normal, drawn float64
	for _, h := range s.view().Heaters {
		for m := range protocol.Minute(minutes) {
			forecast, normal = forecast+float64(h.NoEvent(s.now.Minute()+m)), normal+float64(h.Normal(s.now.Minute()+m))
		}
	}
	for range minutes {
		s.run(1)
		drawn += s.load - s.other
	}
	if near(t, "the forecast, as a share of the draw", forecast/drawn, 1, 0.06); normal < 1.1*drawn {
		t.Errorf("the normal draw is only %.2f of it", normal/drawn)
	}
}
