package server

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"

	"northmere.example/rebound/internal/base/build"
	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/cluster/trace"
	"northmere.example/rebound/internal/edge/gateway"
	"northmere.example/rebound/internal/edge/relay"
)

// node is what servers, workers and gateways have in common.
type node struct {
	dir         string
	config      setup.Config
	credentials *identity.Credentials
	log         *slog.Logger
	dialRelay   dialFunc
	own         ownCertificate
	// certificates is nil except on a server.
	certificates *certificates
	// revocations is a server's list of other nodes. revoked is closed once this node learns that it is on one.
	revocations  identity.Revocations
	revoked      chan struct{}
	closeRevoked func()
	trace        *trace.Recorder
}

// noteRefusal takes the error with which a server turned this one away.
func (n *node) noteRefusal(err error) {
	if identity.IsRevoked(err) {
		n.closeRevoked()
	}
}

// loadNode reads a node's directory. Close its trace afterwards.
func loadNode(ctx context.Context, dir string, role identity.NodeRole, log *slog.Logger) (*node, error) {
	config, err := setup.LoadConfig(dir)
	if err != nil {
		return nil, err
	}
	if config.Role != role {
		return nil, fmt.Errorf("%s belongs to a %s; run 'rebound %[2]s' on it", dir, config.Role)
	}
	if err := setup.CheckAuthority(dir); err != nil {
		return nil, err
	}
	credentials, err := identity.LoadAs(dir, config.Name, role)
	if err != nil {
		return nil, fmt.Errorf("%w; if it is damaged, invite this node again with 'rebound cluster add'", err)
	}
	log = log.With("node", config.Name)
	log.Info("starting", "role", role, "version", build.This().Version, "format", build.This().Format, "simulation", config.Cluster.Clock.Simulated())
	revoked := make(chan struct{})
	n := &node{dir: dir, config: config, credentials: credentials, log: log, revoked: revoked, closeRevoked: sync.OnceFunc(func() { close(revoked) })}
	n.dialRelay, n.own.dir, n.own.log, n.revocations.Own = n.relayDial(), dir, log, credentials
	if n.trace, err = trace.Open(ctx, config.Name, string(role), sched.Cores); err != nil {
		return nil, fmt.Errorf("starting the trace: %w", err)
	}
	return n, nil
}

func (n *node) relays() []string { return relaysIn(n.config) }

// invitedRelays returns the relay addresses in the directory as it is now. A running gateway may have been invited again, after a restore.
func (n *node) invitedRelays() []string {
	return append(relaysIn(n.presentConfig()), n.remembered(relaysFile)...)
}

// invitedPeers is invitedRelays for the addresses at which a worker calls servers.
func (n *node) invitedPeers() []string {
	addresses := n.remembered(peersFile)
	for _, contact := range n.presentConfig().Servers {
		addresses = append(addresses, contact.Peer)
	}
	return addresses
}

func (n *node) presentConfig() setup.Config {
	config, err := setup.LoadConfig(n.dir)
	if err != nil {
		return n.config
	}
	return config
}

func (n *node) remembered(file string) []string {
	addresses, _ := os.ReadFile(filepath.Join(n.dir, file)) // there is none at first
	return strings.Fields(string(addresses))
}

// relaysFile has the servers that a gateway last knew, since all those in its invitation may have been replaced.
const relaysFile = "servers.txt"

func (n *node) rememberRelays(addresses []string) { n.remember(relaysFile, addresses) }

func (n *node) remember(file string, addresses []string) {
	if err := durable.WriteFile(filepath.Join(n.dir, file), []byte(strings.Join(addresses, "\n")+"\n")); err != nil {
		n.log.Warn("could not save the servers' addresses", "error", err)
	}
}

func relaysIn(config setup.Config) (addresses []string) {
	for _, contact := range config.Servers {
		if contact.Relay != "" {
			addresses = append(addresses, contact.Relay)
		}
	}
	return addresses
}

// startGateway starts the node's gateway. On a server it reaches local through memory. It leaves so many files to the rest of the node.
func (n *node) startGateway(local *relay.Hub, kept int) (*gateway.Gateway, error) {
	upstream := relay.Upstream{Servers: n.relays(), TLS: n.credentials.DialTLS(), WorkersTLS: n.credentials.DialWorkersTLS(), Local: local, Revoked: n.closeRevoked, Dial: n.dialRelay, Post: relay.Post{Site: n.config.Site}}
	if local == nil {
		upstream.Servers, upstream.Learned = n.invitedRelays(), n.rememberRelays
		upstream.Renewed, upstream.Reread = n.credentials, n.invitedRelays
	}
	return gateway.Start(gateway.Config{
		OtherFiles: operatorConnections() + kept,
		Address:    n.config.Bind(n.config.MQTT), TLS: n.credentials.PublicTLS(),
		Upstream: upstream,
	})
}

// storeFiles returns how many open files a server keeps from devices. A surge must not take those that its store and its peers need.
func storeFiles() int { return min(openFileLimit()/4, 1200) }

// RunGateway runs the gateway in dir until ctx ends. A gateway cannot check an
// operator's token, so over HTTP it serves only its health and its own counters.
func RunGateway(ctx context.Context, dir string, log *slog.Logger) error {
	n, err := loadNode(ctx, dir, identity.Gateway, log)
	if err != nil {
		return err
	}
	defer n.trace.Close()
	devices, err := n.startGateway(nil, 0)
	if err != nil {
		return err
	}
	defer devices.Close()
	debug.SetGCPercent(gateway.GCPercent)
	stopHTTP, err := n.serveHealth(devices.Served, n.metrics(gatewayCollector{devices}))
	if err != nil {
		return err
	}
	defer stopHTTP()
	n.log.Info("listening for devices", "mqtt", n.config.MQTT, "most", devices.Stats().MaxConnections)
	select {
	case <-n.revoked:
		return ErrRemoved
	case <-n.stranded(ctx, devices.Served, n.invitedRelays):
		return errStranded
	case <-ctx.Done():
		return nil
	}
}

// serveHealth is serveHTTP for a node that has no API.
func (n *node) serveHealth(served func() bool, metrics http.Handler) (stop func(), err error) {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !served() {
			http.Error(w, "no server that is ready is within reach", http.StatusServiceUnavailable)
		}
	})
	routes.Handle("GET /metrics", metrics)
	if n.config.Cluster.Clock.Simulated() {
		routes.Handle(profilesPath, profiles())
	}
	return n.serveHTTP(routes)
}
