package coordinator

import (
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

// A home that has moved to another shard stays charged on its old transformer, which hears no more from it. Where
// that holds up a change, its acknowledgements are carried back. They only rise, so any step may be lost or late.

// askEmigrants asks each shard whose answers it lacks.
func (k *Coordinator) askEmigrants() {
	for i := range k.lines {
		from := grid.Shard(i + 1)
		k.send(from, owner.Request{Query: &owner.Query{Emigrants: true}}, func(reply *owner.Reply) {
			if reply.View != nil && len(reply.View.Emigrants) > 0 {
				k.emigrants = append(k.emigrants, emigrants{from, reply.View.Emigrants})
			}
		})
	}
}

type emigrants struct {
	from grid.Shard
	list []shard.Emigrant
}

// traceEmigrants asks their present holders, and passes on what those know.
func (k *Coordinator) traceEmigrants() {
	for _, asked := range k.emigrants {
		byHolder := make([][]shard.Emigrant, len(k.lines)+1)
		for _, e := range asked.list {
			holder := k.state.Holder(e.Home)
			byHolder[holder] = append(byHolder[holder], e)
		}
		for holder, list := range byHolder {
			if holder == 0 || len(list) == 0 {
				continue
			}
			k.send(grid.Shard(holder), owner.Request{Query: &owner.Query{Answered: list}}, func(reply *owner.Reply) {
				if reply.View != nil && len(reply.View.Emigrants) > 0 {
					k.send(asked.from, owner.Request{Change: &shard.Update{Answered: reply.View.Emigrants}}, func(*owner.Reply) {})
				}
			})
		}
	}
	k.emigrants = nil
}
