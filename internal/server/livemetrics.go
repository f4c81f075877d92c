package server

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/schema"
)

// liveCollector gives the live feed's latest sample. Every server gives the whole fleet's, or nothing if it has none.
type liveCollector struct{ *backend.Backend }

func (liveCollector) Describe(chan<- *prometheus.Desc) {}

func (c liveCollector) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapePatience)
	defer cancel()
	sample, err := c.NextLive(ctx, time.Time{})
	if err != nil {
		return
	}
	now := c.Now()
	add := func(prefix string, f schema.LiveFigures, labels prometheus.Labels) {
		gauge := func(name, help string, value float64) {
			samples(out).add(prometheus.GaugeValue, prefix+name, help, value, labels)
		}
		gauge("load_watts", "The load on transformers.", 1000*f.LoadKW)
		gauge("devices_watts", "What the enrolled devices that are in touch last reported.", 1000*f.DevicesKW)
		gauge("target_watts", "What events are admitted with in this minute.", 1000*f.TargetKW)
		gauge("reduction_watts", "What events gave in the last minute.", 1000*f.ReductionKW)
		gauge("error_watts", "Half the width of the reduction's error band.", 1000*f.ErrorKW)
		gauge("room_up_watts", "About how far targets could be raised.", 1000*f.RoomUpKW)
		gauge("room_down_watts", "How far targets could be lowered.", 1000*f.RoomDownKW)
		gauge("quality", "0 if good, 1 if estimated, 2 if stale and 3 if partial.", float64(slices.Index(schema.LiveQualities, f.Quality)))
		gauge("age_seconds", "Time since the oldest part was read.", now.Sub(f.AsOf).Seconds())
	}
	add("live_", sample.Fleet, nil)
	for _, feeder := range sample.Feeders {
		add("live_feeder_", feeder.LiveFigures, prometheus.Labels{"feeder": feeder.Feeder})
	}
}
