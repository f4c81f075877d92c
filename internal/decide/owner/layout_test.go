package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/base/wire/wiretest"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
)

func TestLayoutsOfEarlierReleases(t *testing.T) {
	wiretest.Pin(t, "Request", &owner.Request{Change: new(shard.Abort)}, "Query")
	wiretest.Pin(t, "Reply", new(owner.Reply), "Err", "Offer", "View")
	wiretest.PinMeaning(t, "Request+JSON", new(owner.Request))
	wiretest.PinMeaning(t, "Reply+JSON", new(owner.Reply))
}
