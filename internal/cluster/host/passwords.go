package host

import (
	"maps"
	"slices"
	"sync"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// secrets are those whose passwords are accepted, with the one in use first.
type secrets [][]byte

// which returns the one that a password is from, or -1.
func (all secrets) which(device string, number uint64, password string) int {
	return slices.IndexFunc(all, func(secret []byte) bool { return identity.Secret(secret).CheckDevice(device, number, password) })
}

// sightings are the devices that have lately logged in with passwords from a new secret, which the cluster has yet to hear of.
type sightings struct {
	sync.Mutex
	rotation schema.Version
	devices  map[string]bool
}

func (s *sightings) add(rotation schema.Version, device string) {
	s.Lock()
	defer s.Unlock()
	if s.devices == nil || s.rotation != rotation {
		s.rotation, s.devices = rotation, map[string]bool{}
	}
	s.devices[device] = true
}

// TellSightings has commit record some of them, if there are any, and forgets those if it does.
func (h *Host) TellSightings(commit func(*control.SawPasswords) error) error {
	const most = 20_000
	s := &h.sightings
	s.Lock()
	seen := &control.SawPasswords{Rotation: s.rotation, Devices: slices.Collect(maps.Keys(s.devices))}
	s.Unlock()
	if seen.Devices = seen.Devices[:min(len(seen.Devices), most)]; len(seen.Devices) == 0 {
		return nil
	}
	err := commit(seen)
	s.Lock()
	defer s.Unlock()
	for i := 0; err == nil && s.rotation == seen.Rotation && i < len(seen.Devices); i++ {
		delete(s.devices, seen.Devices[i])
	}
	return err
}
