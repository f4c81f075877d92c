package control_test

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

func TestLateWeatherForOtherHoursIsTaken(t *testing.T) {
	c := loaded(t)
	now := c.now.Minute()
	feed := func(stamp uint64, from, until protocol.Minute) *control.Command {
		return &control.Command{Stamp: stamp, Change: &control.SetWeather{Zones: []grid.Weather{weatherAt("coast", now+60*from, now+60*until)}}}
	}
	c.must(feed(0, -168, 48))
	stamp := c.state.Index()
	for range 300 {
		c.must(feed(0, 24, 48))
	}
	for _, day := range []protocol.Minute{1, 7, 2, 6, 3, 5, 4} {
		c.must(feed(stamp, -24*day, -24*day+23))
	}
	c.expect(control.Overtaken, feed(stamp, 30, 31))

	// Feeds that are no longer told apart still stand.
	for hour := range protocol.Minute(300) {
		c.must(feed(0, 100+hour, 101+hour))
	}
	c.expect(control.Overtaken, feed(stamp, 30, 31))
}
