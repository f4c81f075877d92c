package shard

import (
	"testing"

	"northmere.example/rebound/internal/base/patch"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

func TestAChainOfModelsIsDroppedOnlyOnceNothingNamesIt(t *testing.T) {
	const start, year = protocol.Instant(1_800_000_000_000), 365 * 24 * protocol.Hour
	s := New()
	s.Sections = []*Section{{Feeder: "elm"}}
	for i, step := range []struct {
		Learn
		kept    record.Chain
		spent   uint32
		refused bool
	}{
		{Learn: Learn{At: start}, kept: record.Chain{Number: 1, Links: 1}},
		{Learn: Learn{At: start, After: record.Chain{Number: 1, Links: 1}}, kept: record.Chain{Number: 1, Links: 2}},
		{Learn: Learn{At: start, After: record.Chain{Number: 1, Links: 1}}, kept: record.Chain{Number: 1, Links: 2}, refused: true},
		{Learn: Learn{At: start, TotalsPatch: patch.Make([]byte("totals"), []byte("totals"))}, kept: record.Chain{Number: 1, Links: 2}, refused: true},
		{Learn: Learn{At: start}, kept: record.Chain{Number: 2, Links: 1}, spent: 1},
		{Learn: Learn{At: start.Add(year), Unproven: year}, kept: record.Chain{Number: 3, Links: 1}},
		{Learn: Learn{At: start.Add(year), Unproven: year}, kept: record.Chain{Number: 4, Links: 1}, spent: 3},
	} {
		step.ModelsPatch = patch.Make(nil, []byte("models"))
		result := s.Apply(&Command{At: step.At, Change: &step.Learn}, 0, uint64(i))
		var spent uint32
		for _, chain := range result.Record.Spent {
			spent += chain.Number
		}
		if kept := s.Sections[0].Kept; kept != step.kept || spent != step.spent || (result.Err != nil) != step.refused {
			t.Errorf("save %d left %+v, dropped %d, and gave %v", i, kept, spent, result.Err)
		}
	}
	if kept := s.Sections[0].Saved(start.Add(protocol.OneMinute)).Kept; kept.Number != 2 {
		t.Errorf("once the clock is corrected, an owner gets chain %+v", kept)
	}
}
