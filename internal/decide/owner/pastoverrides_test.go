package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
)

func TestPastOverridesSetWhatIsOfferedAndOutlastAnOwner(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 20)
	offered := func() commitment.Watts {
		order := r.order(1)
		order.AskPerHome, order.End = 10_000, order.Start+180
		return r.ask(owner.Request{Preview: &order}).Offer.Firm
	}
	count := func(version shard.Version, overrides int64) commitment.Watts {
		r.change(&shard.Update{Version: version, Settings: &shard.Settings{PastOverrides: shard.PastOverrides{Count: overrides, HomeHours: 20_000}}})
		return offered()
	}
	guessed := offered()
	if few, many := count(100, 100), count(101, 3000); few <= guessed || many >= guessed {
		t.Errorf("it offers %d W with no count, %d with few overrides and %d with many", guessed, few, many)
	}
	r.failOver()
	r.run(1)
	if after := offered(); after >= guessed || after <= 0 {
		t.Errorf("a new owner offers %d W, and %d was offered with no count", after, guessed)
	}
}
