package server_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/fleetcsv"
	"northmere.example/rebound/internal/server/local"
	"northmere.example/rebound/internal/server/setup"
	"northmere.example/rebound/schema"
)

// BenchmarkFullFleet loads 600,000 homes into five servers of four threads each, and calls an event on them all.
// No device is connected, so the call's time ends when every shard has released its plans.
func BenchmarkFullFleet(b *testing.B) {
	files := fleetcsv.WriteFleet(town(200, 300))
	for b.Loop() {
		u := start(b, local.Options{Servers: 5, Shards: setup.DefaultShards, Clock: fastClock, Env: []string{"GOMAXPROCS=4"}})
		timed := func(unit string, step func()) {
			began := time.Now()
			step()
			b.ReportMetric(time.Since(began).Seconds(), unit)
		}
		timed("s/import", func() { must(u.admin.ImportFleet(u.ctx, files, schema.ImportOptions{}))(b) })
		timed("s/reimport", func() { must(u.admin.ImportFleet(u.ctx, files, schema.ImportOptions{}))(b) })
		u.makeCold()
		call := smallCall("all")
		call.DurationMin, call.AskKWPerHome = 120, 0.8
		timed("s/call", func() { u.call(u.admin, call) })
		timed("s/status", func() { must(u.admin.Status(u.ctx))(b) })
		timed("s/record", func() { u.record(schema.RecordQuery{Home: "f7-t7-h7"}) })
		u.Close()
	}
}
