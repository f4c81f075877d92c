package planner

import (
	"testing"

	"northmere.example/rebound/internal/verify/knownbug"
)

func TestACutThatWasScaledDownStillAimsAtItsAsk(t *testing.T) {
	order := Order{Ask: 2500, Promised: 860}
	wanted := order.wantedAt(100)
	knownbug.Expect(t, "scaled_down_cut_aims_at_its_ask", wanted == order.Ask, "it is promised %d W, and aims at %d", order.Promised, wanted)
}
