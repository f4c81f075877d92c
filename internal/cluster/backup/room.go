package backup

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// roomCheckEvery is how many bytes a backup writes between two looks at the disks.
const roomCheckEvery = 1 << 20

var errNoRoom = errors.New("lower --keep, add room, or make backups/ a mount of other storage")

// checkRoom fails if the next part of a backup could take from the room that the store must keep.
// Mounts can share a pool, so the sign of one disk is that both the shelf and the store are short.
func (s Shelf) checkRoom() error {
	for _, dir := range []string{s.Dir, s.Store} {
		usage, err := vfs.Default.GetDiskUsage(dir)
		if err != nil || usage.AvailBytes >= s.Spare+roomCheckEvery {
			return err
		}
	}
	return fmt.Errorf("the backup would leave the server's disk less than %d MiB; %w", s.Spare>>20, errNoRoom)
}

// sparing writes for as long as a shelf has room.
type sparing struct {
	shelf Shelf
	to    io.Writer
	// allowed is how many more bytes the last look at the disks covers.
	allowed int
}

func (w *sparing) Write(p []byte) (int, error) {
	if w.allowed < len(p) {
		if err := w.shelf.checkRoom(); err != nil {
			return 0, err
		}
		w.allowed = roomCheckEvery
	}
	w.allowed -= len(p)
	return w.to.Write(p)
}
