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
		t.writeChanged(c, base, next, depth)
	case depth < deepest && isMessage(next) && isMessage(base):
		t.writeTagged(c, base, next, depth)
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

// writeChanged writes a bit for each field, and the fields whose bits say that they have changed.
func (t *table) writeChanged(c *column, base, next []byte, depth int) {
	for c.shape = append(c.shape, asFields); len(next) > 0; {
		bits := len(c.shape)
		c.shape = append(c.shape, 0)
		for bit := byte(1); bit != 0 && len(next) > 0; bit <<= 1 {
			was, is := base[:lengthOf(base)], next[:lengthOf(next)]
			if base, next = base[len(was):], next[len(is):]; string(was) != string(is) {
				c.shape[bits] |= bit
				from, _ := cut(was)
				to, _ := cut(is)
				t.writeField(c, from, to, depth)
			}
		}
	}
}

func (t *table) writeTagged(c *column, base, next []byte, depth int) {
	for c.shape = append(c.shape, asTagged); len(next) > 0; {
		var was, is field
		is, next = cut(next)
		was, base = partner(base, is.tag)
		c.shape = binary.AppendUvarint(c.shape, is.tag)
		t.writeField(c, was, is, depth)
	}
	c.shape = append(c.shape, 0)
}

func (t *table) writeField(outer *column, was, is field, depth int) {
	if c := t.within(outer, is.tag); protowire.Type(is.tag&7) == protowire.BytesType {
		t.write(c, was.bytes, is.bytes, depth+1)
	} else {
		c.values = binary.AppendVarint(c.values, int64(is.number-was.number))
	}
}
