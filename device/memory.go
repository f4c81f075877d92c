package device

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// Memory is everything that must survive a reboot.
type Memory struct {
	Boots    uint32           `json:"boots"`
	Held     protocol.Version `json:"held"`
	Declined protocol.Version `json:"declined"`
	// Plan has version Held. It and the override stay when they have ended, since the clock that says so may be wrong.
	Plan          *protocol.Plan  `json:"plan"`
	OverrideUntil protocol.Minute `json:"override_until"`
	// Passed is a minute that had begun when the memory was saved, or zero. A clock that reads less after a reboot has stopped.
	Passed protocol.Minute `json:"passed"`
	// Lost says that an earlier memory was damaged. The device adopts no plan until a factory reset, as it may have acknowledged a newer one.
	Lost bool `json:"lost"`
	// Unread goes with Lost, and says that the store could not be read. It may be sound, so nothing is saved over it.
	Unread bool `json:"-"`
	// ClockDoubt is how far off the real-time clock was last found to be, if that was more than it claimed.
	ClockDoubt protocol.Millis `json:"clock_doubt"`
	// Clockless is how long the fallback has run.
	Clockless protocol.Millis `json:"clockless"`
	// Engaged and RestartedAfter keep NoteHeld and NoteRestart from being made twice.
	Engaged        bool            `json:"engaged"`
	RestartedAfter protocol.Minute `json:"restarted_after"`
	// EngagedIn is when the episode began in which Engaged was set.
	EngagedIn protocol.Minute `json:"engaged_in,omitempty"`
	// Outage is the power cut whose pickup is under way, for a host that starts Again.
	Outage Outage `json:"outage,omitzero"`
	// AfterPickup is zero unless the turns of a pickup that has ended stand in for those of the fallback.
	AfterPickup protocol.Fallback `json:"after_pickup,omitzero"`
	// Writing is zero unless a Timed thermostat has plans that are not yet answered.
	Writing Writing `json:"writing,omitzero"`
	// Withdrawn is the newest of its plans that an override came after. Another bridge may have written a later one that the dispatcher counts on.
	Withdrawn protocol.Version `json:"withdrawn,omitempty"`
	// Unconfirmed is the last of its plans that is never answered, since no answer is known to be true: a hold came or went unseen.
	Unconfirmed protocol.Version `json:"unconfirmed,omitempty"`
	// Sight is what it was last seen to have.
	Sight Sight `json:"sight,omitzero"`
	// Notes are those not known to be recorded. The newest has the number LastNote.
	Notes    []protocol.Note `json:"notes"`
	LastNote uint32          `json:"last_note"`
}

func (m *Memory) clone() Memory {
	c := *m
	c.Notes = slices.Clone(m.Notes)
	return c
}

// Store keeps a device's Memory.
type Store interface {
	// Save returns nil only when m would survive a power cut. It must not keep m or m.Notes.
	Save(m *Memory) error
}

// Loader is a Store that can be read. A device that starts with an Unread memory reads it again at each Step.
type Loader interface {
	Load() (Memory, error)
}

// RAMStore is a Store for tests and simulations. Its Memory is what was last saved.
type RAMStore struct{ Memory Memory }

// Save implements Store.
func (s *RAMStore) Save(m *Memory) error {
	s.Memory = m.clone()
	return nil
}
