// Package memory says how much of it this process may use.
package memory

import (
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// OfCgroup returns the use at which this process is killed or throttled, or math.MaxInt64 if there is none.
func OfCgroup() int64 {
	limit := throttledAt(os.DirFS("/"))
	if hard, err := memlimit.FromCgroup(); err == nil && hard > 0 {
		limit = min(limit, hard)
	}
	return int64(limit)
}

// throttledAt returns the least memory.high of the process's cgroup and those above it. The library reads only memory.max.
func throttledAt(root fs.FS) uint64 {
	least := uint64(math.MaxInt64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // no file is no limit
	_, group, _ := strings.Cut("\n"+string(groups), "\n0::")
	group, _, _ = strings.Cut(group, "\n")
	for group = path.Join("/", group); ; group = path.Dir(group) {
		text, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", group, "memory.high"))
		if high, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			least = min(least, high)
		}
		if group == "/" {
			return least
		}
	}
}
