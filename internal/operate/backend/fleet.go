package backend

import (
	"context"
	"errors"
	"maps"
	"slices"

	"northmere.example/rebound/internal/model/grid"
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

// Credentials implements api.Fleet.
func (b *Backend) Credentials(ctx context.Context, request schema.CredentialsRequest, yield func(schema.Credential) error) error {
	devices := request.Devices
	if len(devices) == 0 {
		reach, err := b.reach(ctx, request.Scope)
		if err != nil {
			return err
		}
		b.Host.PeekControl(func(s *control.State) { devices = s.Directory.DevicesIn(reach) })
	}
	numbers, err := b.passwordNumbers(ctx, devices)
	for i := 0; err == nil && i < len(devices); i++ {
		err = yield(b.credential(devices[i], numbers[i]))
	}
	return err
}

func (b *Backend) credential(device string, number uint64) schema.Credential {
	return schema.Credential{Device: device, Password: b.deviceSecret().DevicePassword(device, number)}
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
	if err = errors.Join(err, b.syncShards(ctx, shards)); err != nil {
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

// RevokeDevice implements api.Fleet.
func (b *Backend) RevokeDevice(ctx context.Context, by, device string) error {
	return b.revoke(ctx, by, device, false)
}

// ResetDevice implements api.Fleet.
func (b *Backend) ResetDevice(ctx context.Context, by, device string) (schema.Credential, error) {
	if err := b.revoke(ctx, by, device, true); err != nil {
		return schema.Credential{}, err
	}
	number, err := b.passwordNumber(ctx, device)
	return b.credential(device, number), err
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
		if err := b.syncShards(ctx, []grid.Shard{holder}); err != nil {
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

// revoke answers only once the old password is of no more use.
func (b *Backend) revoke(ctx context.Context, by, device string, reset bool) error {
	return b.order(ctx, by, "", &control.Revoke{Device: device, Reset: reset})
}
