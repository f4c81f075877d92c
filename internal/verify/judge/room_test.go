package judge

import (
	"strconv"
	"testing"

	"northmere.example/rebound/protocol"
)

func TestLoadIfFreedCountsOnlyWhatNeighboursCannotGiveUp(t *testing.T) {
	j := NewJudge(nil)
	// Five homes have a turn from minute 30, and the rest are held off.
	bookStreet(j, 0, 1, 16_000, 1200, func(i int) protocol.Plan {
		p := heldOff(10, 190)
		if i >= 15 {
			p.Caps = protocol.Schedule{}.Then(zero+10, 0).Then(zero+30, 3000).Then(zero+50, 0).Then(zero+190, protocol.Free)
		}
		return p
	})
	figures := &Figures{OtherFrom: zero, Other: []protocol.Watts{16_000}}
	for i := range 20 {
		figures.Devices = append(figures.Devices, DeviceFigures{Device: strconv.Itoa(i), Rated: 3000, Normal: 1200})
	}
	for stance, want := range map[Stance]protocol.Watts{Yields: 19_000, Keeps: 34_000, Unknown: 76_000} {
		if got := j.LoadIfFreed("T", figures, "0", func(string) Stance { return stance }, zero+20, zero+60); got != want {
			t.Errorf("stance %d: %d W, want %d W", stance, got, want)
		}
	}
}
