// Package oracle checks that today's code applies the last release's entries just as that release does.
// The release's own code is the judge: .ci/releases builds it from git, so the tree keeps no copy of it.
//
// The stored cases carry its verdicts, and need no release to run. The program in cases/ chooses
// them, and shows which planted changes they catch.
package oracle

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/oracle/replay"
)

const (
	// Commit is the last release, and Level its format.
	Commit = "b74b1ce9"
	Level  = wire.Format7
	// StoredCases is their file, from this package's folder.
	StoredCases = "testdata/format7-cases.gob.gz"
	// ReleasesDir names the setting that gives the folder which .ci/releases has filled.
	ReleasesDir = "REBOUND_TEST_RELEASES"
)

// Load reads a file of cases.
func Load(path string) (cases []*replay.Case, err error) {
	packed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	unpacked, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	err = gob.NewDecoder(unpacked).Decode(&cases)
	return cases, err
}

// Save writes one.
func Save(path string, cases []*replay.Case) error {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if err := errors.Join(gob.NewEncoder(packer).Encode(cases), packer.Close()); err != nil {
		return err
	}
	return os.WriteFile(path, packed.Bytes(), 0o644)
}

// Release is the last release's code, in a process of its own.
type Release struct {
	process *exec.Cmd
	input   io.Closer
	ask     *gob.Encoder
	hear    *gob.Decoder
}

// StartRelease starts it. Close it afterwards.
func StartRelease() (*Release, error) {
	process := exec.Command(filepath.Join(os.Getenv(ReleasesDir), Commit+"-replay"))
	process.Stderr = os.Stderr
	input, noInput := process.StdinPipe()
	output, noOutput := process.StdoutPipe()
	if err := errors.Join(noInput, noOutput, process.Start()); err != nil {
		return nil, fmt.Errorf("%w; run .ci/releases DIR, and set %s to DIR", err, ReleasesDir)
	}
	return &Release{process, input, gob.NewEncoder(input), gob.NewDecoder(output)}, nil
}

// Close ends the process.
func (r *Release) Close() error { return errors.Join(r.input.Close(), r.process.Wait()) }

// Rule returns the release's answer to a case.
func (r *Release) Rule(c *replay.Case) (ruling replay.Ruling, err error) {
	if err = r.ask.Encode(c); err == nil {
		err = r.hear.Decode(&ruling)
	}
	return ruling, err
}

// Compare returns an error that says where today's code first departs from the release in a case, if it does.
func (r *Release) Compare(today *replay.Replayer, c *replay.Case) error {
	differs := func(c *replay.Case) (got, want replay.Outcome, err error) {
		ruling, err := r.Rule(c)
		return today.Run(c), ruling.Outcome, err
	}
	if got, want, err := differs(c); err != nil || got.Digest == want.Digest && got.Crash == "" {
		return errors.Join(err, Leak(today, c))
	}
	step := *c
	for i := range c.Entries {
		step.Entries = c.Entries[i : i+1]
		got, want, err := differs(&step)
		if err != nil || got.Digest != want.Digest || got.Crash != "" {
			return errors.Join(err, fmt.Errorf("entry %d, %s\n%s", i, Describe(&step), contrast(c, got, want)))
		}
		step.State = want.State
	}
	return fmt.Errorf("something that is in no snapshot makes a difference to %s", Describe(c))
}

// Leak returns an error if the case that has just been run has set a field of a later format. A snapshot would lose that.
func Leak(today *replay.Replayer, c *replay.Case) (err error) {
	check := func(live wire.Message) {
		reread, _ := c.Blanks()
		if wire.Decode(wire.Append(nil, live), reread) != nil {
			return // a random entry has left an invalid plan, as it does in the release
		}
		if !bytes.Equal(EncodeAt(wire.CurrentFormat, live), EncodeAt(wire.CurrentFormat, reread)) {
			err = fmt.Errorf("%s\nleaves more in the state than a snapshot of its level holds:\n%s", Describe(c), contrastFields(live, reread))
		}
	}
	switch {
	case today.Host == nil:
	case c.Control:
		today.Host.PeekControl(func(s *control.State) { check(s) })
	default:
		today.Host.PeekShard(1, func(s *shard.State) { check(s) })
	}
	return err
}

// EncodeAt gives a state or a command a level, and encodes it.
func EncodeAt(level wire.Level, m wire.Message) []byte {
	reflect.ValueOf(m).Elem().FieldByName("Level").SetUint(uint64(level))
	return wire.Append(nil, m)
}
