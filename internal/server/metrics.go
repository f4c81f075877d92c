package server

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"northmere.example/rebound/internal/base/build"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/edge/gateway"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// scrapePatience bounds the wait for this server's owners.
const scrapePatience = 3 * time.Second

// metrics serves the node's metrics. Each is read from its source at the time of the scrape.
func (n *node) metrics(more ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), nodeCollector{n})
	registry.MustRegister(more...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
}

// samples is where a scrape's metrics go.
type samples chan<- prometheus.Metric

func (s samples) add(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("rebound_"+name, help, nil, labels), kind, value)
}

func (s samples) gauge(name, help string, value float64) {
	s.add(prometheus.GaugeValue, name, help, value, nil)
}

func (s samples) counter(name, help string, value uint64) {
	s.add(prometheus.CounterValue, name, help, float64(value), nil)
}

func (s samples) drops(at string, counts map[relay.Drop]uint64) {
	for reason, count := range counts {
		s.add(prometheus.CounterValue, "dropped_total", "Messages and connections not served.", float64(count), prometheus.Labels{"at": at, "reason": string(reason)})
	}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

type nodeCollector struct{ *node }

func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(out chan<- prometheus.Metric) {
	s := samples(out)
	s.add(prometheus.GaugeValue, "build_info", "The node's release and role.", 1, prometheus.Labels{"version": build.This().Version, "role": string(c.config.Role)})
	s.gauge("certificate_expiry_timestamp_seconds", "When the node's certificate runs out.", float64(c.credentials.Expires().Unix()))
	if own := c.own.current(); own != nil {
		s.gauge("api_certificate_expiry_timestamp_seconds", "When the utility's own certificate runs out.", float64(own.Leaf.NotAfter.Unix()))
	}
}

type gatewayCollector struct{ *gateway.Gateway }

func (gatewayCollector) Describe(chan<- *prometheus.Desc) {}

func (c gatewayCollector) Collect(out chan<- prometheus.Metric) {
	s, stats := samples(out), c.Stats()
	s.gauge("gateway_connections", "Devices connected.", float64(stats.Connections))
	s.gauge("gateway_max_connections", "The most devices that it can hold.", float64(stats.MaxConnections))
	s.gauge("gateway_servers", "Servers within the gateway's reach.", float64(stats.Servers))
	s.counter("gateway_logins_total", "Devices logged in.", stats.Logins)
	s.counter("gateway_reports_total", "Reports from devices.", stats.Reports)
	s.counter("gateway_downlinks_total", "Messages to devices.", stats.Downlinks)
	s.counter("gateway_plans_held_total", "Plans that waited because the network to devices was losing them.", stats.PlansHeld)
	s.drops("gateway", stats.Drops)
}

type serverCollector struct{ *backend.Backend }

func (serverCollector) Describe(chan<- *prometheus.Desc) {}

func (c serverCollector) Collect(out chan<- prometheus.Metric) {
	s, health, status := samples(out), c.Health(), c.Host.Node.Status()
	s.gauge("ready", "Whether this server can answer.", oneIf(health.State != schema.Down))
	s.gauge("servers", "Servers in the cluster.", float64(health.Servers))
	s.gauge("servers_up", "Servers within reach that have caught up.", float64(health.ServersUp))
	s.gauge("groups_without_leader", "Shards with no owner, and the control group if it has no leader.", float64(backend.Leaderless(status)))
	s.gauge("clock_agrees", "Whether this server is sure of the time, and its wall clock agrees.", oneIf(c.Host.Clock.Trusted() && c.Host.WallError() == 0))
	s.gauge("clock_unproven_seconds", "How much of the cluster's time rests on wall clocks alone. Settlement and retention wait for it.", c.Host.Unproven().Duration().Seconds())
	s.gauge("format_level", "The format that the cluster works at.", float64(c.Host.Level()))
	s.gauge("disk_free_bytes", "Room left for the store.", float64(status.DiskFree))
	c.Host.PeekControl(func(state *control.State) {
		s.gauge("backup_age_seconds", "Time since the last backup, or since the cluster was first used if there has been none.", state.Unsaved(c.Host.Clock.Now()).Duration().Seconds())
	})
	s.drops("server", c.Server.Hub.Drops())

	// A worker cannot ask its owners for views, so the leaders of its shards answer for those.
	owned := append(s.owners(c.Host), c.Host.OnWorkers()...)
	ctx, cancel := context.WithTimeout(context.Background(), scrapePatience)
	defer cancel()
	fleet, err := c.StatusOf(ctx, owned)
	if err == nil {
		s.gauge("devices", "Enrolled devices in the shards that this server owns, or has leased to workers.", float64(fleet.Devices))
		s.gauge("devices_reporting", "Those of them that are not silent.", float64(fleet.Reporting))
		s.gauge("load_watts", "The load on those shards' transformers.", fleet.LoadKW*1000)
		s.gauge("at_risk_watts", "Grants in those shards that exceed fallen headroom.", fleet.AtRiskKW*1000)
		for state, homes := range map[string]int{"reachable": fleet.Outstanding.Reachable, "silent": fleet.Outstanding.Silent} {
			s.add(prometheus.GaugeValue, "outstanding_homes", "Homes in those shards that a confirmed change has yet to reach.", float64(homes), prometheus.Labels{"state": state})
		}
	}
}

// owners adds the counters of a node's owners, and returns their shards.
func (s samples) owners(h *host.Host) []grid.Shard {
	owned, stats := h.Owned()
	s.gauge("shards_owned", "Shards that this node owns.", float64(len(owned)))
	s.counter("reports_total", "Reports taken by this node's owners.", stats.Reports)
	s.counter("plans_sent_total", "Plans sent, repeats included.", stats.PlansSent)
	s.counter("log_bytes_total", "Bytes of the shards' logs that this node has applied.", h.Logged())
	s.counter("bookings_refused_total", "Bookings that a ledger refused on apply.", stats.BookingsRefused)
	return owned
}
