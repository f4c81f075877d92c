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
			if view := reply.View; view != nil && len(view.Emigrants)+len(view.LateModels) > 0 {
				k.emigrants = append(k.emigrants, emigrants{from, view.Emigrants, view.LateModels})
			}
		})
	}
}

type emigrants struct {
	from   grid.Shard
	list   []shard.Emigrant
	models []owner.LateModel
}

// traceEmigrants asks their present holders, and passes on what those know. It also brings those any models that were left behind.
func (k *Coordinator) traceEmigrants() {
	for _, asked := range k.emigrants {
		byHolder := make([]owner.Query, len(k.lines)+1)
		for _, e := range asked.list {
			q := &byHolder[k.state.Holder(e.Home)]
			q.Answered = append(q.Answered, e)
		}
		for _, m := range asked.models {
			q := &byHolder[k.state.Holder(m.Home)]
			q.LateModels = append(q.LateModels, m)
		}
		for holder := range byHolder {
			q := &byHolder[holder]
			if holder == 0 || len(q.Answered)+len(q.LateModels) == 0 {
				continue
			}
			k.send(grid.Shard(holder), owner.Request{Query: q}, func(reply *owner.Reply) {
				if reply.View != nil && len(reply.View.Emigrants) > 0 {
					k.send(asked.from, owner.Request{Change: &shard.Update{Answered: reply.View.Emigrants}}, func(*owner.Reply) {})
				}
			})
		}
	}
	k.emigrants = nil
}
