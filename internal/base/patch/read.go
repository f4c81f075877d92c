package patch

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// reader rebuilds what was written in a table. On another base, or a damaged table, it gives other bytes, which fail the patch's checksum.
// Each step uses up some of the base or of the table, so those bound its work.
type reader struct {
	table
	out []byte
}

func takeNumber(from *[]byte) (n uint64) {
	n, *from, _ = varint(*from)
	return n
}

func takeChange(from *[]byte) uint64 { return uint64(protowire.DecodeZigZag(takeNumber(from))) }

func takeBytes(from *[]byte, n uint64) (taken []byte) {
	n = min(n, uint64(len(*from)))
	taken, *from = (*from)[:n], (*from)[n:]
	return taken
}

func (r *reader) read(c *column, base []byte, depth int) {
	switch takeNumber(&c.shape) {
	case same:
		r.out = append(r.out, base...)
	case asFields:
		if depth < deepest {
			r.readChanged(c, base, depth)
		}
	case asTagged:
		for tag := takeNumber(&c.shape); tag != 0 && depth < deepest; tag = takeNumber(&c.shape) {
			var was field
			was, base = partner(base, tag)
			was.tag = tag
			r.readField(r.within(c, tag), was, depth)
		}
	case asWords:
		for ; len(base) >= 4; base = base[4:] {
			r.out = binary.LittleEndian.AppendUint32(r.out, binary.LittleEndian.Uint32(base)+uint32(takeChange(&c.values)))
		}
	case asCounts:
		for range min(takeNumber(&c.shape), uint64(len(c.values))) {
			r.out = binary.AppendUvarint(r.out, takeNumber(&base)+takeChange(&c.values))
		}
	case asItIs:
		r.out = append(r.out, takeBytes(&c.values, takeNumber(&c.shape))...)
	}
}

func (r *reader) readChanged(c *column, base []byte, depth int) {
	kept := 0 // bytes at the start of base that have yet to be copied
	for bits := uint(1); kept < len(base); bits >>= 1 {
		if bits == 1 && len(c.shape) > 0 {
			bits, c.shape = 1<<8|uint(c.shape[0]), c.shape[1:]
		}
		n := lengthOf(base[kept:])
		if n == 0 {
			break
		}
		if bits&1 == 0 {
			kept += n
			continue
		}
		was, rest := cut(base[kept:])
		r.out, base, kept = append(r.out, base[:kept]...), rest, 0
		r.readField(r.within(c, was.tag), was, depth)
	}
	r.out = append(r.out, base...)
}

func (r *reader) readField(c *column, was field, depth int) {
	switch r.out = binary.AppendUvarint(r.out, was.tag); protowire.Type(was.tag & 7) {
	case protowire.Fixed32Type:
		r.out = binary.LittleEndian.AppendUint32(r.out, uint32(was.number+takeChange(&c.values)))
	case protowire.Fixed64Type:
		r.out = binary.LittleEndian.AppendUint64(r.out, was.number+takeChange(&c.values))
	case protowire.BytesType:
		// The length goes first, and most likely takes as many bytes as it did.
		at := len(r.out)
		r.out = binary.AppendUvarint(r.out, uint64(len(was.bytes)))
		body := len(r.out)
		if r.read(c, was.bytes, depth+1); len(r.out)-body != len(was.bytes) {
			var length [binary.MaxVarintLen64]byte
			r.out = slices.Replace(r.out, at, body, binary.AppendUvarint(length[:0], uint64(len(r.out)-body))...)
		}
	default:
		r.out = binary.AppendUvarint(r.out, was.number+takeChange(&c.values))
	}
}
