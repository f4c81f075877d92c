package world

import "northmere.example/rebound/internal/verify/judge"

// Rehost has the homes go on as they are, with another network and log.
func (p *Partition) Rehost(network Network, log func(judge.Entry)) { p.network, p.log = network, log }
