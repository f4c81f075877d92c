package live

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/verify/sim/scenario"
)

// withGateways adds to a site's servers its gateways and workers.
func (s *servers) withGateways(site []*local.Process) []*local.Process {
	return append(site, slices.DeleteFunc(s.cluster.Nodes(), func(p *local.Process) bool {
		return p.Role == identity.Server || len(site) == 0 || p.Site != site[0].Site
	})...)
}

// gatewaysFor returns how many gateways must run beside the servers, so that some number of nodes
// is left with only a majority of the servers up, and also with any one site lost.
func gatewaysFor(run *scenario.Run, needed int) int {
	gateways := max(needed-(run.Servers+1)/2, 0)
	for run.Sites != nil && len(run.Sites.Servers) > 1 {
		nodes := slices.Clone(run.Sites.Servers)
		for i := range gateways {
			nodes[local.SiteOf(run.Sites.Servers, i)]++
		}
		if run.Servers+gateways-slices.MaxFunc(nodes, cmp.Compare) >= needed {
			break
		}
		gateways++
	}
	return gateways
}
