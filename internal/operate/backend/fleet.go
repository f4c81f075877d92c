package backend

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

// Fleet implements api.Fleet.
func (b *Backend) Fleet(ctx context.Context) (schema.Fleet, error) {
	return read(ctx, b, func(s *control.State) (schema.Fleet, error) { return s.Directory.Summary(), nil })
}

// TransformersOf implements api.Fleet.
func (b *Backend) TransformersOf(ctx context.Context, devices []string) ([]string, error) {
	return read(ctx, b, surely(func(s *control.State) []string {
		transformers := make([]string, len(devices))
		for i, id := range devices {
			home, _, _ := s.Directory.Device(id) // an unknown device has the zero home
			transformers[i] = home.Transformer
		}
		return transformers
	}))
}

// ExportCredentials implements api.Fleet.
func (b *Backend) ExportCredentials(ctx context.Context, by, detail string, request schema.CredentialsRequest, yield func(schema.Credential) error) error {
	ctx, note := api.AsStep(ctx, "export", request), control.Command{By: by, Change: &control.Note{Detail: detail}}
	first, repeated, err := b.answered(ctx, note)
	if err == nil && !repeated {
		_, err = b.submit(ctx, note)
	}
	if err != nil {
		return err
	}
	return b.credentials(ctx, request, first.Index, yield)
}

// Credentials is ExportCredentials with no row in the record.
func (b *Backend) Credentials(ctx context.Context, request schema.CredentialsRequest, yield func(schema.Credential) error) error {
	return b.credentials(ctx, request, 0, yield)
}

// credentials fails if any password has changed since an index, unless that is zero.
func (b *Backend) credentials(ctx context.Context, request schema.CredentialsRequest, since uint64, yield func(schema.Credential) error) error {
	devices := request.Devices
	if len(devices) == 0 {
		reach, err := b.reach(ctx, request.Scope)
		if err != nil {
			return err
		}
		b.Host.PeekControl(func(s *control.State) { devices = s.Directory.DevicesIn(reach) })
	}
	numbers, err := b.passwordNumbers(ctx, devices)
	if err != nil {
		return err
	}
	secret, err := b.secretAsAt(ctx, since, devices)
	for i := 0; err == nil && i < len(devices); i++ {
		err = yield(credential(secret, devices[i], numbers[i]))
	}
	return err
}

// secretAsAt returns the devices' secret, unless it or some devices' passwords have changed since an index that is not zero.
func (b *Backend) secretAsAt(ctx context.Context, since uint64, devices []string) (identity.Secret, error) {
	if since == 0 {
		return b.deviceSecret(), nil
	}
	return read(ctx, b, func(s *control.State) (identity.Secret, error) {
		_, ring := s.Rings()
		return identity.Secret(ring.Accepted(b.Secrets.Devices)[0]), s.CheckPasswordsSince(since, devices)
	})
}

func credential(secret identity.Secret, device string, number uint64) schema.Credential {
	return schema.Credential{Device: device, Password: secret.DevicePassword(device, number)}
}

// passwordNumbers returns the devices' password numbers, with every acknowledged import and revocation in them.
func (b *Backend) passwordNumbers(ctx context.Context, devices []string) ([]uint64, error) {
	if err := b.awaitDelivery(ctx); err != nil {
		return nil, err
	}
	positions, err := peek(b, func(s *control.State) (map[grid.Shard][]int, error) {
		positions := map[grid.Shard][]int{}
		for i, device := range devices {
			home, _, err := s.Directory.Device(device)
			if err != nil {
				return nil, err
			}
			id := s.Holder(home.ID)
			positions[id] = append(positions[id], i)
		}
		return positions, nil
	})
	shards := slices.Sorted(maps.Keys(positions))
	if err = errors.Join(err, b.syncEvent(ctx, noEvent, shards)); err != nil {
		return nil, err
	}
	numbers := make([]uint64, len(devices))
	var missing []int
	for _, id := range shards {
		b.Host.PeekShard(id, func(s *shard.State) {
			for _, i := range positions[id] {
				var enrolled bool
				if numbers[i], enrolled = s.PasswordNumber(devices[i]); !enrolled {
					missing = append(missing, i)
				}
			}
		})
	}
	for _, i := range missing { // its home may have set out for another shard meanwhile
		if numbers[i], err = b.passwordNumber(ctx, devices[i]); err != nil {
			return nil, err
		}
	}
	return numbers, nil
}

// RevokeDevice implements api.Fleet. It answers only once the old password is of no more use.
func (b *Backend) RevokeDevice(ctx context.Context, by, device string) error {
	return b.order(ctx, by, "", &control.Revoke{Device: device})
}

// ResetDevice implements api.Fleet.
func (b *Backend) ResetDevice(ctx context.Context, by, device string) (schema.Credential, error) {
	outcome, err := b.dispatch(ctx, control.Command{By: by, Change: &control.Revoke{Device: device, Reset: true}})
	first := outcome.Index
	if err == nil && outcome.Answer == "" {
		outcome, err = b.keepPassword(ctx, device, outcome)
	}
	if err != nil {
		return schema.Credential{}, err
	}
	secret, err := b.secretAsAt(ctx, first, nil)
	if err != nil {
		return schema.Credential{}, err
	}
	number, err := strconv.ParseUint(outcome.Answer, 10, 64)
	return credential(secret, device, number), err
}

// keepPassword adds the number of its password to the outcome of a reset, so that no repeat hands out a later one.
func (b *Backend) keepPassword(ctx context.Context, device string, reset control.Outcome) (control.Outcome, error) {
	number, err := b.passwordNumber(ctx, device)
	reset.Answer = strconv.FormatUint(number, 10)
	if id := api.ArrivalOf(ctx).RequestID; err == nil && id != "" {
		return b.submit(ctx, control.Command{Change: &control.KeepPassword{RequestID: id, Device: device, Number: reset.Answer}})
	}
	return reset, err
}

// passwordNumber returns one device's password number, without waiting for other homes' changes.
func (b *Backend) passwordNumber(ctx context.Context, device string) (number uint64, err error) {
	home, err := peek(b, func(s *control.State) (grid.Home, error) {
		home, _, err := s.Directory.Device(device)
		return home, err
	})
	if err != nil {
		return 0, err
	}
	err = b.atHolder(ctx, home.ID, func(holder grid.Shard) error {
		if err := b.syncEvent(ctx, noEvent, []grid.Shard{holder}); err != nil {
			return err
		}
		var enrolled bool
		if b.Host.PeekShard(holder, func(s *shard.State) { number, enrolled = s.PasswordNumber(device) }); !enrolled {
			return schema.Errorf(schema.NotFound, "device %q is not enrolled any more", device)
		}
		return nil
	})
	return number, err
}
