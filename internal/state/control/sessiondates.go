package control

import "northmere.example/rebound/protocol"

// If a Sweep finds a session with more than its length left, either it began on clocks that were ahead, or the present
// time is the wrong one. So it is shortened, but a timer then follows it, and gives back what a wrong time has taken.

// sessionTimersTold bounds what servers tell each other with the time. Beyond it, a leader has only the timers that it has heard itself.
const sessionTimersTold = 256

// SessionAge says exactly how long ago the Length of a session began.
type SessionAge struct {
	Since Timer           `wire:"1"`
	Age   protocol.Millis `wire:"2"`
}

// SessionAges returns what a Sweep needs of the timers.
func (s *State) SessionAges(ages Ages) (list []SessionAge) {
	for _, since := range s.sessionTimers() {
		if age, exact := ages(since); exact {
			list = append(list, SessionAge{since, age})
		}
	}
	return list
}

// sessionTimers returns those of the sessions that have been shortened.
func (s *State) sessionTimers() (readings []Timer) {
	for i := range s.signOn.sessions.rows {
		if session := &s.signOn.sessions.rows[i]; session.followed {
			readings = append(readings, session.since)
		}
	}
	return readings
}

// redateSessions leaves none more than its length. Without a timer, it only shortens.
func (s *State) redateSessions(now protocol.Instant, ages []SessionAge) {
	timed := map[Timer]protocol.Millis{}
	for _, a := range ages {
		timed[a.Since] = a.Age
	}
	for _, session := range s.signOn.sessions.rows {
		age, exact := timed[session.since]
		end := now.Add(session.Length - age)
		if session.Length != 0 && (session.Until.Sub(end) > protocol.OneMinute || exact && end > max(now, session.Until)) {
			session.endAt(end)
			s.signOn.sessions.put(session)
		}
	}
}

// endAt moves its end, but never past the one that it was given at first.
func (i *SignIn) endAt(end protocol.Instant) {
	first := i.Until.Add(i.taken)
	i.Until = min(end, first)
	i.taken, i.followed = first.Sub(i.Until), true
}
