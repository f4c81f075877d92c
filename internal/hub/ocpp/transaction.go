package ocpp

import "strings"

// transaction is a charger's last session.
type transaction struct {
	id   int64
	card string // that began it
	// formerID and formerCard are those of the session before.
	formerID   int64
	formerCard string
	// byHand says that somebody ended it, and unwanted that the hub began it after such a one. A car that leaves takes both along.
	byHand, unwanted bool
}

func (t *transaction) hubs() bool { return strings.EqualFold(t.card, idTag) }

func (t *transaction) start(id int64, card string) {
	t.formerID, t.formerCard = t.id, t.card
	t.id, t.card = id, card
	t.byHand, t.unwanted = false, t.byHand && t.hubs()
}

// replaced reports whether the hub began this session after the one that a stop names.
func (t *transaction) replaced(id any) bool {
	number, _ := id.(float64)
	return number > 0 && int64(number) != t.id && t.hubs()
}

// cardOf returns the card that began the session which a stop names, or nothing if that is unknown.
func (t *transaction) cardOf(id any) string {
	switch {
	case !t.replaced(id):
		return t.card
	case id == float64(t.formerID):
		return t.formerCard
	}
	return ""
}

// stop takes a StopTransaction. One that had to be repeated can come after the next session has begun.
func (t *transaction) stop(id any, byHand bool) {
	if t.replaced(id) {
		t.unwanted = t.unwanted || byHand
	} else {
		t.byHand = byHand
	}
}
