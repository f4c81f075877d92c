package device

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"northmere.example/rebound/internal/base/durable"
)

// FileStore is the path of a file that holds a Memory. A power cut leaves the old contents or the new.
//
// The file has the memory twice, each as a checksum, a space and JSON on one line, so that damage to one half loses nothing.
type FileStore string

// Load returns what was last saved, or a zero Memory if nothing was. If that cannot be read it returns
// the cause and a Memory that is marked Lost. Log the one, and boot with the other: the house still needs heat.
//
// The file's folder must exist. Without it, storage that is not yet mounted would pass for a new device's.
func (s FileStore) Load() (Memory, error) {
	durable.RemoveUnfinished(string(s))
	data, err := os.ReadFile(string(s))
	if errors.Is(err, fs.ErrNotExist) {
		if _, err = os.Stat(filepath.Dir(string(s))); err == nil {
			return Memory{}, nil
		}
	}
	if err != nil {
		return Memory{Lost: true, Unread: true}, err
	}
	var m Memory
	if err = json.Unmarshal(durable.SoundCopy(data), &m); err == nil && m.Plan != nil {
		err = m.Plan.Validate()
	}
	if err != nil {
		return Memory{Lost: true}, fmt.Errorf("%s is damaged; the device needs a factory reset: %w", s, err)
	}
	return m, nil
}

// Save implements Store.
func (s FileStore) Save(m *Memory) error { return durable.WriteTwice(string(s), m) }
