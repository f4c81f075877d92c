package control_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

func TestUnenrollingARemovedHomeIsRecorded(t *testing.T) {
	c, removal := loaded(t), town(3, 1).Rows()
	for i := range removal.Homes {
		if removal.Homes[i].ID == theHome {
			removal.Homes[i].Status = grid.Removed
		}
	}
	c.do(&control.Import{Rows: removal})
	c.do(&control.Unenrol{Home: theHome})
	if !slices.ContainsFunc(c.state.Actions(schema.RecordQuery{}, nil), func(e schema.Entry) bool { return e.Action.Verb == schema.VerbUnenrol }) {
		t.Error("the act that keeps the home out is in no record")
	}
}

func TestATransformersRecordLeavesAReleaseToItsShard(t *testing.T) {
	c := loaded(t)
	call := smallCall("first")
	call.AskKWPerHome = 1 // so that every home has a plan to be released from
	c.do(&control.Call{Call: call})
	c.do(&control.FreeHome{Home: theHome, Force: true})
	c.settle()
	isRelease := func(e schema.Entry) bool { return e.Action.Verb == schema.VerbRelease }
	all := c.state.Actions(schema.RecordQuery{}, nil)
	i := slices.IndexFunc(all, isRelease)
	if i < 0 || slices.ContainsFunc(c.state.Actions(schema.RecordQuery{Transformer: all[i].Transformer}, nil), isRelease) {
		t.Errorf("the release is listed beside the shard's entry, or not at all: %+v", all)
	}
}

func TestAMoveIsInTheRecordsOfBothTransformers(t *testing.T) {
	c := loaded(t)
	c.do(&control.MoveHome{Home: "f0-t0-h0", Transformer: "f1-t0"})
	for transformer, want := range map[string]int{"f0-t0": 1, "f1-t0": 1, "f2-t0": 0} {
		if rows := c.state.Actions(schema.RecordQuery{Transformer: transformer}, nil); len(rows) != want {
			t.Errorf("%s has %+v", transformer, rows)
		}
	}
}
