package server

import (
	"context"
	"net"
	"os"
	"os/signal"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/quiet"
	"northmere.example/rebound/internal/cluster/replica/fault"
	"northmere.example/rebound/internal/cluster/setup"
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// distance returns the way to other sites in a cluster that simulates some, or else nil.
func (n *node) distance() *fault.Distance {
	sites := n.config.Cluster.Sites
	if sites == nil || !n.config.Cluster.Clock.Simulated() {
		return nil
	}
	return &fault.Distance{RoundTrip: time.Duration(sites.RoundTripMs * float64(time.Millisecond)), Far: func(address string) bool {
		return !slices.ContainsFunc(n.config.Servers, func(c setup.Contact) bool {
			return (c.Peer == address || c.Relay == address) && sites.Of[c.Name] == n.config.Site
		})
	}}
}

// relayDial returns how the node reaches servers' relays. A gateway takes no operator's token, so it is cut off by a signal.
func (n *node) relayDial() dialFunc {
	distance := n.distance()
	if distance == nil {
		return quiet.Dial
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, setup.CutOffSignal, setup.RejoinSignal)
	go func() {
		for s := range signals {
			distance.Cut.Store(s == setup.CutOffSignal)
		}
	}()
	return distance.Dial
}
