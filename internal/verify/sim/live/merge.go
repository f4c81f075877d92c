package live

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/internal/verify/judge"
)

const partsDir = "parts"

// outcome is what one part leaves for the merge.
type outcome struct {
	Index int          `json:"index"`
	Count int          `json:"count"`
	Run   *judge.Run   `json:"run,omitempty"`
	Tally *judge.Tally `json:"tally"`
}

// SavePart writes a part's findings under its output directory.
func SavePart(p Part, run *judge.Run, tally *judge.Tally) error {
	if err := os.MkdirAll(filepath.Join(p.Out, partsDir), 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(p.Out, partsDir, fmt.Sprintf("%d-of-%d.json.gz", p.Index+1, p.Count)))
	if err != nil {
		return err
	}
	zip := gzip.NewWriter(file)
	err = errors.Join(json.NewEncoder(zip).Encode(outcome{p.Index, p.Count, run, tally}), zip.Close(), file.Close())
	if err == nil && p.History && run != nil {
		err = judge.WriteRun(p.Out, run)
	}
	return err
}

// MergeParts reads what SavePart wrote under the given directories. Every part must be there, once.
func MergeParts(dirs ...string) (run *judge.Run, tallies []*judge.Tally, err error) {
	var paths []string
	for _, dir := range dirs {
		found, err := filepath.Glob(filepath.Join(dir, partsDir, "*.json.gz"))
		if err != nil {
			return nil, nil, err
		}
		paths = append(paths, found...)
	}
	outcomes := make([]outcome, len(paths))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		group.Go(func() (err error) {
			if outcomes[i], err = readOutcome(path); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	for i, o := range outcomes {
		if tallies == nil {
			tallies = make([]*judge.Tally, o.Count)
		}
		if o.Count != len(tallies) || tallies[o.Index] != nil {
			return nil, nil, fmt.Errorf("%s is from another run, or is there twice", paths[i])
		}
		if tallies[o.Index] = o.Tally; o.Run != nil {
			run = o.Run
		}
	}
	for i, tally := range tallies {
		if tally == nil {
			return nil, nil, fmt.Errorf("part %d of %d is missing", i+1, len(tallies))
		}
	}
	if run == nil {
		return nil, nil, errors.New("found no parts; name each part's --out directory")
	}
	return run, tallies, nil
}

func readOutcome(path string) (o outcome, err error) {
	file, err := os.Open(path)
	if err != nil {
		return o, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return o, err
	}
	if err = json.NewDecoder(zip).Decode(&o); err == nil && (o.Index < 0 || o.Index >= o.Count) {
		err = errors.New("the part's number is out of range")
	}
	return o, err
}
