package control_test

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/internal/state/control"
)

func TestHomesThatMoveToARenamedFeederAreNotPromisedAgain(t *testing.T) {
	c := loaded(t)
	call := smallCall("first", "f0", "f1")
	call.AskKWPerHome = 10
	called := c.call(call)
	renamed := town(3, 1)
	renamed.Transformers[1].Feeder = "elm"
	c.do(&control.Import{Rows: renamed.Rows()})
	if c.shardOf("f0-t0") == c.shardOf("f1-t0") || called.AdmittedKW == 0 {
		t.Fatalf("the feeders share a shard, or nothing was admitted: %+v", called)
	}
	for _, to := range []string{"f1-t0", "f0-t0", "f1-t0", "f0-t0", "f1-t0"} {
		for h := range 5 {
			c.do(&control.MoveHome{Home: fmt.Sprint("f0-t0-h", h), Transformer: to})
		}
		if c.pass(2); !slices.Equal(c.event(1).Promises, called.Promises) {
			t.Fatalf("it was answered with %+v, and after moves to %s lists %+v", called.Promises, to, c.event(1).Promises)
		}
	}
}
