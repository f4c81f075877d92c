package ocpp

import (
	"slices"
	"strings"

	"northmere.example/rebound/internal/hub/driver"
)

// gate decides who may charge. Any text that a charger sends as an idTag is a card, including the fixed one of a charger that needs none.
type gate struct {
	driver.Access
	learned driver.Learned
	// refused is the last card that was turned away.
	refused string
	// These three end with the car's stay. Invited says that the hub has asked for a session that has yet to begin,
	// admitted that a card was accepted, and intruded that the last session began with one that was not.
	invited, admitted, intruded bool
}

// cards returns the household's.
func (g *gate) cards() []string {
	if g.Cards == "" && g.learned.Card != "" {
		return []string{g.learned.Card}
	}
	return strings.FieldsFunc(g.Cards, func(r rune) bool { return r == ',' })
}

func (g *gate) allows(card string) bool {
	same := func(other string) bool { return strings.EqualFold(other, card) }
	return !g.Locked || same(idTag) || len(g.cards()) == 0 || slices.ContainsFunc(g.cards(), same)
}

// authorize judges a card that somebody has shown. The first is taken for the household's, unless a list was given.
func (g *gate) authorize(card string) bool {
	if !g.allows(card) {
		g.refused = card
		return false
	}
	if g.admitted = true; g.learned.Card == "" && !strings.EqualFold(card, idTag) {
		g.learned.Card = card
	}
	return true
}

// begin judges the card of a new session. Some chargers give a session that the hub has asked for a card of their own.
func (g *gate) begin(card string) bool {
	g.intruded = !g.invited && !g.authorize(card)
	g.invited = false
	return !g.intruded
}

func (g *gate) carLeft() { g.invited, g.admitted, g.intruded = false, false, false }

// entry says what a car needs before the hub may begin a session for it.
func (g *gate) entry() driver.Entry {
	switch {
	case g.intruded:
		return driver.TurnedAway
	case len(g.cards()) == 0:
		return driver.AwaitsHub
	case g.admitted:
		return driver.Admitted
	case g.Locked:
		return driver.NeedsCard
	}
	return driver.Unguarded
}

func idTagInfo(accepted bool) object {
	if accepted {
		return object{"status": "Accepted"}
	}
	return object{"status": "Invalid"}
}
