package patch

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// A difference pairs each field of a message with the base's of the same tag, and writes how it has changed in a column
// of its own. Like changes then lie together, where they compress well. No schema is needed: bytes that happen to read
// as a message are taken for one, which costs nothing but a few more columns.

// The forms in which a run of bytes is written.
const (
	same     = iota
	asFields // a message with the base's tags
	asTagged // a message with other tags
	asWords  // as long as the base's, with the change of each 32 bits
	asCounts // packed varints, with the change of each
	asItIs
)

// These bound the work on bytes that only look like messages.
const (
	deepest     = 12
	mostColumns = 1 << 12
)

// column holds the changes at one place in a message. Writer and reader meet the columns in the same order, and so need not name them.
type column struct {
	tag   uint64
	inner []*column
	// latest is the position of the inner one that was last asked for. The next is usually beside it.
	latest int
	// shape has the forms and the tags, and values the numbers.
	shape, values []byte
}

// table is all the columns of a difference.
type table struct {
	columns []*column
	used    int // those that have been met
}

func (t *table) next(tag uint64) *column {
	if t.used == len(t.columns) {
		t.columns = append(t.columns, new(column))
	}
	c := t.columns[t.used]
	c.tag, t.used = tag, t.used+1
	return c
}

// within returns the column of a field of the messages in another.
func (t *table) within(outer *column, tag uint64) *column {
	for range outer.inner {
		if c := outer.inner[outer.latest]; c.tag == tag {
			return c
		}
		if outer.latest++; outer.latest == len(outer.inner) {
			outer.latest = 0
		}
	}
	if t.used >= mostColumns {
		return outer
	}
	outer.inner = append(outer.inner, t.next(tag))
	return outer.inner[len(outer.inner)-1]
}

// field is one of a message's. The zero value stands for one that is absent.
type field struct {
	tag, number uint64
	bytes       []byte
}

// varint reads one only if it is written as briefly as can be, since it must be written back the same.
func varint(b []byte) (value uint64, rest []byte, ok bool) {
	if len(b) > 0 && b[0] < 0x80 {
		return uint64(b[0]), b[1:], true
	}
	value, n := binary.Uvarint(b)
	if n <= 0 || b[n-1] == 0 {
		return 0, nil, false
	}
	return value, b[n:], true
}

// varintLength returns the length of the one that b begins with, or zero.
func varintLength(b []byte) int {
	for i, x := range b {
		if i == binary.MaxVarintLen64-1 && x > 1 || x == 0 && i > 0 {
			break
		} else if x < 0x80 {
			return i + 1
		}
	}
	return 0
}

// lengthOf returns that of a message's first field, or zero if there is none or it is malformed.
func lengthOf(b []byte) int {
	tag := varintLength(b)
	if tag == 0 || b[0] < 8 {
		return 0
	}
	var value int
	switch protowire.Type(b[0] & 7) {
	case protowire.Fixed32Type:
		value = 4
	case protowire.Fixed64Type:
		value = 8
	case protowire.VarintType:
		value = varintLength(b[tag:])
	case protowire.BytesType:
		if n, rest, ok := varint(b[tag:]); ok && n <= uint64(len(rest)) {
			return len(b) - len(rest) + int(n)
		}
	default:
	}
	if value == 0 || tag+value > len(b) {
		return 0
	}
	return tag + value
}

// cut returns that field, or else one with no tag.
func cut(b []byte) (f field, rest []byte) {
	n := lengthOf(b)
	if n == 0 {
		return field{}, nil
	}
	tag, value, _ := varint(b[:n])
	switch f.tag = tag; protowire.Type(tag & 7) {
	case protowire.Fixed32Type:
		f.number = uint64(binary.LittleEndian.Uint32(value))
	case protowire.Fixed64Type:
		f.number = binary.LittleEndian.Uint64(value)
	default:
		f.number, f.bytes, _ = varint(value)
	}
	return f, b[n:]
}

// partner takes from a message the next field with a tag. Fields need not be in order of number, but two saves have the same order.
func partner(message []byte, tag uint64) (_ field, rest []byte) {
	const furthest = 16
	rest = message
	for range furthest {
		var f field
		if f, rest = cut(rest); f.tag == tag {
			return f, rest
		} else if f.tag == 0 {
			break
		}
	}
	return field{}, message
}

func isMessage(b []byte) bool {
	for n := lengthOf(b); n > 0; n = lengthOf(b) {
		b = b[n:]
	}
	return len(b) == 0
}

func isCounts(b []byte) bool {
	ok := true
	for len(b) > 0 {
		_, b, ok = varint(b)
	}
	return ok
}

// alike reports whether two runs of bytes are messages with the same tags.
func alike(a, b []byte) bool {
	for len(a) > 0 && len(b) > 0 {
		x, y := lengthOf(a), lengthOf(b)
		if x == 0 || y == 0 || a[0] != b[0] {
			return false
		}
		for i := 0; a[i] >= 0x80; i++ {
			if a[i+1] != b[i+1] {
				return false
			}
		}
		a, b = a[x:], b[y:]
	}
	return len(a) == len(b)
}
