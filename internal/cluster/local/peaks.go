package local

import (
	"os"

	"northmere.example/rebound/internal/cluster/host"
)

// BookedPeaks returns what the check after bookings has found on any node.
func (c *Cluster) BookedPeaks() (peaks []string, err error) {
	for _, p := range c.Nodes() {
		log, err := os.ReadFile(p.LogPath())
		if err != nil {
			return nil, err
		}
		peaks = append(peaks, host.BookedPeaks(string(log))...)
	}
	return peaks, nil
}
