package control

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// An import is accepted whole or not at all, by one entry. A small one is checked and carried out there too.
// A large one would stop the log for seconds, so it is
//
//	reviewed     by the server that took the files, a few rows at a time (review.go)
//	staged       as slices, which change nothing
//	accepted     if no other import has changed the directory since the review began
//	carried out  a slice to an entry, by whichever server leads (slices.go)

const (
	// SliceRows is the most rows that one entry checks or carries out. They take about 20 ms.
	SliceRows = 4096
	// SlicesPerStage keeps an entry near a megabyte. Staging a slice takes a fifth as long as carrying it out.
	SlicesPerStage = 5
	// maxStagings bounds the imports under way. One more drops the oldest.
	maxStagings = 4
)

// Outdated is the code of a refusal because another import has come between. The import must be reviewed again.
const Outdated schema.Code = "outdated"

// imports is what the state knows of imports in progress.
type imports struct {
	staged []*staging `wire:"1"`
	// accepted, unless nil, is being carried out.
	accepted *acceptedImport `wire:"2"`
	// basis is the index of the last import that changed anything.
	basis uint64 `wire:"3"`
	// last is the index of the last import, and skipping that of the last which skipped rows that are not in skips.
	last     uint64 `wire:"180"`
	skipping uint64 `wire:"181"`
	skips    []skip `wire:"182"`
}

// Stage holds some slices of a large import. It changes nothing until an Import names it.
//
//wire:kind 6
type Stage struct {
	Staging string  `wire:"1"`
	Part    int     `wire:"2"` // the position of the first, from 0 and in order
	Slices  []Slice `wire:"3"`
	// Abandon drops all that is staged instead.
	Abandon bool `wire:"4"`
}

type staging struct {
	id     string           `wire:"1"`
	began  protocol.Instant `wire:"2"`
	slices []Slice          `wire:"3"`
	// overtaken, unless empty, names a subject that an operator has changed since it was staged.
	overtaken subject `wire:"4"`
	// items finds those that have yet to be carried out.
	items map[subject]*Item `wire:"-"`
}

func (g *staging) afterDecode() {
	g.items = map[subject]*Item{}
	for _, slice := range g.slices {
		g.index(slice)
	}
}

func (g *staging) index(slice Slice) {
	for i := range slice {
		if k := slice[i].subject(); k.id != "" {
			g.items[k] = &slice[i]
		}
	}
}

var errStagingLost = schema.Errorf(schema.Conflict, "too many imports ran at once, so this one changed nothing; import again")

func (p *Stage) apply(s *State, c *Command) (Outcome, error) {
	m := &s.imports
	g := m.staging(p.Staging)
	switch {
	case p.Abandon:
		m.unstage(g)
		return Outcome{}, nil
	case g == nil && p.Part > 0, g != nil && p.Part > len(g.slices):
		return Outcome{}, errStagingLost
	case g != nil && p.Part < len(g.slices):
		return Outcome{}, nil
	}
	for _, slice := range p.Slices {
		if err := s.checkImportTimely(c, slice); err != nil {
			return Outcome{}, err
		}
	}
	if g == nil {
		g = &staging{id: p.Staging, began: c.At, items: map[subject]*Item{}}
		m.staged = append(slices.Delete(m.staged, 0, max(0, len(m.staged)+1-maxStagings)), g)
	}
	for _, slice := range p.Slices {
		slice = slices.Clone(slice) // its items are erased as they are carried out
		g.slices = append(g.slices, slice)
		g.index(slice)
	}
	return Outcome{}, nil
}

func (m *imports) staging(id string) *staging {
	if i := slices.IndexFunc(m.staged, func(g *staging) bool { return g.id == id }); i >= 0 {
		return m.staged[i]
	}
	return nil
}

func (m *imports) unstage(g *staging) {
	m.staged = slices.DeleteFunc(m.staged, func(other *staging) bool { return other == g })
}

// overtake voids the staged imports that would change a subject which an operator has just changed. Like checkImportTimely, it spares devices.
func (m *imports) overtake(k subject) {
	for _, g := range m.staged {
		if item := g.items[k]; item != nil && (item.Transformer != nil || item.Home != nil) {
			g.overtaken = k
		}
	}
}

func (m *imports) sweep(now protocol.Instant) {
	m.staged = slices.DeleteFunc(m.staged, func(g *staging) bool { return now.Sub(g.began) > day })
}

// Import adds, updates and removes rows, all or nothing. They are those of Staging if it is named, or else Rows.
//
//wire:kind 7
type Import struct {
	Rows    grid.Rows `wire:"1"`
	Staging string    `wire:"2"`
	Parts   int       `wire:"3"`
	// Digest identifies the files. The rows cannot, since they are only those that differed at the time.
	Digest []byte  `wire:"4"`
	Listed Listing `wire:"5"`
	// Basis and Tally are the review's. Rows are compared and counted again, though that cannot tell what was skipped.
	Basis uint64 `wire:"6"`
	Tally Tally  `wire:"7"`
	// Ahead says that the review allowed for an import that is being carried out.
	Ahead bool `wire:"230"`
}

