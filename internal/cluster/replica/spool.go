package replica

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/internal/cluster/replica/store"
)

// newSpool returns a file in the data directory that has no name, so that even a crash frees it.
func (n *Node) newSpool() (store.Spool, error) {
	n.spooling.Lock()
	defer n.spooling.Unlock()
	fs := n.config.FS
	path := fs.PathJoin(n.config.Dir, "spool")
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := fs.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
