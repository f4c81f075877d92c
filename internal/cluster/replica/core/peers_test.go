package core

import (
	"testing"

	"northmere.example/rebound/internal/cluster/replica/store"
)

func TestOnlyLargeStatesPutUpWithLongerSilence(t *testing.T) {
	for _, want := range []struct {
		bytes   int
		silence ticks
		broken  bool
		heard   bool
	}{
		{bytes: 1 << 20, silence: minPatience},
		{bytes: 100 << 20, silence: minPatience},
		{bytes: 1 << 30, silence: 2 * second, heard: true},
		{bytes: 1 << 30, broken: true},
		{bytes: 2000 << 20, silence: maxPatience},
	} {
		c := &Core{self: Sender{ID: 1}, now: 100 * second}
		c.groups = []*group{{saved: store.Checkpoint{State: store.State{Bytes: want.bytes / 2}}}, {saved: store.Checkpoint{State: store.State{Bytes: want.bytes / 2}}}}
		p := c.peer(2)
		p.connected, p.heard = !want.broken, c.now-want.silence
		if c.weighStates(); c.hears(p.id) != want.heard {
			t.Errorf("wanted %+v", want)
		}
	}
}
