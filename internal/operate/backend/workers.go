package backend

import (
	"context"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// workerRows lists the workers, and names each as the owner of the shards that it holds while it is up.
func (b *Backend) workerRows(shards []schema.Shard) (rows []schema.Worker) {
	for _, w := range b.Host.Workers() {
		said := w.Description
		row := schema.Worker{Name: w.Name, Address: w.Address, Site: said.Site, Version: said.Version, Up: w.Up, Draining: w.Draining, Hindrance: w.Hindrance}
		for i := range shards {
			if holder, _ := b.Host.Shard(grid.Shard(shards[i].ID)).Lease(); w.Up && holder.Worker == w.Name {
				shards[i].Owner = w.Name
				row.Shards++
				row.Transformers += shards[i].Transformers
			}
		}
		rows = append(rows, row)
	}
	return rows
}

func (b *Backend) isWorker(name string) bool {
	return slices.ContainsFunc(b.Host.Workers(), func(w host.WorkerStatus) bool { return w.Name == name })
}

// drainWorker returns once a worker that is drained has no shard left.
func (b *Backend) drainWorker(ctx context.Context, by, name string, drain bool) error {
	return b.administer(ctx, by, drainVerb(drain)+" worker "+name, func() error {
		if err := b.change(ctx, by, &control.DrainWorker{Name: name, Draining: drain}); err != nil || !drain {
			return err
		}
		if err := b.Host.Sync(ctx, host.ControlGroup); err != nil {
			return err
		}
		return b.Host.AwaitRelief(ctx, 0, name)
	}, control.DrainSubject(name))
}

func drainVerb(drain bool) string {
	if drain {
		return "drain"
	}
	return "resume"
}

// nextWorker returns another that may take a shard from a worker, or none, which leaves it to the shard's leader.
func (b *Backend) nextWorker(holder string) string {
	workers := b.Host.Workers()
	at := slices.IndexFunc(workers, func(w host.WorkerStatus) bool { return w.Name == holder })
	for _, w := range slices.Concat(workers[at+1:], workers[:max(at, 0)]) {
		if w.Up && w.Hindrance == "" {
			return w.Name
		}
	}
	return ""
}

func (b *Backend) workerAlarms() (alarms []schema.Alarm) {
	for _, w := range b.Host.Workers() {
		raise := func(code string, severity schema.Severity, format string, args ...any) {
			alarms = append(alarms, schema.Alarm{ID: code + ":" + w.Name, Code: code, Severity: severity, Message: fmt.Sprintf(format, args...)})
		}
		switch {
		case w.Draining:
		case !w.Up:
			raise("worker_down", schema.Warning, "Worker %s does not answer, so others carry its shards. Start it, drain it, or remove it.", w.Name)
		case w.Hindrance != "":
			raise("worker_down", schema.Warning, "Worker %s is given no shards, since %s.", w.Name, w.Hindrance)
		}
		if failed := w.Description.Failed; len(failed) > 0 {
			raise("owner_failed", schema.Critical, "On worker %s the owners of shards %v have met a fault in the program, and were started afresh. See its log.", w.Name, failed)
		}
	}
	return alarms
}
