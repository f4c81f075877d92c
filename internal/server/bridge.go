package server

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/bridge"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/edge/relay"
)

// RunBridge runs a bridge in a gateway's directory until ctx ends. To the cluster it is a gateway with no room for other devices.
func RunBridge(ctx context.Context, dir string, log *slog.Logger) error {
	n, err := loadNode(ctx, dir, identity.Gateway, log)
	if err != nil {
		return err
	}
	zone, err := localtime.Zone(n.config.Cluster.TimeZone)
	if err != nil {
		return err
	}
	b, err := bridge.Open(bridge.Config{Dir: dir, Clock: n.config.Cluster.Clock, Zone: zone, Log: n.log, Upstream: relay.Upstream{
		Servers: n.invitedRelays(), Reread: n.invitedRelays, Learned: n.rememberRelays, Dial: n.dialRelay, Post: relay.Post{Site: n.config.Site},
		TLS: n.credentials.DialTLS(), WorkersTLS: n.credentials.DialWorkersTLS(), Renewed: n.credentials, Revoked: n.closeRevoked,
	}})
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	stopHTTP, err := n.serveHealth(b.Served, n.metrics(bridgeCollector{b}))
	if err != nil {
		stop()
		return errors.Join(err, b.Run(ctx))
	}
	defer stopHTTP()
	ended := make(chan error, 1)
	go func() { ended <- b.Run(ctx) }()
	select {
	case <-n.revoked:
		stop()
		return errors.Join(ErrRemoved, <-ended)
	case err := <-ended:
		return err
	}
}

type bridgeCollector struct{ *bridge.Bridge }

func (bridgeCollector) Describe(chan<- *prometheus.Desc) {}

func (c bridgeCollector) Collect(out chan<- prometheus.Metric) {
	accounts, drops := c.Stats()
	s := samples(out)
	s.drops("bridge", drops)
	for _, a := range accounts {
		labels := prometheus.Labels{"account": a.Name}
		for state, count := range map[string]int{
			"listed": a.Thermostats, "signed_in": a.SignedIn, "online": a.Online, "faulty": a.Faulty, "unanswered": a.Unanswered, "queued": a.Queued,
		} {
			s.add(prometheus.GaugeValue, "bridge_thermostats", "An account's thermostats.", float64(count), prometheus.Labels{"account": a.Name, "state": state})
		}
		sound := map[bool]float64{true: 1}[a.Sound]
		s.add(prometheus.GaugeValue, "bridge_account_sound", "1 if the account has been opened, and its store works.", sound, labels)
		s.add(prometheus.GaugeValue, "bridge_notice_seconds", "The time that it would take to write a hold to every thermostat.", 60*float64(a.Notice), labels)
		s.add(prometheus.CounterValue, "bridge_requests_total", "Requests to the maker's cloud.", float64(a.Requests), labels)
		s.add(prometheus.CounterValue, "bridge_failures_total", "Those that failed.", float64(a.Failures), labels)
	}
}
