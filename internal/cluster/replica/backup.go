package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
)

const cutAttempts = 50

// Backup writes every group, rows included, as they all stood at one moment
// during the call. Proposals wait while that moment is fixed, for two seconds
// at most, but not while the data is written.
func (n *Node) Backup(ctx context.Context, w io.Writer) error {
	release, err := n.keepOpen()
	if err != nil {
		return err
	}
	defer release()
	groups := len(n.config.Machines)
	cut := &cut{node: n, positions: make([]store.Position, groups), images: make([]*store.Image, groups)}
	defer cut.close()
	if err := cut.fix(ctx); err != nil {
		return err
	}
	if err := n.writeBackupHeader(w, len(cut.images)); err != nil {
		return err
	}
	for _, image := range cut.images {
		if err := errors.Join(ctx.Err(), n.Err(), image.Stream(w)); err != nil {
			return err
		}
	}
	return nil
}

// cut is an image of every group.
type cut struct {
	node *Node
	// positions are where the last round of barriers found the groups.
	positions []store.Position
	// mu guards against a barrier that ends after its backup has been given up.
	mu     sync.Mutex
	images []*store.Image
	closed bool
}

// fix passes rounds of barriers until one finds that no group has moved. Each was
// then at its committed state at the start of that round. The pause only makes such a
// round likely; the cut is right without it. Taking an image is slow and would use
// the pause up, so it is left for the round after the first in which none moved.
func (k *cut) fix(ctx context.Context) error {
	n := k.node
	if err := n.post(func(c *core.Core) { c.Pause(true) }); err != nil {
		return err
	}
	defer func() { _ = n.post(func(c *core.Core) { c.Pause(false) }) }()
	time.Sleep(3 * core.TickInterval) // for the pause to reach every leader
	still := false
	for range cutAttempts {
		moved, errs := make([]bool, len(k.images)), make([]error, len(k.images))
		var round sync.WaitGroup
		for group := range k.images {
			round.Go(func() { moved[group], errs[group] = k.visit(ctx, GroupID(group), still) })
		}
		round.Wait()
		if at := slices.IndexFunc(errs, func(err error) bool { return err != nil }); at >= 0 {
			return fmt.Errorf("group %d: %w", at, errs[at])
		}
		captured := still
		if still = !slices.Contains(moved, true); still && captured {
			return nil
		}
	}
	return errors.New("the cluster never stood still long enough for a backup; try again")
}

// visit reports whether a group has moved since the last round. If it has not, it may capture its image.
func (k *cut) visit(ctx context.Context, group GroupID, capture bool) (moved bool, err error) {
	applier, before := k.node.appliers[group], k.positions[group]
	k.positions[group], err = request(ctx, k.node, func(c *core.Core, reply func(store.Position, error)) {
		c.Barrier(group, func(err error) {
			if err == nil && capture && applier.Position() == before && !k.holds(group, before) {
				var image *store.Image
				image, err = applier.Capture()
				k.replace(group, image)
			}
			reply(applier.Position(), err)
		})
	})
	return k.positions[group] != before, err
}

func (k *cut) holds(group GroupID, position store.Position) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.images[group] != nil && k.images[group].Position == position
}

func (k *cut) replace(group GroupID, image *store.Image) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.closed {
		image, k.images[group] = k.images[group], image
	}
	if image != nil {
		image.Close()
	}
}

func (k *cut) close() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.closed = true
	for _, image := range k.images {
		if image != nil {
			image.Close()
		}
	}
}
