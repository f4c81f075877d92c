package backend

import (
	"context"
	"slices"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// PresentSecrets returns the keys in use, and all authorities that are accepted, as this server's replica has them.
func (b *Backend) PresentSecrets() (secrets setup.Secrets, authorities [][]byte) {
	secrets = b.Secrets
	b.Host.PeekControl(func(s *control.State) {
		authority, devices := s.Rings()
		authorities = authority.Accepted(secrets.Authority)
		secrets.Authority, secrets.Devices = authorities[0], devices.Accepted(secrets.Devices)[0]
	})
	return secrets, authorities
}

func (b *Backend) deviceSecret() identity.Secret {
	secrets, _ := b.PresentSecrets()
	return identity.Secret(secrets.Devices)
}

// issue makes a node that trusts what the others do.
func (b *Backend) issue(config setup.Config) (setup.Node, error) {
	secrets, accepted := b.PresentSecrets()
	authorities, err := identity.ParseAuthorities(accepted...)
	if err != nil {
		return setup.Node{}, err
	}
	node, err := secrets.Issue(config)
	node.Bundle.Authority = authorities.CertificatesPEM()
	return node, err
}

// Keys implements api.Settings.
func (b *Backend) Keys(ctx context.Context) (schema.Keys, error) {
	var ring control.Ring
	var gateways []string
	keys, err := read(ctx, b, surely(func(s *control.State) schema.Keys {
		ring, _ = s.Rings()
		gateways = append(s.Gateways(), s.Workers()...) // which take their keys alike
		view := s.DevicesMoved()
		if holder, _ := s.Authenticate(b.authority(ctx), b.Host.Clock.Now()); !holder.Role.Allows(schema.RoleViewer) {
			view.SomeBehind = nil // every role must learn whom to trust, but no more
		}
		return view
	}))
	if err != nil {
		return keys, err
	}
	authorities, err := identity.ParseAuthorities(ring.Accepted(b.Secrets.Authority)...)
	if err != nil {
		return keys, err
	}
	if keys.Authority, keys.CAPEM = ring.Stage(), string(authorities.CertificatesPEM()); ring.Old == nil {
		return keys, nil
	}
	b.Host.DescribeAll(ctx)
	for _, m := range b.Host.Node.Status().Members {
		if b.Host.Description(m.ID).Keys != authorities.Stamp() {
			keys.NodesBehind = append(keys.NodesBehind, m.Name)
		}
	}
	keys.NodesBehind = append(keys.NodesBehind, slices.DeleteFunc(gateways, func(name string) bool { return b.GatewayKeys(name) == authorities.Stamp() })...)
	return keys, nil
}

// RotateKey implements api.Settings.
func (b *Backend) RotateKey(ctx context.Context, by string, step schema.KeyStep) error {
	ctx = api.AsStep(ctx, "", step)
	change := &control.RotateKey{Key: step.Key, Step: step.Step, Force: step.Force}
	command := control.Command{By: by, Change: change}
	if _, answered, err := b.answered(ctx, command); answered || err != nil {
		return err
	}
	keys, err := b.Keys(ctx)
	if err != nil {
		return err
	}
	if change.From = keys.Devices; step.Key == schema.KeyAuthority {
		change.From = keys.Authority
		// A node can bear being one step behind, and no more. Going back from a switch changes nobody's trust.
		if len(keys.NodesBehind) > 0 && (step.Step != schema.StepBack || keys.Authority != schema.KeySwitched) {
			return b.refuse(ctx, command, schema.Errorf(schema.Conflict, "the last step has yet to reach %s; wait a few seconds, and start or remove any node that is down", schema.Some(keys.NodesBehind)))
		}
	}
	switch {
	case step.Step != schema.StepBegin:
	case step.Key == schema.KeyDevices:
		fresh := identity.NewSecret()
		change.Present, change.Fresh = b.Secrets.Devices, fresh[:]
	default:
		fresh, err := identity.NewSuccessor(b.Host.MachineTime())
		if err != nil {
			return err
		}
		change.Present, change.Fresh = b.Secrets.Authority, fresh.PrivatePEM()
	}
	if _, err = b.submit(ctx, command); err == nil {
		b.spread(ctx) // so that no server refuses a password that another has given
	}
	return err
}

// RecordSightings tells the cluster which devices have logged in here with new passwords.
func (b *Backend) RecordSightings(ctx context.Context) error {
	return b.Host.TellSightings(func(seen *control.SawPasswords) error { return b.change(ctx, "", seen) })
}

// ListNodes has the cluster list any of some running gateways and workers that it does not know, as after a restore. Alarms and rotations go by the list.
func (b *Backend) ListNodes(ctx context.Context, nodes []*control.InviteNode) error {
	unknown := func(name string) (is bool) {
		b.Host.PeekControl(func(s *control.State) { is = !s.KnowsNode(name) })
		return is
	}
	for _, node := range nodes {
		if b.Host.Ready() && unknown(node.Name) && b.Host.Sync(ctx, host.ControlGroup) == nil && unknown(node.Name) {
			if err := b.change(ctx, "", node); err != nil {
				return err
			}
		}
	}
	return nil
}
