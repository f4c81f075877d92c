package owner

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/protocol"
)

// A device reports seldom and always asks the time, over a link that loses, delays and repeats, as in the acceptance test's winter.
func TestNoLuckOfALinkMakesASoundDeviceForgetful(t *testing.T) {
	t.Parallel()
	const gap, acknowledged = 225 * protocol.Second, 10
	type arrival struct {
		at       protocol.Instant
		sequence uint64
	}
	madeAt := func(sequence uint64) protocol.Instant {
		return protocol.Instant(1e12).Add(protocol.Millis(sequence) * gap)
	}
	random, accused := rand.New(rand.NewPCG(1, 1)), 0
	for range 200_000 {
		var arrivals []arrival
		for sequence := range uint64(2 * acknowledged) {
			within := func(minutes float64) {
				arrivals = append(arrivals, arrival{madeAt(sequence).Add(protocol.Millis(random.Float64() * minutes * float64(protocol.OneMinute))), sequence})
			}
			switch luck := random.IntN(100); {
			case luck < 3:
			case luck < 13:
				within(2)
			case luck < 14:
				within(15)
			case luck < 17:
				within(30)
				fallthrough
			default:
				within(0)
			}
		}
		slices.SortFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
		var run *denial
		for _, a := range arrivals[slices.IndexFunc(arrivals, func(a arrival) bool { return a.sequence >= acknowledged }):] {
			if a.sequence >= acknowledged {
				run = nil
			} else if run = run.with(&protocol.Report{At: madeAt(a.sequence), Sequence: a.sequence, AskTime: 1}, a.at, missedReports*gap); run.proven() {
				accused++
				break
			}
		}
	}
	if accused > 0 {
		t.Errorf("%d acknowledgements end in a false alarm", accused)
	}
}
