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

// Allowed returns the use at which this process is killed or throttled, by its cgroup or its machine, or math.MaxInt64 if that is not known.
func Allowed() int64 {
	limit := throttledAt(os.DirFS("/"))
	for _, source := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if hard, err := source(); err == nil && hard > 0 {
			limit = min(limit, hard)
		}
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
