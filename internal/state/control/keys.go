package control

import (
	"fmt"
	"slices"
	"strings"

	"northmere.example/rebound/schema"
)

// keys are the cluster's own, once they have been rotated. Until then they are only in the servers' files, which afterwards follow these.
type keys struct {
	authority Ring `wire:"1"`
	devices   Ring `wire:"2"`
	// moved has a bit for each row of devices that has logged in with a password from the new secret.
	moved RowSet `wire:"3"`
}

// Ring is a key, and in a rotation the one that is to replace it. Neither is ever changed in place.
type Ring struct {
	Old      []byte `wire:"1"`
	New      []byte `wire:"2"`
	Switched bool   `wire:"3"`
}

// Stage says how far it has come.
func (r Ring) Stage() schema.KeyStage {
	switch {
	case r.Switched:
		return schema.KeySwitched
	case r.New != nil:
		return schema.KeyTrusting
	}
	return schema.KeySteady
}

// Accepted returns the keys that are good, with the one in use first. The founding one stands in for a ring that has none.
func (r Ring) Accepted(founding []byte) [][]byte {
	switch {
	case r.Old == nil:
		return [][]byte{founding}
	case r.New == nil:
		return [][]byte{r.Old}
	case r.Switched:
		return [][]byte{r.New, r.Old}
	}
	return [][]byte{r.Old, r.New}
}

// Rings returns those of the authority and of the devices' secret.
func (s *State) Rings() (authority, devices Ring) { return s.keys.authority, s.keys.devices }

// RotateKey takes one step. Its proposer has seen that every node followed the last.
//
//wire:kind 1072 needs5
type RotateKey struct {
	Key   string `wire:"1"`
	Step  string `wire:"2"`
	Force bool   `wire:"3"`
	// From is the stage that the proposer saw. Present and Fresh go with the first step.
	From    schema.KeyStage `wire:"4"`
	Present []byte          `wire:"5"`
	Fresh   []byte          `wire:"6"`
}

func (k *RotateKey) subject() subject { return subject{"the key of the", k.Key} }

func (k *RotateKey) apply(s *State, c *Command) (Outcome, error) {
	ring, devices := &s.keys.authority, k.Key == schema.KeyDevices
	if devices {
		ring = &s.keys.devices
	}
	next, stage := *ring, ring.Stage()
	switch {
	case stage != k.From:
		return Outcome{}, schema.Errorf(schema.Conflict, "another step was taken meanwhile; look at 'rebound cluster keys'")
	case k.Step == schema.StepBegin && stage == schema.KeySteady:
		next = Ring{ring.Accepted(k.Present)[0], k.Fresh, devices}
	case k.Step == schema.StepSwitch && stage == schema.KeyTrusting, k.Step == schema.StepBack && stage == schema.KeySwitched && !devices:
		next.Switched = !next.Switched
	case k.Step == schema.StepBack && stage != schema.KeySteady:
		next = Ring{Old: ring.Old}
	case k.Step == schema.StepFinish && stage == schema.KeySwitched:
		next = Ring{Old: ring.New}
	default:
		return Outcome{}, schema.Errorf(schema.Conflict, "the key is %s, so the step %s does not follow; the authority's are begin, switch and finish, and the devices' begin and finish", stage, k.Step)
	}
	if devices {
		progress := s.DevicesMoved()
		if lost := map[string]int{schema.StepFinish: progress.DevicesBehind, schema.StepBack: progress.DevicesMoved}[k.Step]; lost > 0 && !k.Force {
			return Outcome{}, schema.Errorf(schema.Conflict, "%s may have a password that would then be refused; 'rebound cluster keys' lists those that are behind, and --force goes ahead", schema.Count(lost, "device"))
		}
		s.keys.moved = nil
	}
	*ring = next
	s.note(c, action{verb: schema.VerbAdmin, detail: stepDetail(k.Key, k.Step) + map[bool]string{true: ", by force"}[k.Force]})
	return Outcome{}, nil
}

func stepDetail(key, step string) string {
	return fmt.Sprintf("took the step %s in rotating the key of the %s", step, key)
}

// secretChangedSince reports whether passwords may be made from another secret than at the command that had an index.
// Only the record has the steps between, so once that has lost the command's row, any step counts.
func (s *State) secretChangedSince(index uint64) bool {
	if uint64(s.SecretVersion()) <= index {
		return false
	}
	var recorded bool
	var steps []string
	for i := range s.actions {
		a := &s.actions[i]
		if recorded = recorded || a.index == index; a.index <= index || a.verb != schema.VerbAdmin {
			continue
		}
		for _, step := range []string{schema.StepBegin, schema.StepBack, schema.StepFinish} {
			if strings.HasPrefix(a.detail, stepDetail(schema.KeyDevices, step)) {
				steps = append(steps, step)
			}
		}
	}
	if !recorded || len(steps) == 0 || s.keys.devices.Switched {
		return true
	}
	// The secret stays if its own rotation is finished, and every later one is taken back.
	return steps[0] == schema.StepBack || slices.Contains(steps[1:], schema.StepFinish)
}

// SawPasswords names devices that have logged in with passwords from a new secret.
//
//wire:kind 1073 needs5
type SawPasswords struct {
	// Rotation is SecretVersion's at the time.
	Rotation schema.Version `wire:"1"`
	Devices  []string       `wire:"2"`
}

func (p *SawPasswords) apply(s *State, _ *Command) (Outcome, error) {
	for _, id := range p.Devices {
		if at, known := s.Directory.devices.index[id]; known && p.Rotation == s.SecretVersion() {
			s.keys.moved.Set(at, true)
		}
	}
	return Outcome{}, nil
}

// SecretVersion changes with each step in rotating the devices' secret.
func (s *State) SecretVersion() schema.Version {
	return s.version((&RotateKey{Key: schema.KeyDevices}).subject())
}

// AuthorityVersion changes with each step in rotating the authority.
func (s *State) AuthorityVersion() schema.Version {
	return s.version((&RotateKey{Key: schema.KeyAuthority}).subject())
}

// HasMoved reports whether a device is known to have logged in with a password from the new secret.
func (s *State) HasMoved(device string) bool {
	at, known := s.Directory.devices.index[device]
	return known && s.keys.moved.Has(at)
}

// DevicesMoved fills in the devices' part of a view.
func (s *State) DevicesMoved() (view schema.Keys) {
	const listed = 100
	view.Devices = s.keys.devices.Stage()
	for i := 0; s.keys.devices.Switched && i < len(s.Directory.devices.rows); i++ {
		device := &s.Directory.devices.rows[i]
		switch home := s.Directory.homes.get(device.Home); {
		case home.unenrolled || !home.has(device.ID):
		case s.keys.moved.Has(int32(i)):
			view.DevicesMoved++
		default:
			if view.DevicesBehind++; view.DevicesBehind <= listed {
				view.SomeBehind = append(view.SomeBehind, device.ID)
			}
		}
	}
	return view
}
