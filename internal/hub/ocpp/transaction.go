package ocpp

import "strings"

// transaction is a charger's last session.
type transaction struct {
	id   int64
	card string // that began it
	// byHand says that somebody ended it, and unwanted that the hub began it after such a one. A car that leaves takes both along.
	byHand, unwanted bool
}

func (t *transaction) hubs() bool { return strings.EqualFold(t.card, idTag) }

func (t *transaction) start(id int64, card string) {
	t.id, t.card = id, card
	t.byHand, t.unwanted = false, t.byHand && t.hubs()
}

// stop takes a StopTransaction. One that had to be repeated can come after the next session has begun.
func (t *transaction) stop(id any, byHand bool) {
	if number, _ := id.(float64); number > 0 && int64(number) != t.id && t.hubs() {
		t.unwanted = t.unwanted || byHand
	} else {
		t.byHand = byHand
	}
}
