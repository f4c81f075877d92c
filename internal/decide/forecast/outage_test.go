package forecast

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestARestartIsSeenInAReportMadeAsTheDeviceStarts(t *testing.T) {
	for _, clockless := range []bool{true, false} { // one that has its clock has only left its uptime out
		s := newStreet(1)
		s.Observe(0, s.now, &protocol.Report{Sequence: 9, At: s.now, Uptime: protocol.Hour})
		later := s.now.Add(2 * protocol.OneMinute)
		r := protocol.Report{Sequence: 10}
		if !clockless {
			r.At = later
		}
		if s.Observe(0, later, &r); (s.Latest(0).PowerBackAt == dawn+2) != clockless {
			t.Errorf("after %+v, its reading is %+v", r, s.Latest(0).Reading)
		}
	}
}
