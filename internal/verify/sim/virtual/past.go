package virtual

import (
	"context"
	"fmt"
	"io"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// Past is the first part of a scenario, which real servers are to carry on from. See journal/a-past-for-the-demo.md.
type Past struct {
	Until protocol.Instant
	// AdminHash is that of the first admin's token.
	AdminHash []byte
	// Progress is as in Options.
	Progress func(protocol.Instant)
}

// Run plays the past. It writes every group as a server's disk would then have it, and returns the homes as they stand.
func (past Past) Run(ctx context.Context, w *world.World, groups io.Writer) (homes []*world.Partition, err error) {
	records := make([]tables, shardCount+1)
	s := newSimulation(w, Options{
		Progress: past.Progress, adminHash: past.AdminHash,
		Record: func(id grid.Shard, writes *record.Writes) { writes.WriteTo(&records[id]) },
	})
	p := newProduct(s)
	s.strategy = p
	defer s.tasks.Stop()
	if err := p.start(ctx); err != nil {
		return nil, fmt.Errorf("loading the fleet: %w", err)
	}
	for _, c := range s.cells {
		if c.judge = nil; len(c.transformers) > 0 {
			homes = append(homes, c.partition)
		}
	}
	if err := s.play(ctx, past.Until); err != nil {
		return nil, err
	}
	for key, value := range p.rows {
		records[host.ControlGroup].Put([]byte(key), value)
	}
	var images []*replica.Image
	for group, machine := range p.host.Machines() {
		image := &replica.Image{State: machine.Snapshot, Rows: records[group].each}
		if image.Term = p.cluster.seats[group].term; replica.GroupID(group) == host.ControlGroup {
			p.host.PeekControl(func(state *control.State) { image.Index = state.Index() })
		} else {
			image.Index = p.shards[group-1].index
		}
		images = append(images, image)
	}
	return homes, replica.WriteImages(groups, images)
}

// tables holds a group's rows by their first byte, so that deleting a range looks only at those that can be in it.
type tables [256]rows

// Put implements replica.Rows.
func (t *tables) Put(key, value []byte) {
	if t[key[0]] == nil {
		t[key[0]] = rows{}
	}
	t[key[0]].Put(key, value)
}

// DeleteRange implements replica.Rows.
func (t *tables) DeleteRange(from, until []byte) {
	for _, table := range t[from[0] : int(until[0])+1] {
		table.DeleteRange(from, until)
	}
}

func (t *tables) each(visit func(key, value []byte) error) (err error) {
	for i := 0; err == nil && i < len(t); i++ {
		t[i].scan(nil, nil, func(key, value []byte) bool {
			err = visit(key, value)
			return err == nil
		})
	}
	return err
}
