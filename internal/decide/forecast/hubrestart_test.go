package forecast

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestAHubsRestartIsAPowerCutOnlyIfItsNeighboursShareIt(t *testing.T) {
	for restarted, down := range map[int]bool{2: false, 9: true} {
		s := newStreet(10)
		for i := range s.homes {
			s.homes[i].startedAt = s.now
		}
		s.run(30)
		lastHeard := s.now.Minute()
		note := protocol.Note{Number: 1, Kind: protocol.NotePowerCut, At: (lastHeard - 4).Start(), Until: lastHeard + 1}
		s.flaw = func(home int, r *protocol.Report) {
			if r.Abilities = protocol.Tethered; home < restarted {
				r.Uptime, r.Notes = protocol.Second, []protocol.Note{note}
			}
		}
		s.run(2)
		if got := s.Latest(0); got.PowerBackAt != 0 != down || down && got.PowerCutAt != lastHeard {
			t.Errorf("with %d of 10 restarted after minute %d, it was off from %d until %d", restarted, lastHeard, got.PowerCutAt, got.PowerBackAt)
		}
	}
}
