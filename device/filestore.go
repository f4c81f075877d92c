package device

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"northmere.example/rebound/internal/base/durable"
)

// FileStore is the path of a file that holds a Memory. A power cut leaves the old contents or the new.
type FileStore string

// Load returns what was last saved, or a zero Memory if nothing was.
func (s FileStore) Load() (Memory, error) {
	var m Memory
	data, err := os.ReadFile(string(s))
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	}
	if err != nil {
		return m, err
	}
	if err = json.Unmarshal(data, &m); err == nil && m.Plan != nil {
		err = m.Plan.Validate()
	}
	if err != nil {
		return Memory{}, fmt.Errorf("%s is damaged; the device needs a factory reset: %w", s, err)
	}
	return m, nil
}

// Save implements Store.
func (s FileStore) Save(m *Memory) error {
	data, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return durable.WriteFile(string(s), data)
}
