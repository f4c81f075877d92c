package forecast

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestAFeederForgetsTheAppliancesOfATransformerThatHasLeft(t *testing.T) {
	m := newMews(3)
	old := m.transformers["T"].section
	feeder := old.feeder
	m.SetTransformer(grid.Transformer{ID: "stays", Feeder: feeder, Limit: 50_000})
	m.Outlook(feeder, m.now.Start())
	m.SetTransformer(grid.Transformer{ID: "T", Feeder: "other", Limit: 50_000})
	m.RemoveDevice(0)
	m.Outlook(feeder, m.now.Start().Add(protocol.Hour))
	if len(old.appliances) > 0 {
		t.Errorf("it still has %d", len(old.appliances))
	}
}
