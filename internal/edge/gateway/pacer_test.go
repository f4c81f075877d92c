package gateway

import (
	"testing"
	"time"
)

func TestABurstShortensTheRestForAWhile(t *testing.T) {
	const usual = 50 * time.Millisecond
	var p pacer
	now := time.Unix(1_000_000, 0)
	turn := func(after time.Duration, answers int, wantTelemetry bool, wantRest time.Duration) {
		t.Helper()
		for i := range answers {
			if p.expect() != (i+1 == burstSize) {
				t.Errorf("answer %d woke the loop, or failed to", i+1)
			}
		}
		now = now.Add(after)
		if telemetry, rest := p.next(now, usual, false); telemetry != wantTelemetry || rest != wantRest {
			t.Errorf("got telemetry %v and a rest of %v", telemetry, rest)
		}
	}
	turn(0, burstSize-1, true, calmRests*usual)
	turn(calmRests*usual, burstSize-1, true, calmRests*usual)
	turn(usual, 2*burstSize, false, usual)
	turn(alertFor-usual, 0, true, usual)
	turn(usual, 0, false, calmRests*usual)
}

func TestOnePlanEndsALongRest(t *testing.T) {
	const usual = 50 * time.Millisecond
	var p pacer
	now := time.Unix(1_000_000, 0)
	if !p.notePlan(now) {
		t.Error("the loop was left to rest")
	}
	if _, rest := p.next(now, usual, false); rest != usual {
		t.Errorf("the answer waits %v", rest)
	}
	if _, rest := p.next(now.Add(listenFor), usual, false); rest != calmRests*usual {
		t.Errorf("it still rests for only %v", rest)
	}
}
