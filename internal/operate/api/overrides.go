package api

import (
	"time"

	"northmere.example/rebound/schema"
)

// overrideSkew is how far apart a home's devices may date one override.
const overrideSkew = time.Minute

// overrides tells a home's override from its echoes: the record has it once for each device that it freed.
type overrides map[string][]override

type override struct {
	device, release string
	at              time.Time
}

// echoes reports whether an override is one already seen in its home, on another device.
func (seen overrides) echoes(entry *schema.Entry) bool {
	if entry.Device == "" {
		return false
	}
	this := override{device: entry.Device, at: entry.HappenedAt()}
	if entry.Action != nil {
		this.release = "by " + entry.Action.RequestID
	}
	for _, other := range seen[entry.Home] {
		if other.device != this.device && other.release == this.release && other.at.Sub(this.at).Abs() <= overrideSkew {
			return true
		}
	}
	seen[entry.Home] = append(seen[entry.Home], this)
	return false
}
