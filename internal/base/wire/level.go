package wire

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// Level is a format: the fields, kinds and rules that log entries and snapshots may use.
// A cluster stays at the level of its oldest release until an administrator raises it.
//
// As the type of the field with number 1, it makes a message begin with its level and leave out
// all that is of a later one. Zero is written as CurrentFormat. No message of formats 1 and 2 begins with that field's tag.
type Level uint8

const (
	// Format4 is the oldest level whose log entries this release applies as they are.
	Format4 Level = 4
	// Format5 is the first that a running cluster can be raised to.
	Format5 Level = 5
	// Format6 corrects rules of format 5.
	Format6 Level = 6
	// Format7 brings permits, rolls, holdouts and leases.
	Format7 Level = 7
	// Format8 has not been released, so its fields and rules may still change.
	Format8 Level = 8
	// OldestRunning is the oldest level at which a cluster runs. Older data is raised to it before anything is served.
	OldestRunning = Format7
	// CurrentFormat is the latest that this release knows, and that of a new cluster.
	CurrentFormat = Format8

	// oldestFormat is the first whose messages are read as they are. Later formats only add to its layouts.
	oldestFormat = 3
	stampTag     = 1 << 3
)

// Has reports whether what came with a format may be used at this level.
func (l Level) Has(format Level) bool { return l == 0 || l >= format }

// Stamp is the type of a blank field with number 1, in a message that replicas store without reading.
// It is written whole at any level, and begins with Format4, since a reader of that format loses only the fields that it skips.
type Stamp struct{}

// LevelError says that a message cannot be written at its level without changing what it asks for.
type LevelError struct {
	// What is the name of the field or kind.
	What      string
	At, Needs Level
}

func (e *LevelError) Error() string {
	return fmt.Sprintf("%s needs format %d, and the level is %d", e.What, e.Needs, e.At)
}

// Encode is Append for a log entry. It fails with a *LevelError rather than leave out something that is needed.
func Encode(m Message) ([]byte, error) {
	var w Writer
	if m.WriteWire(&w); w.lacks != nil {
		return nil, w.lacks
	}
	return w.buf, nil
}

// AppendAt is Append for a message that has no level of its own.
func AppendAt(level Level, b []byte, m Message) []byte {
	w := Writer{buf: b, level: level}
	m.WriteWire(&w)
	return w.buf
}

// Stamp writes a Stamp.
func (w *Writer) Stamp() { w.Uint(1, uint64(Format4)) }

// EnterLevel writes a message's level, and keeps to it until LeaveLevel, which takes its result.
func (w *Writer) EnterLevel(level Level) (outer Level) {
	outer, w.level = w.level, level
	w.Uint(1, uint64(cmp.Or(level, CurrentFormat)))
	return outer
}

// LeaveLevel goes back to the level of the enclosing message.
func (w *Writer) LeaveLevel(outer Level) { w.level = outer }

// Has reports whether the fields of a format are to be written.
func (w *Writer) Has(format Level) bool { return w.level.Has(format) }

// Needs writes a field or a kind of some format. Below that level it is left out, which fails an Encode unless it is zero.
func (w *Writer) Needs(format Level, what string, write func()) {
	if w.Has(format) {
		write()
		return
	}
	kept := *w
	*w = Writer{}
	if write(); len(w.buf) > 0 {
		kept.lacks = &LevelError{What: what, At: kept.level, Needs: format}
	}
	*w = kept
}

// NeedsValue fails an Encode below the format with which a value of an enumeration arrived.
func (w *Writer) NeedsValue(format Level, what string) {
	if !w.Has(format) {
		w.lacks = &LevelError{What: what, At: w.level, Needs: format}
	}
}

// Stamp checks that the message begins with a format that this release reads.
func (r *Reader) Stamp() { r.Level(new(Level)) }

// Level is Stamp, and sets the level at which to write the message again.
func (r *Reader) Level(level *Level) {
	if r.continuing && r.depth == 0 {
		return
	}
	switch format := FormatOf(r.buf[r.at:r.end]); {
	case format > uint64(CurrentFormat):
		r.Fail(fmt.Errorf("the data has format %d, and this release reads up to %d: %w", format, CurrentFormat, ErrNewer))
	case format < oldestFormat:
		r.Fail(fmt.Errorf("%w: it does not begin with a format from %d to %d", ErrCorrupt, oldestFormat, CurrentFormat))
	default:
		*level = max(Level(format), Format4)
	}
}

// FormatOf returns the format that an encoded message begins with, or zero if it begins with none.
func FormatOf(b []byte) uint64 {
	if len(b) == 0 || b[0] != stampTag {
		return 0
	}
	format, _ := protowire.ConsumeVarint(b[1:])
	return format
}
