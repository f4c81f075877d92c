package backend

import (
	"context"
	"slices"

	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// shareLimit returns an order as a change, with any limit divided among its feeders by their peaks in the next 24 hours.
func (b *Backend) shareLimit(ctx context.Context, order schema.Protect) (*control.Protect, error) {
	change := control.ProtectOf(order)
	if change.Limit == 0 {
		return change, nil
	}
	// A limit that no feeder comes near shows their peaks.
	probe := control.ProtectOf(schema.Protect{Scope: order.Scope, LimitKW: schema.MaxFeederKW})
	feeders, err := read(ctx, b, func(s *control.State) ([]string, error) {
		probed, _, err := s.ProtectionFor(probe, b.Host.Clock.Now())
		return probed.Scope.Feeders, err
	})
	if err != nil || len(feeders) == 1 {
		return change, err
	}
	for _, feeder := range feeders {
		probe.Shares = append(probe.Shares, protection.Share{Feeder: feeder, Watts: probe.Limit})
	}
	seen, err := b.foresee(ctx, probe, 0)
	if err != nil {
		return nil, err
	}
	peaks := make([]protection.Share, len(feeders))
	for i, feeder := range feeders {
		j := slices.IndexFunc(seen.Feeders, func(f schema.FeederOverload) bool { return f.Feeder == feeder })
		if j < 0 || seen.Feeders[j].PeakKW <= 0 {
			return nil, schema.Errorf(schema.Unavailable, "feeder %q has no forecast just now, so the limit cannot be divided; try again, or give each feeder an order of its own", feeder)
		}
		peaks[i] = protection.Share{Feeder: feeder, Watts: protocol.WattsOf(seen.Feeders[j].PeakKW)}
	}
	change.Shares = protection.Divide(change.Limit, peaks)
	if slices.ContainsFunc(change.Shares, func(s protection.Share) bool { return s.Watts == 0 }) {
		return nil, schema.Errorf(schema.Invalid, "the limit leaves some feeder nothing; it is in kW")
	}
	return change, nil
}
