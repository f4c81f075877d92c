package protocol

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

func appendUint[T ~uint8 | ~uint32 | ~uint64 | ~int32 | ~int64](b []byte, number protowire.Number, v T) []byte {
	if v == 0 {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, number, protowire.VarintType), uint64(v))
}

func appendBytes(b []byte, number protowire.Number, v []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, number, protowire.BytesType), v)
}

// fields walks a message. Callers skip the numbers they do not know, which lets the protocol grow.
type fields struct {
	rest   []byte
	number protowire.Number
	value  uint64 // of a varint field
	bytes  []byte // of a length-delimited field
	plain  []byte // a varint field's value, as it was written
	err    error
}

func fieldsOf(b []byte) fields {
	if len(b) > MaxMessageBytes {
		return fields{err: fmt.Errorf("message of %d bytes; the limit is %d", len(b), MaxMessageBytes)}
	}
	return fields{rest: b}
}

func (f *fields) next() bool {
	if len(f.rest) == 0 || f.err != nil {
		return false
	}
	number, kind := protowire.DecodeTag(f.varint(&f.rest))
	f.number, f.value, f.bytes, f.plain = number, 0, nil, nil
	n := 0
	switch kind {
	case protowire.VarintType:
		from := f.rest
		f.value = f.varint(&f.rest)
		f.plain = from[:len(from)-len(f.rest)]
	case protowire.BytesType:
		f.bytes, n = protowire.ConsumeBytes(f.rest)
	default:
		n = protowire.ConsumeFieldValue(number, kind, f.rest)
	}
	if n < 0 || number < protowire.MinValidNumber {
		f.err = errMalformed
		return false
	}
	f.rest = f.rest[n:]
	return f.err == nil
}

// gather adds the present field to the packed numbers of a list, which a sender may write one by one or in several runs.
func (f *fields) gather(packed []byte) []byte {
	run := f.plain
	if run == nil {
		run = f.bytes
	}
	if len(run) > 0 && run[len(run)-1] >= 0x80 {
		f.err = errMalformed // its last number is cut short
	}
	if packed == nil {
		return slices.Clip(run)
	}
	return append(packed, run...)
}

// varint takes one number from the front of b.
func (f *fields) varint(b *[]byte) uint64 {
	v, n := protowire.ConsumeVarint(*b)
	if n < 0 {
		f.err = errMalformed
		return 0
	}
	*b = (*b)[n:]
	return v
}
