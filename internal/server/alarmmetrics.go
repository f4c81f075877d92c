package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/control"
)

// alarmCollector tells Prometheus of faults that the webhook may not be able to.
type alarmCollector struct{ *backend.Backend }

func (alarmCollector) Describe(chan<- *prometheus.Desc) {}

func (c alarmCollector) Collect(out chan<- prometheus.Metric) {
	s := samples(out)
	for _, g := range c.GatewayLinks() {
		labels := prometheus.Labels{"gateway": g.Name}
		s.add(prometheus.GaugeValue, "gateway_up", "Whether an invited gateway is connected to any server.", oneIf(g.Up), labels)
		s.add(prometheus.GaugeValue, "gateway_links_down", "Servers that are up, and that it is not connected to.", float64(len(g.Missing)), labels)
	}
	for _, w := range c.Host.Workers() {
		s.add(prometheus.GaugeValue, "worker_up", "Whether an invited worker may be given shards, or is drained.", oneIf(w.Draining || w.Up && w.Hindrance == ""), prometheus.Labels{"worker": w.Name})
	}
	var failing bool
	c.Host.PeekControl(func(state *control.State) { failing = len(state.WebhookAlarms()) > 0 })
	s.gauge("webhook_failing", "Whether alarms are failing to reach the webhook.", oneIf(failing))
	s.gauge("disk_warning_bytes", "The free space below which a disk is low, for this fleet.", float64(c.DiskWarning()))
}
