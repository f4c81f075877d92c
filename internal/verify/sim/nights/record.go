package nights

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

// Record is how a set of nights went, in the order of their seeds.
type Record struct {
	Set    Set       `json:"set"`
	Nights []Outcome `json:"nights"`
}

// Check says what is wrong with a set, if anything is.
func (s Set) Check() error {
	if s.Count < 1 || s.Count > 100_000 {
		return fmt.Errorf("a set has from 1 to 100,000 nights, and not %d", s.Count)
	}
	return s.Recipe.Check()
}

// ReadRecord reads a file that Write made.
func ReadRecord(path string) (*Record, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var record Record
	if err = json.Unmarshal(text, &record); err == nil {
		err = record.Set.Check()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a record of nights: %w", path, err)
	}
	return &record, nil
}

// Write saves the record as JSON with a night on each line, so that a change reads well as a diff.
func (r *Record) Write(path string) error {
	set, err := json.Marshal(r.Set)
	lines := make([][]byte, len(r.Nights))
	for i, night := range r.Nights {
		var failure error
		lines[i], failure = json.Marshal(night)
		err = errors.Join(err, failure)
	}
	if err != nil {
		return err
	}
	return os.WriteFile(path, fmt.Appendf(nil, "{\"set\":%s,\"nights\":[\n%s\n]}\n", set, bytes.Join(lines, []byte(",\n"))), 0o644)
}
