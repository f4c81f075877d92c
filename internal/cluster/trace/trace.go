// Package trace records where a node's time goes: a line for each piece of work that spans a wait,
// and each second a sample of the machine. Package phases turns the files of a cluster into a table.
//
// Every method does nothing on a nil Recorder or Span, so a node that is not traced pays only for the check.
package trace

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// FileName is the file of lines in a node's trace directory. A restarted node adds to it.
const FileName = "trace.jsonl"

// Line is one line of a trace. One field is set.
type Line struct {
	Start  *Start  `json:"start,omitempty"`
	Span   *Span   `json:"span,omitempty"`
	Sample *Sample `json:"sample,omitempty"`
}

// Start begins each run of a node.
type Start struct {
	At    Millis `json:"at"`
	Node  string `json:"node"`
	Role  string `json:"role"`
	Cores int    `json:"cores"`
}

// Millis is a reading of the machine's clock, from 1970. It is real time, also in a simulation.
type Millis int64

func now() Millis { return Millis(time.Now().UnixMilli()) }

// Span is one piece of work. Only one goroutine at a time may use it.
type Span struct {
	What    string `json:"what"`
	Shard   int    `json:"shard,omitempty"`
	Section int    `json:"section,omitempty"`
	Homes   int    `json:"homes,omitempty"`
	// Simulated counts a device once for each simulation that it was in.
	Simulated int    `json:"simulated,omitempty"`
	Began     Millis `json:"began"`
	Ended     Millis `json:"ended"`
	// Due is when the cut of a call starts.
	Due Millis `json:"due,omitempty"`
	// Steps divides its time.
	Steps map[Step]Millis `json:"steps,omitempty"`

	recorder *Recorder
}

// Step names what a span was doing or waiting for.
type Step string

// The steps.
const (
	Processor Step = "processor" // waiting for one to plan on
	Turn      Step = "turn"      // waiting for the shard's lock, or holding it
	Work      Step = "work"
	Copy      Step = "copy" // a worker's wait for a shard's state and models
)

// Recorder writes one node's trace. It is safe for concurrent use.
type Recorder struct {
	dir  string
	stop func()

	mu     sync.Mutex
	file   *os.File
	out    *bufio.Writer
	held   map[string]time.Duration
	shards map[int]ShardSample
}

type dirKey struct{}

// Into returns a context under which Open records into dir. An empty dir records nothing.
func Into(ctx context.Context, dir string) context.Context {
	return context.WithValue(ctx, dirKey{}, dir)
}

// Open starts a node's trace, or returns nil if ctx asks for none.
func Open(ctx context.Context, node, role string, cores int) (*Recorder, error) {
	dir, _ := ctx.Value(dirKey{}).(string)
	if dir == "" {
		return nil, nil
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, FileName), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	r := &Recorder{dir: dir, file: file, out: bufio.NewWriterSize(file, 1<<20), held: map[string]time.Duration{}, shards: map[int]ShardSample{}}
	_ = r.out.WriteByte('\n') // a run that was killed may have left half a line
	r.write(Line{Start: &Start{At: now(), Node: node, Role: role, Cores: cores}})

	var chores sync.WaitGroup
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // a node's hand-over is traced too
	chores.Go(func() { r.keepSampling(ctx) })
	chores.Go(func() { r.keepProfiling(ctx) })
	r.stop = func() {
		cancel()
		chores.Wait()
	}
	return r, nil
}

// Close ends the trace.
func (r *Recorder) Close() error {
	if r == nil {
		return nil
	}
	r.stop()
	return errors.Join(r.flush(), r.file.Close())
}

// write leaves any error for flush, since the buffer keeps it.
func (r *Recorder) write(line Line) {
	text, _ := json.Marshal(line)
	r.mu.Lock()
	defer r.mu.Unlock()
	_, _ = r.out.Write(append(text, '\n'))
}

func (r *Recorder) flush() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.out.Flush()
}

// Begin starts a span. Shard is zero for the control group.
func (r *Recorder) Begin(what string, shard int) *Span {
	if r == nil {
		return nil
	}
	began := now()
	return &Span{What: what, Shard: shard, Began: began, Ended: began, recorder: r}
}

// Step charges the time since the last step to one.
func (s *Span) Step(step Step) {
	if s == nil {
		return
	}
	if s.Steps == nil {
		s.Steps = map[Step]Millis{}
	}
	at := now()
	s.Steps[step], s.Ended = s.Steps[step]+at-s.Ended, at
}

// Simulating says that the span has worked until now, and begins a simulation of so many devices.
func (s *Span) Simulating(devices int) {
	if s != nil {
		s.Step(Work)
		s.Simulated += devices
	}
}

// End writes the span.
func (s *Span) End() {
	if s != nil {
		s.Ended = now()
		s.recorder.write(Line{Span: s})
	}
}

// Hold is a time in which a shard's lock is held. These are too many for a line each, so samples sum them.
type Hold struct {
	recorder *Recorder
	shard    int
	since    time.Time
}

// Hold begins one.
func (r *Recorder) Hold(shard int) Hold {
	if r == nil {
		return Hold{}
	}
	return Hold{r, shard, time.Now()}
}

// For charges the time since the last charge to some work.
func (h *Hold) For(work string) {
	r := h.recorder
	if r == nil {
		return
	}
	at := time.Now()
	took := at.Sub(h.since)
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.shards[h.shard]
	s.HeldMicros += took.Microseconds()
	r.held[work], r.shards[h.shard], h.since = r.held[work]+took, s, at
}

// Delivering takes what an owner has sent since it began, and how many of its devices owe an answer.
func (r *Recorder) Delivering(shard int, sent uint64, unanswered int) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.shards[shard]
	s.Owned, s.Sent, s.Unanswered = true, sent, unanswered
	r.shards[shard] = s
}

// takeHolds moves the last second's into a sample. Of the shards, it keeps those that had an owner here.
func (r *Recorder) takeHolds(into *Sample) {
	r.mu.Lock()
	defer r.mu.Unlock()
	into.Held = make(map[string]float64, len(r.held))
	for work, took := range r.held {
		into.Held[work] = took.Round(100 * time.Microsecond).Seconds()
	}
	maps.DeleteFunc(r.shards, func(_ int, s ShardSample) bool { return !s.Owned })
	into.Shards, r.shards = r.shards, map[int]ShardSample{}
	clear(r.held)
}
