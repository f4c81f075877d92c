// Package build names the running program.
package build

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"sync"

	"northmere.example/rebound/internal/base/wire"
)

// release counts them from the first.
const release = 9

// Build is what a node tells others of its program. A node of format 4 tells no Format.
type Build struct {
	Version string `wire:"1"`
	// Format is the highest level that it can work at.
	Format wire.Level `wire:"2"`
}

// This returns the running program's.
var This = sync.OnceValue(func() Build {
	return Build{Version: fmt.Sprint(release, "+", source()), Format: wire.CurrentFormat}
})

// source names the commit. A program that was built from anything else goes by its checksum.
func source() string {
	settings := map[string]string{}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			settings[setting.Key] = setting.Value
		}
	}
	if settings["vcs.modified"] == "false" {
		return fmt.Sprintf("%.8s", settings["vcs.revision"])
	}
	path, _ := os.Executable() // an empty one does not open
	program, err := os.Open(path)
	if err != nil {
		return "unknown"
	}
	defer program.Close()
	// The linker puts a hash of the whole program near its start.
	sum := sha256.New()
	if _, err := io.CopyN(sum, program, 32<<10); err != nil {
		return "unknown"
	}
	return fmt.Sprintf("build.%.4x", sum.Sum(nil))
}
