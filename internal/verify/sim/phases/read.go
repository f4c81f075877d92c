// Package phases shows where a cluster's time went, from its nodes' traces: when each phase of an
// event ended on half, nine tenths and all of the shards, what the machines did meanwhile, and why the last were last.
package phases

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"northmere.example/rebound/internal/cluster/trace"
)

// Run is the traces of one cluster's nodes.
type Run struct {
	nodes []*node
	spans []span // in order of their ends
	end   trace.Millis
}

type node struct {
	name, role string
	samples    []*trace.Sample
	// starts has the beginning of each of its runs.
	starts []trace.Millis
}

type span struct {
	*trace.Span
	node *node
}

// Read finds every trace under some directories.
func Read(dirs ...string) (*Run, error) {
	r := new(Run)
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.Name() != trace.FileName {
				return err
			}
			text, err := os.ReadFile(path)
			r.add(text)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if len(r.nodes) == 0 {
		return nil, errors.New("found no trace; run the nodes, or 'sim run --mode live', with --trace")
	}
	slices.SortFunc(r.nodes, func(a, b *node) int { return cmp.Compare(a.name, b.name) })
	slices.SortStableFunc(r.spans, func(a, b span) int { return cmp.Compare(a.Ended, b.Ended) })
	return r, nil
}

func (r *Run) add(text []byte) {
	n := new(node)
	for text := range bytes.Lines(text) {
		var line trace.Line
		switch err := json.Unmarshal(text, &line); {
		case err != nil: // a node that is killed leaves half a line
		case line.Start != nil:
			n.name, n.role, n.starts = line.Start.Node, line.Start.Role, append(n.starts, line.Start.At)
		case line.Span != nil:
			r.spans = append(r.spans, span{line.Span, n})
		case line.Sample != nil:
			n.samples, r.end = append(n.samples, line.Sample), max(r.end, line.Sample.At)
		}
	}
	if len(n.samples) > 0 {
		r.nodes = append(r.nodes, n)
	}
}

// find returns the spans of one kind that began in a period.
func (r *Run) find(what string, from, until trace.Millis) (found []span) {
	for _, s := range r.spans {
		if s.What == what && from <= s.Began && s.Began < until {
			found = append(found, s)
		}
	}
	return found
}

// first returns when the first span of a kind began, from some time on. That is the run's end if there is none.
func (r *Run) first(what string, from trace.Millis) trace.Millis {
	at := r.end
	for _, s := range r.find(what, from, r.end) {
		at = min(at, s.Began)
	}
	return at
}

// between returns a node's samples from the last before a period to the first after it, but only of the run in which the period began.
func (n *node) between(from, until trace.Millis) []*trace.Sample {
	at := func(t trace.Millis) int {
		i, _ := slices.BinarySearchFunc(n.samples, t, func(s *trace.Sample, t trace.Millis) int { return cmp.Compare(s.At, t) })
		return i
	}
	first, last := max(at(from+1)-1, 0), min(at(until)+1, len(n.samples))
	if i := slices.IndexFunc(n.starts, func(start trace.Millis) bool { return start > n.samples[first].At }); i >= 0 {
		last = min(last, at(n.starts[i]))
	}
	return n.samples[first:last]
}

// stops returns the last sample of each of a node's runs that ended well before the others' did.
func (n *node) stops(end trace.Millis) (last []*trace.Sample) {
	const early = 10_000
	for _, start := range n.starts {
		i := slices.IndexFunc(n.samples, func(s *trace.Sample) bool { return s.At > start })
		if i < 0 {
			continue
		}
		if run := n.between(n.samples[i].At, end); run[len(run)-1].At < end-early {
			last = append(last, run[len(run)-1])
		}
	}
	return last
}
