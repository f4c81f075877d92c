package planner

import (
	"testing"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

func TestBatteriesAreNotAskedToExportMoreThanTheirTransformerCarries(t *testing.T) {
	const limit = 80_000
	s := buildStreet(t, 1, limit, 1)
	tr := s.transformers[0]
	for _, h := range tr.homes {
		row, account := h.battery.nameplate, &tr.ledger.Accounts[h.battery.account]
		row.Rated, row.MayExport = 11_500, true
		account.Nameplate = ledger.NameplateOf(row)
		s.models.SetDevice(account.Slot, tr.id, *row)
	}
	s.runUntil(evening)
	order := s.order(10, 60, 10_000)
	order.CeilingPct = 300
	promised := s.call(order).Firm
	var most protocol.Watts
	for s.now < order.End {
		s.runUntil(s.now + 1)
		var sum protocol.Watts
		for _, h := range tr.homes {
			_, discharge := h.battery.limits(s.now)
			sum += max(0, discharge)
		}
		most = max(most, sum)
	}
	// With every heater off, its homes draw 28 kW less.
	if most > limit || most < limit*3/4 || promised > most+28_000 {
		t.Errorf("batteries were told to give %d W behind a limit of %d W, and %d W were promised", most, limit, promised)
	}
}
