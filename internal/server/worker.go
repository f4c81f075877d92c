package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"northmere.example/rebound/internal/base/build"
	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/replica/peer"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// peersFile has the servers that a worker last knew, as relaysFile has their relays.
const peersFile = "peers.txt"

// RunWorker runs the worker in dir until ctx ends. It then waits for its shards to be given to others.
// Like a gateway it cannot check an operator's token, so over HTTP it serves only its health and its own counters.
func RunWorker(ctx context.Context, dir string, log *slog.Logger) error {
	n, err := loadNode(ctx, dir, identity.Worker, log)
	if err != nil {
		return err
	}
	defer n.trace.Close()
	peers, err := n.listen(n.config.Peer, "servers")
	if err != nil {
		return err
	}
	defer peers.Close()
	relays, err := n.listen(n.config.Relay, "gateways")
	if err != nil {
		return err
	}
	defer relays.Close()

	var w *host.WorkerProcess
	peers, peerTLS := n.revocations.Guard(peers, n.credentials.ListenTLS(identity.Server))
	transport := peer.New(peer.Config{
		Listener: peers, ServerTLS: peerTLS, ClientTLS: n.credentials.DialTLS(), Dial: n.dialRelay, Log: n.log, Probed: n.noteRefusal,
		Handlers: map[string]peer.Handler{peer.WorkerCall: func(ctx context.Context, body io.Reader) ([]byte, error) {
			request, err := peer.ReadAll(body)
			if err != nil {
				return nil, err
			}
			return w.Handle(ctx, request)
		}},
	})
	defer transport.Close()
	w = host.OpenWorker(n.workerConfig(transport))
	defer w.Close()
	go func() { _ = transport.Serve() }() // if that fails, no server gets an answer, and each says so
	go w.Hub.Serve(tls.NewListener(n.revocations.Guard(relays, n.credentials.ListenTLS(identity.Server, identity.Gateway))))

	// It has no devices. This is how a node with no keys of the cluster's gets its certificate renewed, and follows a rotation.
	renewal := relay.Dial(relay.Upstream{
		Servers: n.invitedRelays(), Reread: n.invitedRelays, Learned: n.rememberRelays,
		TLS: n.credentials.DialTLS(), Dial: n.dialRelay, Revoked: n.closeRevoked, Renewed: n.credentials,
	}, noDevices{}, new(relay.Drops))
	defer renewal.Close()

	limitHeap()
	spareProcessors(2 * sched.Cores) // planners may fill every core, and check-ins and reports must not queue behind them
	stopHTTP, err := n.serveHealth(w.Served, n.metrics(workerCollector{w}))
	if err != nil {
		return err
	}
	defer stopHTTP()
	return n.work(ctx, w)
}

func (n *node) work(ctx context.Context, w *host.WorkerProcess) error {
	var chores sync.WaitGroup
	defer chores.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	chores.Go(func() { keepTidy(ctx) })
	chores.Go(func() { collectAhead(ctx, 0) })
	n.log.Info("waiting for shards", "address", n.config.Peer)
	select {
	case <-n.revoked:
		return ErrRemoved
	case <-n.stranded(ctx, w.Served, n.invitedPeers):
		return errStranded
	case <-ctx.Done():
	}
	patient, cancel := context.WithTimeout(context.WithoutCancel(ctx), handOverPatience)
	defer cancel()
	if err := w.Resign(patient); err != nil {
		n.log.Warn("stopping without having handed everything over", "error", err)
	}
	return nil
}

func (n *node) workerConfig(transport *peer.Transport) host.WorkerConfig {
	var known []string
	return host.WorkerConfig{
		Name: n.config.Name, Shards: n.config.Cluster.Shards, Clock: n.config.Cluster.Clock, Log: n.log, Describe: n.describe, Trace: n.trace,
		Uplink: host.Uplink{
			Address: n.config.Peer, Servers: n.invitedPeers,
			Call: func(ctx context.Context, address string, request []byte) ([]byte, error) {
				return transport.Call(ctx, address, peer.WorkerCall, bytes.NewReader(request))
			},
			Fetch: func(ctx context.Context, address string, request []byte) ([]byte, error) {
				return transport.Fetch(ctx, address, peer.WorkerCall, bytes.NewReader(request))
			},
			Briefed: func(b *host.Briefing) {
				if n.revocations.Set(b.ValidInvitations()); !slices.Equal(known, b.Servers) {
					known = b.Servers
					go n.remember(peersFile, b.Servers) // a slow disk must not cost it its leases
				}
			},
		},
	}
}

// describe returns what a server or a worker says of itself.
func (n *node) describe() host.Description {
	return host.Description{
		Site: n.config.Site, Relay: n.config.Relay, API: n.config.API, Version: build.This().Version,
		Keys: n.credentials.Term().Keys, CertificateExpires: protocol.InstantOf(n.credentials.Expires()),
	}
}

type noDevices struct{}

func (noDevices) Deliver(grid.Route, []byte) {}
func (noDevices) Kick(grid.Route)            {}

type workerCollector struct{ *host.WorkerProcess }

func (workerCollector) Describe(chan<- *prometheus.Desc) {}

func (c workerCollector) Collect(out chan<- prometheus.Metric) {
	s := samples(out)
	s.gauge("worker_served", "Whether a server with a majority answers this worker.", oneIf(c.Served()))
	s.drops("worker", c.Hub.Drops())
	s.owners(c.Host)
}
