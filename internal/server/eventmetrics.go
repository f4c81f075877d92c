package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// eventCollector tells of the work itself. Every server gives the whole cluster's figures, from its own copy of the control state.
type eventCollector struct{ *backend.Backend }

func (eventCollector) Describe(chan<- *prometheus.Desc) {}

// steadyAlarms are always given, so that a graph shows zero and not a gap.
var steadyAlarms = []string{"overload", "at_risk", "not_in_force", "notices_failing", "backup_failing"}

func (c eventCollector) Collect(out chan<- prometheus.Metric) {
	s, now := samples(out), c.Host.Clock.Now()
	var events []schema.Event
	var alarms map[string]int
	c.Host.PeekControl(func(state *control.State) { events, alarms = state.Events(now), state.AlarmCounts() })
	phases := map[schema.Phase]int{schema.Scheduled: 0, schema.Cutting: 0, schema.Recovering: 0}
	decisions := map[schema.Decision]int{schema.Admitted: 0, schema.ScaledDown: 0, schema.Refused: 0}
	var promised, short float64
	var falling int
	for _, e := range events {
		if _, counted := decisions[e.Decision]; counted {
			decisions[e.Decision]++
		}
		if _, counted := phases[e.Phase]; counted {
			phases[e.Phase]++
		}
		promised += e.AdmittedAt(now.Time())
		if e.Shortfall != nil && (e.Phase == schema.Scheduled || e.Phase == schema.Cutting) {
			falling, short = falling+1, short+e.Shortfall.AdmittedKW-e.Shortfall.ExpectedKW
		}
	}
	for phase, n := range phases {
		s.add(prometheus.GaugeValue, "events", "Events in each phase.", float64(n), prometheus.Labels{"phase": string(phase)})
	}
	for decision, n := range decisions {
		s.add(prometheus.GaugeValue, "calls", "Calls within retention, by their answer.", float64(n), prometheus.Labels{"decision": string(decision)})
	}
	s.gauge("promised_watts", "What events are admitted with in this minute.", 1000*promised)
	s.gauge("events_short", "Events, cutting or to come, that are expected to give less than they were admitted with.", float64(falling))
	s.gauge("shortfall_watts", "What they lack, each in its worst minute.", 1000*short)
	for _, code := range steadyAlarms {
		alarms[code] += 0
	}
	for code, n := range alarms {
		s.add(prometheus.GaugeValue, "alarms", "Present alarms, by code.", float64(n), prometheus.Labels{"code": code})
	}
}
