package forecast

import (
	"testing"

	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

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
	knownbug.Expect(t, "wrong_meter_adds_headroom_until_named", allowed() < before-1000,
		"an hour after the swap, it allows for %d W, and did for %d. The meter's state is %q", allowed(), before, s.doubt(schema.SourceMeter).State)
}
