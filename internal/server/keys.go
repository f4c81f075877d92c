package server

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

const keysCheck = time.Second

// followKeys keeps the server's files in step with rotations, until ctx ends.
func (n *node) followKeys(ctx context.Context, b *backend.Backend) {
	var followed [][]byte
	for clock.Sleep(ctx, keysCheck) {
		if err := b.ListNodes(ctx, n.certificates.heard()); err != nil && ctx.Err() == nil {
			n.log.Warn("could not list a gateway or a worker; will try again", "error", err)
		}
		var rotated, rotating bool
		var step schema.Version
		var settled []byte
		b.Host.PeekControl(func(s *control.State) {
			authority, devices := s.Rings()
			rotated, settled = authority.Old != nil || devices.Old != nil, devices.Old
			rotating, step = devices.Switched, s.SecretVersion()
		})
		// A replica that is still replaying its log would take the files back.
		if !rotated || !b.Host.Ready() || followed == nil && b.Host.Sync(ctx, host.ControlGroup) != nil {
			continue
		}
		err := b.RecordSightings(ctx)
		secrets, accepted := b.PresentSecrets()
		if settled != nil { // the file stands in for a state with no ring, which going back in history may leave
			secrets.Devices = settled
			name := sha256.Sum256(binary.BigEndian.AppendUint64(slices.Clip(settled), uint64(step)))
			b.Server.Hub.SetSecret(binary.BigEndian.Uint64(name[:]), rotating)
		}
		if wanted := append(slices.Clip(accepted), secrets.Devices); !slices.EqualFunc(wanted, followed, bytes.Equal) {
			if err = n.takeKeys(secrets, accepted); err == nil {
				followed = wanted
			}
		}
		if err != nil && ctx.Err() == nil {
			n.log.Warn("could not follow the rotation of a key; will try again", "error", err)
		}
	}
}

// takeKeys writes the files in an order that lets the server start again after any of them.
func (n *node) takeKeys(secrets setup.Secrets, accepted [][]byte) error {
	authorities, err := identity.ParseAuthorities(accepted...)
	if err != nil {
		return err
	}
	n.certificates.mu.Lock()
	defer n.certificates.mu.Unlock()
	if err := n.credentials.Trust(authorities.CertificatesPEM()); err != nil {
		return err
	}
	if err := setup.ReplaceKeys(n.dir, secrets); err != nil {
		return err
	}
	if n.certificates.follow(authorities); n.credentials.Term().Keys == authorities.Stamp() {
		return nil
	}
	return n.certificates.issue()
}
