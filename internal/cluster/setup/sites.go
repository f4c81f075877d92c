package setup

import (
	"fmt"
	"syscall"
)

// SimulatedSites lays a cluster for simulation out over data centres.
type SimulatedSites struct {
	RoundTripMs float64 `json:"round_trip_ms"`
	// Of gives each founder's site. Any other server is far from all.
	Of map[string]string `json:"of"`
}

// In a cluster with SimulatedSites, these cut a node's gateway off from the other sites, and end that.
const (
	CutOffSignal = syscall.SIGUSR1
	RejoinSignal = syscall.SIGUSR2
)

// CheckSite fails for a name that a site may not have. A node need have none.
func CheckSite(site string) error {
	if site != "" && !validName.MatchString(site) {
		return fmt.Errorf("the site %q is not a name of letters, digits, dots, dashes and underscores", site)
	}
	return nil
}
