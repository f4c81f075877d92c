package setup

import (
	"os"
	"path/filepath"
)

// Preload has the new server in dir found its cluster on the groups in a file, which must be on the same disk.
// Unlike a restore it doubts nothing, so it is only for a simulation, whose devices are known to be of the same moment.
func Preload(dir, groups string) error { return os.Link(groups, filepath.Join(dir, restoreFile)) }
