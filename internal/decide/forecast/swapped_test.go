package forecast

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// This is expected to fail: see journal/bugs/wrong_meter_adds_headroom_until_named.md.
func TestAQuieterStreetsMeterAddsNoHeadroom(t *testing.T) {
	short.Skip(t)
	s, other := newStreet(8), newStreet(16)
	other.homes = other.homes[8:]
	allowed := func() protocol.Watts {
		view := s.view()
		return view.Other[1] + max(2*view.Error[1], view.Hidden[1])
	}
	var before protocol.Watts
	for minute := range 49 * 60 {
		if minute == 48*60 {
			before = allowed()
			s.reading = func(protocol.Watts) (protocol.Watts, bool) { return protocol.Watts(other.load), true }
		}
		// Cookers and kettles hide the heaters' switching.
		s.other, other.other = 40_000+5000*s.random.NormFloat64(), 28_000+5000*s.random.NormFloat64()
		other.run(1)
		s.run(1)
	}
	if allowed() >= before-1000 {
		t.Fatalf("it allows for %d W, and did for %d: require that, and try to close the bug", allowed(), before)
	}
	t.Logf("an hour after the swap, it allows for %d W, and did for %d. The meter's state is %q", allowed(), before, s.doubt(schema.SourceMeter).State)
}
