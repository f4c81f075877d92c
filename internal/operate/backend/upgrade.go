package backend

import (
	"context"
	"slices"
	"strings"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// upgrade says where an upgrade stands, by what the members last said of themselves and their gateways.
func (b *Backend) upgrade(members []replica.MemberStatus) schema.Upgrade {
	u := schema.Upgrade{Level: int(b.Host.Level()), Latest: int(wire.CurrentFormat)}
	if founded, _ := peek(b, surely((*control.State).Founded)); !founded {
		return schema.Upgrade{Latest: u.Latest}
	}
	for _, m := range members {
		u.Latest = max(u.Latest, int(b.Host.Description(m.ID).Format))
	}
	note := func(name string, up bool, format int) {
		switch {
		case !up && u.Level < u.Latest:
			u.Absent = append(u.Absent, name)
		case up && format < u.Latest:
			u.Behind = append(u.Behind, name)
		}
	}
	for _, m := range members {
		said := b.Host.Description(m.ID)
		note(m.Name, m.Ready && said.Relay != "", formatOf(said.Format))
	}
	for _, g := range b.GatewayLinks() {
		note(g.Name, g.Up, g.Format)
	}
	for _, w := range b.Host.Workers() {
		note(w.Name, w.Up, int(w.Description.Format))
	}
	return u
}

// formatOf returns that of a node which has been heard.
func formatOf(said wire.Level) int { return int(max(said, wire.Format4)) }

// FinishUpgrade implements api.Cluster.
func (b *Backend) FinishUpgrade(ctx context.Context, by string, finish schema.FinishUpgrade) (schema.Upgrade, error) {
	if err := b.Host.Sync(ctx, host.ControlGroup); err != nil {
		return schema.Upgrade{}, err
	}
	if u := b.upgrade(b.Host.RollCall(ctx).Members); u.Level < u.Latest {
		if err := b.raiseLevel(ctx, by, u, finish.WithoutAbsent); err != nil {
			return schema.Upgrade{}, err
		}
	}
	// A repeat waits too. The coordinator goes on regardless.
	_ = b.await(ctx, DeliveryGrace, func(s *control.State) bool { return len(s.Behind()) == 0 })
	return b.upgrade(b.Host.Node.Status().Members), nil
}

func (b *Backend) raiseLevel(ctx context.Context, by string, u schema.Upgrade, withoutAbsent bool) error {
	switch {
	case len(u.Behind) > 0:
		return schema.Errorf(schema.Conflict, "an earlier version, which cannot work at format %d, still runs on %s; upgrade that first", u.Latest, strings.Join(u.Behind, ", "))
	case len(u.Absent) > 0 && !withoutAbsent:
		return schema.Errorf(schema.Unavailable, "there is no answer from %s, which may have an earlier version; start or remove that, or repeat this with --without-absent", strings.Join(u.Absent, ", "))
	}
	if _, err := b.submit(ctx, control.Command{Level: wire.CurrentFormat, By: by, Change: new(control.RaiseLevel)}); err != nil {
		return err
	}
	return b.Host.Sync(ctx, host.ControlGroup)
}

// upgradeAlarms reminds an admin of the last step, without which a cluster lacks its release's fixes.
func (b *Backend) upgradeAlarms() []schema.Alarm {
	if u := b.upgrade(b.Host.Node.Status().Members); u.Level == u.Latest || len(slices.Concat(u.Behind, u.Absent)) > 0 {
		return nil
	}
	return []schema.Alarm{{
		ID: "upgrade_unfinished", Code: "upgrade_unfinished", Severity: schema.Warning,
		Message: "Every server and gateway runs the new version, but some of its features and fixes are off. Once you are sure not to go back, run 'rebound cluster finish-upgrade'.",
	}}
}
