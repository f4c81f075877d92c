package coordinator

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

func TestOneRaiseMakesUpForARecoveryOfAnySize(t *testing.T) {
	const homes, roomy = 200, 100
	recovering := &owner.Reply{Offer: new(commitment.Offer), Drag: commitment.Flat(commitment.Span{From: 30_000_000, Until: 30_000_060}, 80_000)}
	sum := func(round control.Round) Offers {
		return Sum(recovering, &owner.Reply{Offer: &commitment.Offer{Firm: roomy * commitment.Watts(round.AskPerHome), RoomyHomes: roomy}})
	}
	for _, ask := range []protocol.Watts{5_000, 50_000, 200_000} {
		round := control.Round{Homes: homes, AskPerHome: ask / homes}
		round.Call.AskKW = ask.KW()
		offers := sum(round)
		raised, _ := offers.Next(round)
		if got := sum(raised).Firm; got != commitment.Watts(ask) {
			t.Errorf("a call for %d W gets %d W after a raise", ask, got)
		}
	}
}
