package local

import (
	"bytes"
	"fmt"
	"os"

	"northmere.example/rebound/internal/cluster/replica/core"
)

// Agreed returns an error if any server's state has ever differed from the others'.
// Such a server mends itself in a moment, so nothing else would show the bug behind it.
func (c *Cluster) Agreed() error {
	for _, p := range c.Servers() {
		log, err := os.ReadFile(p.LogPath())
		if err != nil {
			return err
		}
		for line := range bytes.Lines(log) {
			if bytes.Contains(line, []byte(core.StrayMessage)) {
				return fmt.Errorf("%s: %s", p.Name, bytes.TrimSpace(line))
			}
		}
	}
	return nil
}
