package patch

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// write adds the difference from base to next.
func (t *table) write(c *column, base, next []byte, depth int) {
	switch {
	case bytes.Equal(base, next):
		c.shape = append(c.shape, same)
	case depth < deepest && alike(base, next):
		t.writeFields(c, asFields, base, next, depth)
	case depth < deepest && isMessage(next) && isMessage(base):
		t.writeFields(c, asTagged, base, next, depth)
	case len(base) > 0 && isCounts(next) && isCounts(base):
		var count uint64
		for ; len(next) > 0; count++ {
			var was, is uint64
			was, base, _ = varint(base)
			is, next, _ = varint(next)
			c.values = binary.AppendVarint(c.values, int64(is-was))
		}
		c.shape = binary.AppendUvarint(append(c.shape, asCounts), count)
	case len(base) == len(next) && len(next)%4 == 0:
		c.shape = append(c.shape, asWords)
		for i := 0; i < len(next); i += 4 {
			c.values = binary.AppendVarint(c.values, int64(int32(binary.LittleEndian.Uint32(next[i:])-binary.LittleEndian.Uint32(base[i:]))))
		}
	default:
		c.shape, c.values = binary.AppendUvarint(append(c.shape, asItIs), uint64(len(next))), append(c.values, next...)
	}
}

func (t *table) writeFields(c *column, form byte, base, next []byte, depth int) {
	for c.shape = append(c.shape, form); len(next) > 0; {
		var was, is field
		if is, next = cut(next); form == asTagged {
			c.shape = binary.AppendUvarint(c.shape, is.tag)
		}
		was, base = partner(base, is.tag)
		if inner := t.within(c, is.tag); protowire.Type(is.tag&7) == protowire.BytesType {
			t.write(inner, was.bytes, is.bytes, depth+1)
		} else {
			inner.values = binary.AppendVarint(inner.values, int64(is.number-was.number))
		}
	}
	if form == asTagged {
		c.shape = append(c.shape, 0)
	}
}
