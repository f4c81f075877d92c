package backend

import (
	"context"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// glancePatience bounds the wait for other servers in answers that must come even without them.
const glancePatience = 2 * time.Second

// Status implements api.Operations. The live figures are left out unless every owner answers, and every shard then counts as outstanding.
func (b *Backend) Status(ctx context.Context) (status schema.Status, _ error) {
	health, current, counted := b.Health(), false, false
	if health.State != schema.Down {
		ctx, cancel := b.Host.WithTimeout(ctx, glancePatience)
		defer cancel()
		reach, err := b.reach(ctx, nil)
		if current = err == nil; current {
			status, err = b.StatusOf(ctx, reach.Shards)
		}
		if counted = err == nil; !counted {
			health.State, health.Problems = schema.Degraded, append(health.Problems, "load and reporting figures are missing: "+err.Error())
		}
	}
	b.Host.PeekControl(func(s *control.State) {
		fleet := s.Directory.Summary()
		status.Transformers, status.Homes, status.Devices = fleet.Transformers, fleet.Homes, fleet.Devices
		status.TimeZone, status.Freeze = s.Settings().TimeZone, s.Freeze()
		status.Freeze.Version, status.Freeze.Unknown, status.Outstanding.Shards = s.FreezeVersion(), !current, len(s.Behind())
		if !counted {
			status.Outstanding.Shards = len(s.Directory.Shards())
		}
	})
	status.TimeUnsure = !b.Host.Ready() || !b.Host.Clock.Trusted()
	status.Now, status.Speed, status.Health = b.Now(), b.Config.Cluster.Clock.Speed, health
	for _, offset := range localtime.Offsets(b.zone(), status.Now) {
		status.ZoneOffsets = append(status.ZoneOffsets, schema.ZoneOffset(offset))
	}
	return status, nil
}

// StatusOf sums the devices and loads of some shards.
func (b *Backend) StatusOf(ctx context.Context, shards []grid.Shard) (sum schema.Status, err error) {
	b.glanceAtOrders(ctx, anyEvent, shards...)
	replies, err := b.statuses(ctx, func(ctx context.Context, query owner.Query) ([]shardReply, error) {
		return b.gatherAll(ctx, shards, owner.Request{Query: &query})
	})
	if err != nil {
		return sum, err
	}
	for _, r := range replies {
		part := r.View.Status
		if sum.AsOf.IsZero() || part.AsOf.Before(sum.AsOf) {
			sum.AsOf = part.AsOf
		}
		sum.Devices += part.Devices
		sum.Reporting += part.Reporting
		sum.Awaited += part.Awaited
		sum.Unheard += part.Unheard
		sum.LoadKW += part.LoadKW
		sum.AtRiskKW += part.AtRiskKW
		sum.Outstanding.Add(part.Outstanding)
	}
	return sum, nil
}

// Settings implements api.Operations.
func (b *Backend) Settings(ctx context.Context) (schema.Settings, error) {
	return read(ctx, b, surely(func(s *control.State) schema.Settings {
		settings := s.Settings()
		settings.Version = s.SettingsVersion()
		return settings
	}))
}

// SetSettings implements api.Operations.
func (b *Backend) SetSettings(ctx context.Context, by string, settings schema.Settings, confirmed bool) error {
	return b.order(ctx, by, "", &control.SetSettings{Settings: settings, Unconfirmed: !confirmed})
}

// SetFreeze implements api.Operations. It answers only once every shard is bound by the change.
func (b *Backend) SetFreeze(ctx context.Context, by string, freeze schema.Freeze) error {
	if err := b.change(ctx, by, &control.SetFreeze{Freeze: freeze}); err != nil {
		return err
	}
	return b.awaitDelivery(ctx)
}
