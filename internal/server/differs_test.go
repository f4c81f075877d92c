package server_test

import (
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestAnOwnerWhoseStateDiffersRaisesAnAlarmAndReloads(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 3, Shards: 1, Clock: clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 60}})
	u.spoilt = true
	u.load()
	wrong := u.member(func(m schema.Member) bool { return m.Shards == 1 })
	u.check(u.via(wrong).InjectFault(u.ctx, schema.Fault{SpoilShard: 1}))
	u.makeCold()
	u.eventually("an alarm names "+wrong.Name, func() bool {
		return slices.ContainsFunc(must(u.admin.Alarms(u.ctx))(t), func(a schema.Alarm) bool { return a.ID == "replica_differs:"+wrong.Name })
	})
	u.awaitLogged(wrong, "reloaded a group's state")
	wrong.Kill() // what it has reloaded must be on its disk
	u.check(wrong.Start())
	u.eventually("it owns the shard again", func() bool { return u.admin.MoveShards(u.ctx, schema.ShardMove{To: wrong.Name}) == nil })
	u.member(func(m schema.Member) bool { return m.Name == wrong.Name && m.Shards == 1 })
	for _, transformer := range must(u.via(wrong).Transformers(u.ctx, schema.TransformerQuery{}))(t) {
		if transformer.LimitKW != 75 {
			t.Errorf("%s has a limit of %v kW", transformer.ID, transformer.LimitKW)
		}
	}
}
