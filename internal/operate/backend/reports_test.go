package backend

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

func TestAFeedersReportOfAPastCutIsSoughtInAllOfItsEventsShards(t *testing.T) {
	s, fleet := control.New(2), grid.Fleet{}
	for _, name := range []string{"a", "b"} {
		fleet.Transformers = append(fleet.Transformers, grid.Transformer{ID: "t" + name, Feeder: name, WeatherZone: "town", Nameplate: 50_000, Limit: 50_000})
		fleet.Homes = append(fleet.Homes, grid.Home{ID: "h" + name, Transformer: "t" + name, FloorBelow: 250})
	}
	if _, err := s.Apply(&control.Command{Change: &control.Import{Rows: fleet.Rows()}}); err != nil {
		t.Fatal(err)
	}
	all, query := []grid.Shard{1, 2}, schema.ReductionQuery{Feeder: "a"}
	if asked, err := narrow(s, all, query, false); err != nil || len(asked) != 1 {
		t.Errorf("in the cut, shards %v are asked: %v", asked, err)
	}
	if asked, err := narrow(s, all, query, true); err != nil || !slices.Equal(asked, all) {
		t.Errorf("after the cut, shards %v are asked: %v", asked, err)
	}
}
