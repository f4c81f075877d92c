package server_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

// BenchmarkImport loads 600,000 homes into five servers of four threads each, and then loads the same files again.
func BenchmarkImport(b *testing.B) {
	files := fleetcsv.WriteFleet(town(200, 300))
	for b.Loop() {
		u := start(b, local.Options{Servers: 5, Shards: setup.DefaultShards, Env: []string{"GOMAXPROCS=4"}})
		timed := func(unit string, step func()) {
			began := time.Now()
			step()
			b.ReportMetric(time.Since(began).Seconds(), unit)
		}
		timed("s/import", func() { must(u.admin.ImportFleet(u.ctx, files, schema.ImportOptions{}))(b) })
		timed("s/reimport", func() { must(u.admin.ImportFleet(u.ctx, files, schema.ImportOptions{}))(b) })
		u.Close()
	}
}
