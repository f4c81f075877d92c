package control

import (
	"encoding/binary"
	"slices"

	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A paper is a closed event's book, or an issued statement's lines. It is too large for the state, so the host stores its pages as rows:
//
//	'b' | digest (16) | page (4)
//
// The key follows from the content, so filing a page again changes nothing, and nothing can overwrite one.
const paperTable = 'b'

// Paper names some stored pages.
type Paper struct {
	Digest season.Digest `wire:"1"`
	Pages  int           `wire:"2"`
}

// filing is a paper with as many pages as have been stored.
type filing struct {
	Paper `wire:"1"`
	at    protocol.Instant `wire:"2"`
}

func (p Paper) key(page int) []byte {
	return binary.BigEndian.AppendUint32(append([]byte{paperTable}, p.Digest[:]...), uint32(page))
}

// Read passes some of its pages to visit, in order. It fails if any is missing, as when retention has just dropped it.
func (p Paper) Read(scan record.Scanner, from, until int, visit func(page []byte) error) error {
	err := scan(p.key(from), p.key(until), func(_, value []byte) error {
		from++
		return visit(value)
	})
	if err == nil && from < until {
		err = schema.Errorf(schema.Unavailable, "this server lacks a page of the figures; try again")
	}
	return err
}

// FilePages stores some pages of a paper, in order. One that nothing names within a day is dropped.
//
//wire:kind 1060 needs5
type FilePages struct {
	Digest season.Digest `wire:"1"`
	From   int           `wire:"2"`
	Pages  [][]byte      `wire:"3"`
}

var errPagesLost = schema.Errorf(schema.Unavailable, "the figures were not all stored; try again")

func (f *FilePages) apply(s *State, c *Command) (Outcome, error) {
	b := &s.books
	switch filed := b.filing(f.Digest); {
	case filed == nil && f.From == 0:
		b.papers = append(b.papers, filing{Paper{f.Digest, len(f.Pages)}, c.At})
	case filed == nil || filed.Pages < f.From:
		return Outcome{}, errPagesLost
	default:
		filed.Pages, filed.at = max(filed.Pages, f.From+len(f.Pages)), c.At
	}
	for i, page := range f.Pages {
		s.history.unwritten = append(s.history.unwritten, storedRow{Paper{Digest: f.Digest}.key(f.From + i), page})
	}
	return Outcome{}, nil
}

func (b *books) filing(digest season.Digest) *filing {
	if i := slices.IndexFunc(b.papers, func(f filing) bool { return f.Digest == digest }); i >= 0 {
		return &b.papers[i]
	}
	return nil
}

func (b *books) checkFiled(p Paper) error {
	if filed := b.filing(p.Digest); filed == nil || filed.Paper != p {
		return errPagesLost
	}
	return nil
}

// sweepBooks drops the books of events that retention has dropped, and papers that nothing names. Statements are kept for ever.
func (s *State) sweepBooks(now protocol.Instant) {
	b, named := &s.books, map[season.Digest]bool{}
	b.closed = slices.DeleteFunc(b.closed, func(c Close) bool { return s.event(c.Event) == nil })
	for i := range b.closed {
		named[b.closed[i].Book.Digest] = true
	}
	for i := range b.statements {
		named[b.statements[i].Paper.Digest] = true
	}
	b.papers = slices.DeleteFunc(b.papers, func(f filing) bool {
		stray := !named[f.Digest] && now.Sub(f.at) > day
		if stray {
			b.dropped = append(b.dropped, f.Paper)
		}
		return stray
	})
}

func (b *books) writeRows(rows record.Writer) {
	for _, p := range b.dropped {
		rows.DeleteRange(p.key(0), p.key(p.Pages))
	}
	b.dropped = nil
}
