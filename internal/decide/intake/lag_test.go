package intake

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestOnlyWattsThatFollowAFineTotalAreLate(t *testing.T) {
	const never = 1 << 30
	watts := func(minute int) protocol.Watts { return protocol.Watts(3000 * ((minute + 100) / 50 % 2)) }
	for _, c := range []struct {
		wattsLag, totalLag, step, sticksAt, mendedAt int
		late                                         bool
	}{
		{0, 0, 1, never, never, false},
		{20, 0, 1, never, never, true},
		{0, 20, 1, never, never, false},
		{0, 0, 100, never, never, false},
		{0, 0, 1000, never, never, false},
		{20, 0, 1, 300, never, false},
		{20, 0, 1, never, 300, false},
	} {
		var e Energy
		total, rating := 5000, Rating{Most: 3000}
		e.Start(&protocol.Report{Drawn: 5000}, rating)
		for minute := range 600 {
			if minute < c.sticksAt {
				total += int(watts(minute-c.totalLag)) / 60
			}
			r := protocol.Report{Power: watts(minute), Drawn: protocol.WattHours(total / c.step * c.step)}
			if minute < c.mendedAt {
				r.Power = watts(minute - c.wattsLag)
			}
			e.Read(&r, protocol.OneMinute, rating)
		}
		if e.Late() != c.late {
			t.Errorf("%+v: late is %v", c, e.Late())
		}
	}
}
