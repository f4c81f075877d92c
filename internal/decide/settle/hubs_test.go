package settle

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestADeviceThatNoHubHeldEarnsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		silentAt, startsAt protocol.Minute
		lastWord           protocol.Abilities
	}{
		"stopped in the cut":       {silentAt: start + 1},
		"stopped before it":        {silentAt: start - 5, lastWord: protocol.GivenBack},
		"unplugged for some hours": {silentAt: start - 5, startsAt: end + 150},
	} {
		h := newHomes()
		h.draw = func(int, protocol.Watts) protocol.Watts { return 1000 }
		for i := range h.samples {
			h.samples[i].Abilities = protocol.Tethered | c.lastWord
		}
		h.runUntil(c.silentAt)
		h.silent = true
		if h.runUntil(end + 150); c.startsAt != 0 {
			for i := range h.samples {
				h.samples[i].Abilities, h.samples[i].Started = protocol.Tethered, c.startsAt.Start()
			}
			h.silent = false
			h.runUntil(h.now + 5)
		}
		near(t, "the credit of a hub that is "+name, h.report(1).CutKWh, 0)
	}
}

func TestAHubThatOnlyLostItsLinkIsPaid(t *testing.T) {
	h := newHomes()
	for i := range h.samples {
		h.samples[i].Abilities, h.samples[i].Started = protocol.Tethered, (start - 600).Start()
	}
	h.runUntil(start - 5)
	h.silent = true
	h.runUntil(end + 60)
	h.silent = false
	h.runUntil(end + 120)
	wantWhole(t, h.report(1))
}
