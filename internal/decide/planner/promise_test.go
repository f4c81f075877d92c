package planner

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// forecastDays says that the weather will stay as it is for so many days.
func (s *street) forecastDays(days protocol.Minute) {
	points := []grid.Temperature{{At: s.now - 2*protocol.Horizon, Outdoor: outdoors * 100}, {At: s.now + days*protocol.Horizon, Outdoor: outdoors * 100}}
	s.models.SetWeather(grid.Weather{Zone: "zone", Points: points})
}

func TestASectionOfALargeEventKeepsLessInHandThanItWouldAlone(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 10, roomy, 0)
	s.models.SetPastOverrides(0, 20_000)
	order := s.order(10, 60, 100_000)
	alone := s.offer(order)
	order.Pool = 100_000
	pooled := s.offer(order)
	if pooled.Firm <= alone.Firm || pooled.Expected <= pooled.Firm || pooled.Expected > alone.Expected*101/100 || pooled.Expected < alone.Expected*99/100 {
		t.Errorf("alone it promises %d W and expects %d, and in a large event %d and %d", alone.Firm, alone.Expected, pooled.Firm, pooled.Expected)
	}
}

func TestTheMarginGrowsWithTheForecastsRange(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, roomy, 0)
	share := func(days protocol.Minute) float64 {
		offer := s.offer(s.order(days*protocol.Horizon+10, 120, 100_000))
		return float64(offer.Firm) / float64(offer.Expected)
	}
	s.forecastDays(8)
	today, tomorrow, nextWeek := share(0), share(1), share(6)
	s.forecastDays(2)
	if unforecast := share(6); today <= tomorrow || tomorrow <= nextWeek || nextWeek <= unforecast || unforecast < 0.59 {
		t.Errorf("of what is expected it promises %.2f today, %.2f tomorrow, %.2f in six days, and %.2f then with no forecast", today, tomorrow, nextWeek, unforecast)
	}
}
