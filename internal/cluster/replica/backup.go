package replica

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/frame"
	"northmere.example/rebound/internal/cluster/replica/store"
)

const (
	backupMagic = "rebound backup"
	cutAttempts = 50
)

// backupHeader opens a backup. The image of each group follows, in order.
type backupHeader struct {
	Magic   string
	Version uint64
	Groups  int
}

func (h *backupHeader) Code(c *wire.Codec) {
	wire.String(c, &h.Magic)
	wire.Int(c, &h.Version)
	wire.Int(c, &h.Groups)
}

// Backup writes every group, rows included, as they all stood at one moment
// during the call. Proposals wait while that moment is fixed, for two seconds
// at most, but not while the data is written.
func (n *Node) Backup(ctx context.Context, w io.Writer) error {
	release, err := n.keepOpen()
	if err != nil {
		return err
	}
	defer release()
	cut := &cut{node: n, images: make([]*store.Image, len(n.config.Machines))}
	defer cut.close()
	if err := cut.fix(ctx); err != nil {
		return err
	}
	if err := frame.Write(w, &backupHeader{Magic: backupMagic, Version: store.FormatVersion, Groups: len(cut.images)}); err != nil {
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
	// mu guards against a barrier that ends after its backup has been given up.
	mu     sync.Mutex
	images []*store.Image
	closed bool
}

// fix takes images until a whole round of barriers finds that none has moved.
// Each was then its group's committed state at the start of that round. The
// pause only makes such a round likely; the cut is right without it.
func (k *cut) fix(ctx context.Context) error {
	n := k.node
	if err := n.post(func(c *core.Core) { c.Pause(true) }); err != nil {
		return err
	}
	defer func() { _ = n.post(func(c *core.Core) { c.Pause(false) }) }()
	time.Sleep(3 * core.TickInterval) // for the pause to reach every leader
	for range cutAttempts {
		moved, errs := make([]bool, len(k.images)), make([]error, len(k.images))
		var round sync.WaitGroup
		for group := range k.images {
			round.Go(func() { moved[group], errs[group] = k.refresh(ctx, GroupID(group)) })
		}
		round.Wait()
		if at := slices.IndexFunc(errs, func(err error) bool { return err != nil }); at >= 0 {
			return fmt.Errorf("group %d: %w", at, errs[at])
		}
		if !slices.Contains(moved, true) {
			return nil
		}
	}
	return errors.New("the cluster never stood still long enough for a backup; try again")
}

// refresh brings a group's image up to date, and reports whether it was behind.
func (k *cut) refresh(ctx context.Context, group GroupID) (moved bool, err error) {
	applier := k.node.appliers[group]
	return request(ctx, k.node, func(c *core.Core, reply func(bool, error)) {
		c.Barrier(group, func(err error) {
			moved := err == nil && !k.holds(group, applier.Position())
			if moved {
				k.replace(group, applier.Capture())
			}
			reply(moved, err)
		})
	})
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
		image.Rows.Close()
	}
}

func (k *cut) close() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.closed = true
	for _, image := range k.images {
		if image != nil {
			image.Rows.Close()
		}
	}
}

// stageBackup reads Config.RestoreFrom onto the empty disk, and adds what it read to digest.
func (n *Node) stageBackup(digest hash.Hash) ([]*store.Checkpoint, error) {
	file, err := os.Open(n.config.RestoreFrom)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stream := io.TeeReader(bufio.NewReader(file), digest)
	var header backupHeader
	if err := frame.Read(stream, &header); err != nil || header.Magic != backupMagic {
		return nil, errors.New("the file is not a backup")
	}
	if err := errors.Join(store.CheckFormat(header.Version), n.checkGroups(header.Groups)); err != nil {
		return nil, err
	}
	checkpoints := make([]*store.Checkpoint, header.Groups)
	for i := range checkpoints {
		k, err := n.disk.Stage(GroupID(i), stream)
		if err != nil {
			return nil, fmt.Errorf("the backup is damaged or incomplete in group %d: %w", i, err)
		}
		if n.config.Rebase != nil {
			if k.State, err = n.config.Rebase(GroupID(i), k.State); err != nil {
				return nil, err
			}
			digest.Write(k.State)
		}
		checkpoints[i] = k
	}
	return checkpoints, nil
}
