package control_test

import (
	"testing"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/protocol"
)

// timed is a cluster with one session of 12 hours, and a timer that began with it.
type timed struct {
	*cluster
	began     protocol.Instant
	timerLost bool
}

func signedIn(t *testing.T, wrongBy protocol.Millis) *timed {
	c := &timed{cluster: newCluster(t, 1)}
	c.do(&control.Found{TokenHash: []byte("first")})
	c.began = c.now
	session := &control.SignIn{PutOperator: *admin("ann", "session", c.now.Add(wrongBy+12*protocol.Hour)), Settings: c.state.SignOn().Version, Length: 12 * protocol.Hour, Refresh: "a"}
	session.Likeness = "ann"
	c.after(0, wrongBy, session)
	return c
}

func (c *timed) after(elapsed, wrongBy protocol.Millis, change control.Change) {
	c.Helper()
	c.now = c.began.Add(elapsed + wrongBy)
	c.must(&control.Command{Change: change, TrustedAt: true, Proposed: control.Timer{Run: 7, Elapsed: elapsed.Duration()}})
	c.state = recode(c.T, c.state)
}

func (c *timed) sweepAfter(elapsed, wrongBy protocol.Millis) {
	c.Helper()
	c.after(elapsed, wrongBy, &control.Sweep{Sessions: c.state.SessionAges(func(timer control.Timer) (protocol.Millis, bool) {
		if c.timerLost {
			return 0, false
		}
		return elapsed - protocol.Millis(timer.Elapsed.Milliseconds()), true
	})})
}

func (c *timed) wantEnd(after protocol.Millis) {
	c.Helper()
	if session, err := c.state.Authenticate([]byte("session"), 1); err != nil || !session.Expires.Equal(c.began.Add(after).Time()) {
		c.Errorf("the session ends after %v, want %v; %v", session.Expires.Sub(c.began.Time()), after.Duration(), err)
	}
}

func TestATimeThatIsSetBackAndPutRightLeavesASessionItsLength(t *testing.T) {
	const hour = protocol.Hour
	c := signedIn(t, 0)
	for i, back := range []protocol.Millis{13 * hour, 100 * hour, 6 * hour} {
		elapsed := protocol.Millis(1+2*i) * hour
		c.sweepAfter(elapsed, -back)
		c.sweepAfter(elapsed+hour, 0)
		c.wantEnd(12 * hour)
	}
}

func TestNoLaterTimeLengthensASessionThatBeganOnClocksAhead(t *testing.T) {
	const hour = protocol.Hour
	for _, lost := range []bool{false, true} {
		c := signedIn(t, 13*hour)
		c.sweepAfter(0, 0)
		c.timerLost = lost
		for _, elapsed := range []protocol.Millis{5 * hour, 14 * hour} {
			c.sweepAfter(elapsed, 13*hour)
			c.sweepAfter(elapsed, 0)
			c.wantEnd(12 * hour)
		}
	}
}

func TestTheLastHourOfABlindSessionSurvivesATimeThatIsSetBack(t *testing.T) {
	const hour = protocol.Hour
	c := signedIn(t, 0)
	c.after(hour, -13*hour, &control.Reviewed{TokenHash: []byte("session"), Left: hour})
	c.after(hour+hour/4, -20*hour, &control.Reviewed{TokenHash: []byte("session"), Left: hour, After: 1})
	c.sweepAfter(hour+hour/2, 0)
	c.wantEnd(2 * hour)
}

func TestALeaderThatWasPausedUndoesNoLaterReview(t *testing.T) {
	c, hash := signedIn(t, 0), []byte("session")
	c.do(&control.Reviewed{TokenHash: hash, Refresh: "b"})
	for _, late := range []*control.Reviewed{{TokenHash: hash, Refresh: "a", Unanswered: true}, {TokenHash: hash, Lost: "its token was spent"}} {
		_, err := c.apply(&control.Command{Change: late})
		if open := c.state.Reviewable(c.now); err == nil || len(open) != 1 || open[0].Refresh != "b" {
			t.Errorf("%+v gave %v, and left %+v", late, err, open)
		}
	}
}

func TestTheProvidersYesGivesBackWhatItsDoubtsTookAndNoMore(t *testing.T) {
	const hour = protocol.Hour
	c, hash := signedIn(t, 0), []byte("session")
	c.after(hour, 0, &control.Reviewed{TokenHash: hash, Left: hour})
	c.after(hour+hour/4, 0, &control.Reviewed{TokenHash: hash, Left: hour / 4, After: 1})
	c.wantEnd(hour + hour/2)
	for after := range uint32(2) {
		c.after(hour+hour/3, 0, &control.Reviewed{TokenHash: hash, Vouched: true, After: 2 + after})
		c.sweepAfter(hour+hour/3, 0)
		c.wantEnd(12 * hour)
	}
}

func TestASessionThatBeganWhileTheTimeWasSetBackStillEndsWhenThatIsPutRight(t *testing.T) {
	c := signedIn(t, -13*protocol.Hour)
	c.sweepAfter(protocol.OneMinute, 0)
	_, err := c.state.Authenticate([]byte("session"), c.now)
	knownbug.Expect(t, "session_begun_on_wrong_time_ends_early", err != nil, "a minute later it gets %v", err)
}
