package replica_test

import (
	"testing"

	"northmere.example/rebound/internal/cluster/replica"
)

func TestAJoinerMayKnowOfAServerAndOfItsSuccessor(t *testing.T) {
	c := startCluster(t, 3, 1)
	joiner := c.add()
	c.founders = append(c.founders, c.founders[0], replica.Founder{Name: c.founders[1].Name, Address: "former:1"})
	c.start(joiner)
	c.awaitReady()
	c.stop(joiner)
	c.start(joiner)
	c.awaitReady()
}
