package relay

import (
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"
)

// CutOff returns for how long this gateway has seemed to be on the wrong side of a partition: no server that it
// reaches is ready, and a majority give no sign at all, so they may well be serving other gateways.
func (c *Client) CutOff() time.Duration {
	if since := c.cutOffSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// noteFailure takes the reason for which a server is out of reach. A host that refuses the connection
// shows that the network works and the server is down, for every gateway alike. The caller holds mu.
func (c *Client) noteFailure(address string, err error) {
	c.silent[address] = !errors.Is(err, syscall.ECONNREFUSED)
	c.reckonCutOff()
}

func (c *Client) reckonCutOff() {
	silent, servers := 0, c.roster // an invitation may name some that have gone
	if servers == nil {
		servers = slices.Collect(maps.Keys(c.dialling))
	}
	for _, address := range servers {
		if c.silent[address] {
			silent++
		}
	}
	if c.served() || 2*silent <= len(servers) {
		c.cutOffSince.Store(nil)
	} else {
		c.cutOffSince.CompareAndSwap(nil, new(time.Now()))
	}
}

func (c *Client) served() bool {
	return slices.ContainsFunc(c.servers, func(s *serverStream) bool { return !s.status.Unready })
}