// Tally counts what an import does to transformers, homes and devices, in that order.
type Tally struct {
	Added   [3]int `wire:"1"`
	Changed [3]int `wire:"2"`
	Removed [3]int `wire:"3"`
	Skipped [3]int `wire:"4"`
}

// TallyOf returns the counts in a result.
func TallyOf(result *schema.ImportResult) (t Tally) {
	for i, diff := range []schema.Diff{result.Transformers, result.Homes, result.Devices} {
		t.Added[i], t.Changed[i], t.Removed[i], t.Skipped[i] = diff.Added, diff.Changed, diff.Removed, diff.Skipped
	}
	return t
}

// Fill gives a result the counts of an import of some rows.
func (t *Tally) Fill(result *schema.ImportResult, rows grid.Rows) {
	listed := [...]int{len(rows.Transformers), len(rows.Homes), len(rows.Devices)}
	for i, diff := range []*schema.Diff{&result.Transformers, &result.Homes, &result.Devices} {
		// The review may have added rows that the files imply.
		listed[i] = max(listed[i], diff.Added+diff.Changed+diff.Unchanged+diff.Removed+diff.Skipped)
		*diff = schema.Diff{Added: t.Added[i], Changed: t.Changed[i], Removed: t.Removed[i], Skipped: t.Skipped[i]}
		diff.Unchanged = listed[i] - diff.Added - diff.Changed - diff.Removed - diff.Skipped
	}
}

func (t *Tally) String() string {
	text := fmt.Sprintf("added %d transformers, %d homes and %d devices; changed %d, %d and %d", t.Added[0], t.Added[1], t.Added[2], t.Changed[0], t.Changed[1], t.Changed[2])
	if t.Removed != [3]int{} {
		text += fmt.Sprintf("; removed %d homes and %d devices", t.Removed[1], t.Removed[2])
	}
	return text
}

// ErrOutdated has the code Outdated.
var ErrOutdated = schema.Errorf(Outdated, "another import came between")

func (i *Import) apply(s *State, c *Command) (Outcome, error) {
	if s.Importing() && (i.Staging != "" || !i.Ahead || !s.MayGoAhead(i.Rows)) {
		return Outcome{}, ErrOutdated
	}
	if err := s.checkBacklog(); err != nil {
		return Outcome{}, err
	}
	take := i.carryOut
	if i.Staging != "" {
		take = i.accept
	}
	tally, err := take(s, c)
	if err != nil {
		return Outcome{}, err
	}
	if tally.Skipped = i.Tally.Skipped; tally != (Tally{Skipped: tally.Skipped}) {
		s.imports.basis = s.Index()
		s.note(c, action{verb: schema.VerbImport, detail: tally.String()})
	}
	s.markListed(i.Listed)
	if s.imports.last = s.Index(); tally.Skipped != [3]int{} || len(i.Listed.Skipped) > 0 || i.Listed.TooMany {
		s.imports.noteSkipped(s.Index(), i.Listed.Skipped)
	}
	return Outcome{Imported: &tally}, nil
}

func (i *Import) carryOut(s *State, c *Command) (Tally, error) {
	items, result, err := s.Directory.Diff(i.Rows, s.Level)
	if err == nil {
		err = s.checkImportTimely(c, items)
	}
	if err != nil {
		return Tally{}, err
	}
	place(s.Directory.shards, s.Directory.transformers.rows, items)
	for n := range items {
		s.carryOut(c, s.Index(), &items[n])
	}
	return TallyOf(&result), nil
}

func (i *Import) accept(s *State, c *Command) (Tally, error) {
	m := &s.imports
	g := m.staging(i.Staging)
	switch {
	case g == nil || len(g.slices) != i.Parts:
		return Tally{}, errStagingLost
	case i.Basis != m.basis:
		return Tally{}, ErrOutdated
	case c.Stamp != 0 && g.overtaken != subject{}:
		return Tally{}, s.overtaken(c, g.overtaken)
	}
	for n := 0; m.last > c.Stamp && n < len(g.slices); n++ { // one that changed nothing may have come since they were staged
		if err := s.checkImportTimely(c, g.slices[n]); err != nil {
			return Tally{}, err
		}
	}
	m.unstage(g)
	m.accepted = &acceptedImport{staging: *g, index: s.Index(), by: c.By, requestID: c.RequestID}
	s.Directory.homes.reserve(i.Tally.Added[1])
	s.Directory.devices.reserve(i.Tally.Added[2])
	return i.Tally, nil
}

// ImportBasis changes whenever an import changes the directory.
func (s *State) ImportBasis() uint64 { return s.imports.basis }
