package control

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

// Item is all that an import does to one transformer, or to one home and its devices.
type Item struct {
	Transformer *grid.TransformerRow `wire:"1"`
	// Shard is where the transformer goes if it is new.
	Shard   grid.Shard        `wire:"2"`
	HomeID  string            `wire:"3"`
	Home    *grid.HomeRow     `wire:"4"` // nil if only its devices change
	Devices []*grid.DeviceRow `wire:"5"`

	// These are a comparison's findings. An item restricts if it may forbid a plan that is now allowed.
	restricts, isNewTransformer bool `wire:"-"`
}

func (item *Item) subject() subject {
	if item.Transformer != nil {
		return subject{transformerSubject, item.Transformer.ID}
	}
	return subject{homeSubject, item.HomeID}
}

func (item *Item) rows() int {
	if item.Transformer == nil && item.Home == nil {
		return len(item.Devices)
	}
	return 1 + len(item.Devices)
}

// Slice is the items that one entry stages, and a later one carries out.
//
//wire:message
type Slice []Item

// sliceUp cuts items into slices of about SliceRows rows.
func sliceUp(items []Item) (all []Slice) {
	for len(items) > 0 {
		n := 0
		for rows := 0; n < len(items) && rows < SliceRows; n++ {
			rows += items[n].rows()
		}
		all, items = append(all, items[:n:n]), items[n:]
	}
	return all
}

// acceptedImport is a large import that has yet to be carried out in full.
type acceptedImport struct {
	staging staging `wire:"1"`
	// next is the first slice that is left.
	next int `wire:"2"`
	// index, by and requestID are those of the command that accepted it.
	index     uint64 `wire:"3"`
	by        string `wire:"4"`
	requestID string `wire:"5"`
	// versions are those under which the shards are owed what has been carried out.
	versions []shard.Version `wire:"6"`
}

// ContinueImport carries out the next slice of the accepted import. It is safe to repeat. Only the coordinator makes one.
//
//wire:kind 60
type ContinueImport struct {
	Import uint64 `wire:"1"`
	Slice  int    `wire:"2"`
}

// Importing reports whether an accepted import has yet to be carried out in full.
func (s *State) Importing() bool { return s.imports.accepted != nil }

// NextSlice returns the change that is due, if Importing.
func (s *State) NextSlice() ContinueImport {
	return ContinueImport{Import: s.imports.accepted.index, Slice: s.imports.accepted.next}
}

// SliceVersions returns those under which a staged import's changes are owed to the shards, once it is carried out.
func (s *State) SliceVersions(requestID string) []shard.Version {
	if r := s.requests.get(requestID); r != nil {
		return r.slices
	}
	return nil
}

func (n *ContinueImport) apply(s *State, c *Command) (Outcome, error) {
	if !s.Importing() || *n != s.NextSlice() {
		return Outcome{}, nil
	}
	a := s.imports.accepted
	for i := range a.staging.slices[a.next] {
		s.take(c, &a.staging.slices[a.next][i])
	}
	a.versions = append(a.versions, s.desired.next())
	a.staging.slices[a.next] = nil
	if a.next++; a.next == len(a.staging.slices) {
		if r := s.requests.get(a.requestID); r != nil {
			r.slices = a.versions
		}
		s.imports.accepted = nil
	}
	return Outcome{}, nil
}

// take carries out an item of the accepted import, unless that has been done, and first the transformer that it needs.
func (s *State) take(c *Command, item *Item) {
	a := s.imports.accepted
	if item == nil || item.rows() == 0 {
		return
	}
	if item.Home != nil {
		s.take(c, a.staging.items[subject{transformerSubject, item.Home.Transformer}])
	}
	s.carryOut(&Command{At: c.At, By: a.by, RequestID: a.requestID}, a.index, item)
	delete(a.staging.items, item.subject())
	*item = Item{}
}

// hurryImport carries out at once what the accepted import does to the subject of an operator's change.
// The import came first, and in its turn it could undo that change.
func (s *State) hurryImport(c *Command) {
	k, changes := subjectOf(c.Change)
	a := s.imports.accepted
	if !changes || a == nil || a.staging.items[k] == nil {
		return
	}
	s.index = s.Index() + 1
	s.take(c, a.staging.items[k])
	a.versions = append(a.versions, s.desired.next())
	s.desired.seal()
}

// HurryImport carries out at once what the accepted import does to some homes, so that a short list of them need not wait for the rest.
//
//wire:kind 230
type HurryImport struct {
	Homes []string `wire:"1"`
}

func (h *HurryImport) apply(s *State, c *Command) (Outcome, error) {
	if a := s.imports.accepted; a != nil {
		for _, id := range h.Homes {
			s.take(c, a.staging.items[subject{homeSubject, id}])
		}
		a.versions = append(a.versions, s.desired.next())
	}
	return Outcome{}, nil
}

// IsShortList reports whether rows are only of homes, and fit one entry.
func IsShortList(rows grid.Rows) bool {
	return len(rows.Homes) == rows.Len() && rows.Len() <= SliceRows
}

// MayGoAhead reports whether rows may be imported before the accepted import is finished: they name only known homes that it is done with.
// Nothing that is left of it can then undo them, or be made unsound by them.
func (s *State) MayGoAhead(rows grid.Rows) bool {
	a := s.imports.accepted
	return IsShortList(rows) && !slices.ContainsFunc(rows.Homes, func(h grid.HomeRow) bool {
		return s.Directory.homes.get(h.ID) == nil || a != nil && a.staging.items[subject{homeSubject, h.ID}] != nil
	})
}

// restrictionsFirst keeps the order of the restrictions, and that of the rest.
func restrictionsFirst(items []Item) {
	var first []Item
	rest := len(items)
	for i := len(items) - 1; i >= 0; i-- {
		if items[i].restricts {
			first = append(first, items[i])
		} else {
			rest--
			items[rest] = items[i]
		}
	}
	slices.Reverse(first)
	copy(items, first)
}
