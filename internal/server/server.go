// Package server assembles a running node from its directory: a server, which
// holds the ledgers and includes a gateway and a worker, or either of those on its own.
//
// Package setup makes such directories, host runs the state machines, backend
// answers operators, and local runs a whole cluster on one machine.
package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/internal/base/quiet"
	"northmere.example/rebound/internal/cluster/backup"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/fault"
	"northmere.example/rebound/internal/cluster/replica/peer"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

const (
	// handOverPatience bounds the wait, on a planned stop, for others to take this server's groups.
	handOverPatience = 10 * time.Second
)

// ErrRemoved ends a node that is no longer a member of its cluster.
var ErrRemoved = errors.New("this node has been removed or replaced; to bring its host back, invite it with 'rebound cluster add' and join into a new directory; but if only its store/ was put back to a disk since replaced, empty store/ and start it again")

// Run runs the server in dir until ctx ends or the server can go no further. When
// ctx ends it first hands its shards to the others, so that none is left without an owner.
func Run(ctx context.Context, dir string, log *slog.Logger) error {
	return run(ctx, dir, log, func(*backend.Backend) {})
}

func run(ctx context.Context, dir string, log *slog.Logger, opened func(*backend.Backend)) (err error) {
	n, err := loadNode(ctx, dir, identity.Server, log)
	if err != nil {
		return err
	}
	defer n.trace.Close()
	b := &backend.Backend{Dir: dir, Config: n.config, Log: n.log}
	if b.Secrets, err = setup.LoadSecrets(dir); err != nil {
		return err
	}
	if err := b.Secrets.CheckAgainst(dir); err != nil {
		return err
	}
	if n.certificates, err = newCertificates(n, b.Secrets); err != nil {
		return err
	}
	if n.config.Cluster.Clock.Simulated() {
		b.Faults = &backend.Faults{Disk: fault.NewDisk(vfs.Default), Network: fault.NewNetwork()}
	}
	if err := (backup.Shelf{Dir: setup.BackupsDir(dir), Server: n.config.Name}).Sweep(ctx); err != nil {
		n.log.Warn("could not remove unfinished backups", "error", err)
	}
	workers := peer.New(peer.Config{ClientTLS: n.credentials.DialWorkersTLS(), Dial: n.dialRelay, Log: n.log, Probed: func(error) {}})
	defer workers.Close()
	if b.Server, err = n.openHost(b.Secrets, b.Faults, workers); err != nil {
		return err
	}
	b.Host = b.Server.Host
	defer func() { err = errors.Join(err, b.Server.Close()) }()
	n.certificates.host.Store(b.Host)
	b.Server.Hub.SetRenewer(n.certificates.extend)
	b.GatewayCertificates, b.GatewayKeys = n.certificates.overdue, n.certificates.stampOf
	relays, err := n.listen(n.config.Relay, "gateways")
	if err != nil {
		return err
	}
	defer relays.Close()
	b.Server.Hub.Dial = n.dialRelay
	go b.Server.Hub.Serve(tls.NewListener(n.revocations.Guard(relays, n.credentials.ListenTLS(identity.Server, identity.Gateway, identity.Worker))))
	devices, err := n.startGateway(b.Server.Hub, storeFiles())
	if err != nil {
		return err
	}
	defer devices.Close()

	routes := http.NewServeMux()
	routes.Handle("/", api.New(b, n.log))
	limitHeap() // after the API has taken its budgets from the limits that were given
	routes.Handle("GET /metrics", requireRole(b, schema.RoleMetrics, n.metrics(gatewayCollector{devices}, serverCollector{b}, alarmCollector{b}, eventCollector{b}, liveCollector{b})))
	routes.Handle(profilesPath, requireRole(b, schema.RoleAdmin, requireMajority(b, profiles())))
	routes.Handle("GET "+CommitsPath, requireRole(b, schema.RoleAdmin, requireMajority(b, commits(b.Server))))
	routes.Handle("GET "+RecordPath, requireRole(b, schema.RoleAdmin, requireMajority(b, recordCopies(b))))
	stopHTTP, err := n.serveHTTP(routes)
	if err != nil {
		return err
	}
	defer stopHTTP()
	opened(b)
	return n.serve(ctx, b)
}

