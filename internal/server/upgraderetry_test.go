package server_test

import (
	"os"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/schema"
)

func TestACallThatRepeatsANameIsKnownAfterAnUpgrade(t *testing.T) {
	eachRelease(t, func(t *testing.T, released string) {
		u := startEarlier(t, local.Options{Servers: 1, Binary: released})
		u.admin = u.viaEarlier(u.Servers()...)
		u.load()
		call := schema.Call{RequestID: "twice", Scope: schema.Scope{"f0", "f0"}, Start: time.Now().Add(time.Hour).Truncate(time.Minute), DurationMin: 30, AskKWPerHome: 0.1}
		first := must(u.admin.Call(u.ctx, call))(t)
		u.Servers()[0].Stop()

		(&upgrade{utility: u}).run(must(os.Executable())(t))
		u.admin = u.via(u.Servers()...)
		if again := must(u.admin.Call(u.ctx, call))(t); again.ID != first.ID {
			t.Errorf("the call made event %d, and its retry %d", first.ID, again.ID)
		}
	})
}
