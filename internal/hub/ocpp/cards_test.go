package ocpp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/hub/driver"
)

func gated(access driver.Access, learned driver.Learned) *charger {
	server := &Server{now: time.Now, wall: time.Now, chargers: map[string]*charger{}}
	return server.Open(driver.Target{Access: access, Learned: learned}).(*charger)
}

func (c *charger) accepts(action, card string) bool {
	answer, _ := c.answer(action, fmt.Appendf(nil, `{"connectorId":1,"idTag":%q}`, card))
	return strings.Contains(fmt.Sprint(answer), "Accepted")
}

func TestOnlyTheHouseholdsCardsStartACharge(t *testing.T) {
	for _, action := range []string{"Authorize", "StartTransaction"} {
		for name, c := range map[string]struct {
			access           driver.Access
			learned          driver.Learned
			accepted, refuse string
		}{
			"with no list":    {driver.Access{Locked: true}, driver.Learned{}, "rebound-hub 04a1 04A1", "b2"},
			"after a restart": {driver.Access{Locked: true}, driver.Learned{Card: "04a1"}, "", "b2"},
			"with a list":     {driver.Access{Locked: true, Cards: "b2,c3"}, driver.Learned{Card: "04a1"}, "C3 b2 rebound-hub", "04a1"},
			"paired of old":   {driver.Access{}, driver.Learned{}, "04a1 b2", ""},
		} {
			box := gated(c.access, c.learned)
			for card := range strings.FieldsSeq(c.accepted) {
				if !box.accepts(action, card) {
					t.Errorf("%s, %s refuses %s", name, action, card)
				}
			}
			if c.refuse != "" && (box.accepts(action, c.refuse) || box.accepts("StopTransaction", c.refuse) || box.present().RefusedCard != c.refuse) {
				t.Errorf("%s, %s accepts %s, or does not tell of it", name, action, c.refuse)
			}
		}
	}
}

func TestWhatACarNeedsFollowsItsChargersCards(t *testing.T) {
	box := gated(driver.Access{Locked: true}, driver.Learned{})
	want := func(when string, entry driver.Entry) {
		t.Helper()
		if got := box.present().Entry; got != entry {
			t.Errorf("%s its entry is %d, not %d", when, got, entry)
		}
	}
	nextCar := func() {
		for _, status := range []string{"Charging", "Available", "Preparing"} {
			_, _ = box.answer("StatusNotification", []byte(`{"connectorId":1,"status":"`+status+`"}`))
		}
	}
	box.gate.invited = true
	box.accepts("StartTransaction", "its own")
	nextCar()
	want("after a session that the hub asked for", driver.AwaitsHub)
	box.accepts("Authorize", "ours")
	box.accepts("Authorize", "a passer-by's")
	want("once a card is shown", driver.Admitted)
	nextCar()
	want("for the next car", driver.NeedsCard)
	box.accepts("StartTransaction", "a stranger's")
	want("for a stranger", driver.TurnedAway)
}
