package intake

import "northmere.example/rebound/protocol"

// lag finds watts that follow each start and stop some minutes after a fine total has shown it.
type lag struct {
	late bool `wire:"1"`

	// In the minute that is being gathered, its total has risen by so many watt-hours, and its watts have claimed so many.
	during        protocol.Millis `wire:"-"`
	rise, claimed float32         `wire:"-"`
	// running is what the two last agreed on, and agreedFor for how many minutes.
	running   bool `wire:"-"`
	agreedFor int  `wire:"-"`
	// ahead is the watt-hours by which its total has since led its watts, and pace what that last rose by in a minute.
	ahead, pace float32 `wire:"-"`
	// uncounted is the minutes of running that its watts have claimed since its total last moved.
	uncounted int `wire:"-"`
	// verdict is what the last switch showed, 1 for late and -1 for not, until the two have agreed for long enough after it.
	verdict int8 `wire:"-"`
}

// add takes the time since the last report, and the watt-hours that each figure gives for it.
func (l *lag) add(during protocol.Millis, rise, claimed, idle float32) {
	// A coarse total does not move in each of steadyMinutes, nor fall behind by more than one move.
	const steadyMinutes, leastLead, stuckMinutes = 3, 2.5, 65
	if l.during, l.rise, l.claimed = l.during+during, l.rise+rise, l.claimed+claimed; l.during < protocol.OneMinute {
		return
	}
	counts, claims := l.rise > idle*hours(l.during), l.claimed > idle*hours(l.during)
	if counts {
		l.pace, l.uncounted = max(l.rise, l.pace/2), 0
	} else if claims {
		l.uncounted++
		l.late = l.late && l.uncounted < stuckMinutes
	}
	switch {
	case counts != claims && claims == l.running:
		l.ahead, l.verdict = l.ahead+abs(l.rise-l.claimed), 0
	case counts != claims:
		l.ahead, l.verdict = l.ahead-abs(l.rise-l.claimed), 0
	case counts != l.running:
		if l.verdict = 0; l.agreedFor >= steadyMinutes {
			if l.verdict = -1; l.ahead > leastLead*l.pace {
				l.verdict = 1
			}
		}
		l.running, l.agreedFor, l.ahead = counts, 1, 0
	case l.ahead != 0:
		l.agreedFor, l.ahead = 1, 0
	default:
		if l.agreedFor++; l.agreedFor == steadyMinutes && l.verdict != 0 {
			l.late = l.verdict > 0
		}
	}
	l.during, l.rise, l.claimed = 0, 0, 0
}

// watchLag takes a heater's report. Whatever late watts have added to its total is taken off again.
func (e *Energy) watchLag(power, rise float32, during protocol.Millis, rating Rating) {
	was := e.lag.late
	switch {
	case e.totals.wild || rise > 0 && !PossibleEnergy(protocol.WattHours(rise), protocol.Watts(rating.Most), during):
		e.lag = lag{} // such a total cannot serve alone
	case during > longestStep || rise < 0:
		e.lag = lag{late: was}
	default:
		e.lag.add(during, rise, power*hours(during), rating.idle())
	}
	if e.lag.late && !was {
		e.Drawn.restart(e.Drawn.shown)
		e.Drawn.Step = 0
	}
}

// idle returns the most watts that controls, a fan or a crankcase heater take. Totals often leave those out.
func (r Rating) idle() float32 { return min(r.Most/10, 250) }

// Late reports whether its watts come so long after its total that only the total is used.
func (e *Energy) Late() bool { return e.lag.late }

func (e *Energy) byTotalAlone() bool { return e.watts.wild || e.lag.late }
