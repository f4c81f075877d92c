package nights

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/internal/verify/judge"
)

// Set is a run of seeds.
type Set struct {
	First int64 `json:"first"`
	Count int   `json:"count"`
	Recipe
}

// Player plays nights, each in a process of its own, so that a crash costs one night and names its seed.
type Player struct {
	// Program is the path of a rebound binary.
	Program string
	// Folder gets SEED.yaml, SEED.log and SEED/ for each night.
	Folder string
	// Deal, if not zero, deals the luck of the nights' links afresh.
	Deal int
	// AtOnce is how many are played together, each on one core.
	AtOnce int
	// Done is told of each night as it ends, one at a time.
	Done func(Outcome)
}

// Play plays a whole set, and returns its record.
func (p Player) Play(ctx context.Context, set Set) (*Record, error) {
	nights, order := make([]Night, set.Count), make([]int, set.Count)
	for i := range nights {
		nights[i], order[i] = set.Draw(set.First+int64(i)), i
	}
	// The busiest go first, so that no long night is left to run alone.
	slices.SortStableFunc(order, func(a, b int) int { return len(nights[b].Scenario) - len(nights[a].Scenario) })
	record := &Record{Set: set, Nights: make([]Outcome, set.Count)}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(p.AtOnce)
	var telling sync.Mutex
	for _, i := range order {
		group.Go(func() (err error) {
			if record.Nights[i], err = p.play(ctx, nights[i]); err != nil {
				return fmt.Errorf("night %d: %w", nights[i].Seed, err)
			}
			telling.Lock()
			defer telling.Unlock()
			p.Done(record.Nights[i])
			return nil
		})
	}
	return record, group.Wait()
}

func (p Player) play(ctx context.Context, night Night) (Outcome, error) {
	out := filepath.Join(p.Folder, fmt.Sprint(night.Seed))
	resultFile := filepath.Join(out, "result.json")
	// A result that an earlier run left must not pass for this one's.
	if err := errors.Join(os.WriteFile(out+".yaml", []byte(night.Dealt(p.Deal)), 0o644), os.RemoveAll(resultFile)); err != nil {
		return Outcome{}, err
	}
	command := exec.CommandContext(ctx, p.Program, "sim", "run", out+".yaml", "--out", out)
	// A night needs little memory, so time is saved by collecting it less often.
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=300")
	log, err := command.CombinedOutput()
	if ctx.Err() != nil || command.ProcessState == nil {
		return Outcome{}, errors.Join(ctx.Err(), err)
	}
	if err := os.WriteFile(out+".log", log, 0o644); err != nil {
		return Outcome{}, err
	}
	outcome := Outcome{Seed: night.Seed, Digest: digest(night.Scenario), Mood: night.Mood, Features: night.Features}
	outcome.CPU = (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Round(time.Second)
	text, err := os.ReadFile(resultFile)
	if errors.Is(err, os.ErrNotExist) {
		outcome.Unfinished = fmt.Sprintf("%s: %s", command.ProcessState, cause(log))
		return outcome, nil
	}
	var result judge.Result
	if err := errors.Join(err, json.Unmarshal(text, &result)); err != nil {
		return Outcome{}, err
	}
	outcome.take(&result)
	return outcome, nil
}

// cause returns the line of a run's output that most likely says why it stopped.
func cause(log []byte) string {
	lines := strings.Split(string(bytes.TrimSpace(log)), "\n")
	for _, line := range lines {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			return line
		}
	}
	return lines[len(lines)-1]
}