// serve runs the server's chores until it is time to stop.
func (n *node) serve(ctx context.Context, b *backend.Backend) error {
	var chores sync.WaitGroup
	defer chores.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	chores.Go(func() { b.WatchAlarms(ctx) })
	chores.Go(func() { b.KeepBooks(ctx) })
	chores.Go(func() { b.FeedLive(ctx) })
	chores.Go(func() { b.TellResidents(ctx) })
	chores.Go(func() { b.WatchSessions(ctx) })
	chores.Go(func() { b.TakeBackups(ctx) })
	chores.Go(func() { n.followKeys(ctx, b) })
	chores.Go(func() { keepTidy(ctx) })
	chores.Go(func() { keepAhead(ctx) })
	chores.Go(func() { n.certificates.keepFresh(ctx) })
	chores.Go(func() { n.finishStarting(ctx, b.Host) })
	chores.Go(func() { b.RetirePredecessors(ctx) })
	chores.Go(func() { b.FinishRemovals(ctx) })
	stranded := n.stranded(ctx, b.Host.Ready, func() []string { return n.fellowServers(b.Server.Node.Status()) })
	select {
	case <-b.Server.Node.Done():
		if err := b.Server.Node.Err(); !errors.Is(err, replica.ErrRemoved) {
			return err
		}
		return ErrRemoved
	case <-n.revoked:
		return ErrRemoved
	case <-stranded:
		return errStranded
	case <-ctx.Done():
	}
	if b.Health().State != schema.Down {
		n.log.Info("handing over before stopping")
		patient, cancel := context.WithTimeout(context.WithoutCancel(ctx), handOverPatience)
		defer cancel()
		if err := b.Server.Resign(patient); err != nil {
			n.log.Warn("stopping without having handed everything over", "error", err)
		}
	}
	return nil
}

func (n *node) openHost(secrets setup.Secrets, faults *backend.Faults, workers *peer.Transport) (*host.Server, error) {
	peers, err := n.listen(n.config.Peer, "other servers")
	if err != nil {
		return nil, err
	}
	peers, peerTLS := n.revocations.Guard(peers, n.credentials.ListenTLS(identity.Server, identity.Worker))
	config := host.Config{
		Replica: replica.Config{
			Dir: setup.StoreDir(n.dir), Name: n.config.Name, Address: n.config.Peer, Listener: peers, Log: n.log,
			ServerTLS: peerTLS, ClientTLS: n.credentials.DialTLS(), Origin: secrets.FirstAdmin, MemberOf: secrets.MemberOf,
			Refused: n.noteRefusal, WorkerOf: identity.WorkerOf,
		},
		Shards: n.config.Cluster.Shards, Clock: n.config.Cluster.Clock, Devices: identity.Secret(secrets.Devices), Relays: n.relays(),
		Restore:     host.Restore{At: secrets.RestoredAt, Taken: secrets.BackupTaken, Latest: secrets.BackupLatest, Salvaged: secrets.Salvaged, AdminHash: secrets.FirstAdmin},
		Revocations: &n.revocations,
		Describe:    n.describe, Trace: n.trace,
		CallWorker: func(ctx context.Context, address string, request []byte) ([]byte, error) {
			return workers.Call(ctx, address, peer.WorkerCall, bytes.NewReader(request))
		},
		RenewCertificate: n.certificates.renew,
	}
	for _, contact := range n.config.Servers {
		config.Replica.Founders = append(config.Replica.Founders, replica.Founder{Name: contact.Name, Address: contact.Peer})
		config.Restore.Founders = append(config.Restore.Founders, contact.Name)
	}
	if secrets.MemberOf == 0 {
		config.Replica.RestoreFrom = setup.PendingRestore(n.dir)
	}
	if secrets.FirstAdmin != nil {
		config.Found = &control.Found{TokenHash: secrets.FirstAdmin, TimeZone: n.config.Cluster.TimeZone}
	}
	if faults != nil {
		config.Replica.FS, config.Replica.Dial = faults.Disk, faults.Network.Dial
		if distance := n.distance(); distance != nil {
			faults.Network.Underlying = distance.Dial
		}
	}
	return host.Open(config)
}

// finishStarting sees to it that once the cluster runs, this server never founds it again: empty, or from the same backup.
func (n *node) finishStarting(ctx context.Context, h *host.Host) {
	if h.AwaitReady(ctx) != nil {
		return
	}
	if err := setup.Settle(n.dir, h.Node.Status().Cluster); err != nil {
		n.log.Error("could not record that this server has joined its cluster; let it write to its directory, and restart it", "error", err)
	}
	n.log.Info("ready", "api", "https://"+n.config.API, "mqtt", n.config.MQTT)
}

func (n *node) listen(address, whom string) (net.Listener, error) {
	listener, err := net.Listen("tcp", n.config.Bind(address))
	if err != nil {
		return nil, fmt.Errorf("listening for %s: %w", whom, err)
	}
	return quiet.Listener{TCPListener: listener.(*net.TCPListener)}, nil
}
