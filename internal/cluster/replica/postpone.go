package replica

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/internal/cluster/replica/core"
)

// compactionWrites is how Pebble labels the files that its compactions make.
const compactionWrites vfs.DiskWriteCategory = "pebble-compaction"

// longestCompactionPause keeps a long burst from piling up so many tables that the store holds writes back.
const longestCompactionPause = 10 * time.Second

// Postpone says that a burst of about d is beginning in the given groups. Work
// that nobody waits for is left until after it: compactions, checkpoints, and
// applying the entries of groups that this server follows, unless they are pressing. Barrier still sees them all.
func (n *Node) Postpone(groups []GroupID, d time.Duration, pressing Pressing) {
	// However many bursts come, compactions get half of the time.
	pause := min(d, longestCompactionPause)
	if last := n.compactFrom.Load(); last == nil || time.Since(*last) >= pause {
		n.compactFrom.Store(new(time.Now().Add(pause)))
	}
	_ = n.post(func(c *core.Core) { c.Postpone(groups, d, pressing) }) // a node that is not running has no work
}

// yieldingFS makes a compaction wait, between one file and the next, for a burst to pass. Pebble has no switch for that.
type yieldingFS struct {
	vfs.FS
	node *Node
}

func (fs yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if from := fs.node.compactFrom.Load(); from != nil && category == compactionWrites {
		fs.node.pause(time.Until(*from))
	}
	return fs.FS.Create(name, category)
}
