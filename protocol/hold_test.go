package protocol_test

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestABridgeIsToldTheFirstHoldThatIsChargedAndAllElseThatItMayLack(t *testing.T) {
	hold := func(from, until protocol.Minute) protocol.Hold {
		return protocol.Hold{From: from, Until: until, Offset: 150}
	}
	a := protocol.Acknowledged{Version: 2, Issued: 7, Recorded: 9, OverriddenUntil: 40, HeardAt: 5}
	for i, h := range []protocol.Hold{hold(10, 50), hold(60, 200), hold(60, 120), {}, hold(300, 400)} {
		a.Charge(&protocol.Plan{Version: protocol.Version(2 + i), Hold: h}, 50)
	}
	if a.Hold != hold(10, 50) || a.Offered != 6 || a.Booked != hold(60, 120) || a.BookedIn != 4 {
		t.Errorf("%+v", a)
	}
	if a.Charge(&protocol.Plan{Version: 6, AdoptBy: 70}, 50); a.FreeBy != 70 || a.Unbroken != (protocol.Unbroken{Since: 3, From: 70, Until: 120}) {
		t.Errorf("a take-back is told as %+v", a)
	}
	if d, err := protocol.DecodeDownlink(protocol.AppendDownlink(nil, &protocol.Downlink{Acknowledged: a})); err != nil || d.Acknowledged != a {
		t.Errorf("it arrives as %+v, with %v", d.Acknowledged, err)
	}
	if a.Charge(&protocol.Plan{Version: 7, Hold: hold(60, 90)}, 100); a.Booked.Any() || a.FreeBy != 0 {
		t.Errorf("a hold whose newest end has passed is booked: %+v", a)
	}
}
