package judge

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"
)

const (
	historyDir = "history"
	runFile    = "run.json"
	partSuffix = ".jsonl.gz"
)

// PartFile receives the history of one part.
type PartFile struct {
	*bufio.Writer
	zip  *gzip.Writer
	file *os.File
}

// CreatePart creates a part's history file under a run's output directory. Pass it to NewJudge.
func CreatePart(out, name string) (*PartFile, error) {
	if err := os.MkdirAll(filepath.Join(out, historyDir), 0o755); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(out, historyDir, name+partSuffix))
	if err != nil {
		return nil, err
	}
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // fails only on a bad level
	return &PartFile{bufio.NewWriter(zip), zip, file}, nil
}

// Close finishes the file.
func (p *PartFile) Close() error { return errors.Join(p.Flush(), p.zip.Close(), p.file.Close()) }

// ClearHistory removes an earlier run's history, which would otherwise be judged with the next.
func ClearHistory(out string) error {
	paths, err := filepath.Glob(filepath.Join(out, historyDir, "*"+partSuffix))
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// WriteRun completes a history.
func WriteRun(out string, run *Run) error {
	return WriteJSON(filepath.Join(out, historyDir, runFile), run)
}

// WriteJSON writes v to a file, and makes its directory.
func WriteJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", " ")
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, append(data, '\n'), 0o644))
}

// ReadHistory judges each part of the history under a run's output directory.
func ReadHistory(out string) (*Run, []*Tally, error) {
	data, err := os.ReadFile(filepath.Join(out, historyDir, runFile))
	if err != nil {
		return nil, nil, fmt.Errorf("no history in %s; run the scenario with --history: %w", out, err)
	}
	run := new(Run)
	if err := json.Unmarshal(data, run); err != nil || run.End < run.Start {
		return nil, nil, errors.Join(fmt.Errorf("%s is damaged", runFile), err)
	}
	paths, err := filepath.Glob(filepath.Join(out, historyDir, "*"+partSuffix))
	if err != nil || len(paths) == 0 {
		return nil, nil, fmt.Errorf("the history in %s has no parts", out)
	}
	tallies := make([]*Tally, len(paths))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		group.Go(func() (err error) {
			if tallies[i], err = judgePart(path); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	transformers := 0
	for _, tally := range tallies {
		transformers += len(tally.Truths)
	}
	if transformers != run.Transformers {
		return nil, nil, fmt.Errorf("the history in %s covers %d transformers, and the run had %d; a part is missing or repeated", out, transformers, run.Transformers)
	}
	return run, tallies, nil
}

func judgePart(path string) (*Tally, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	judge, lines := NewJudge(nil), json.NewDecoder(zip)
	for line := 1; ; line++ {
		var e Entry
		switch err := lines.Decode(&e); {
		case errors.Is(err, io.EOF):
			return judge.Finish()
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", line, err)
		case e.Kind == Sent && e.Plan == nil, e.Kind == Load && (e.Truth == nil || len(e.Truth.Twins) == 0):
			return nil, fmt.Errorf("line %d: the %s entry is incomplete", line, e.Kind)
		}
		judge.Add(e)
	}
}
