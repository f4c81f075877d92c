package wire

import (
	"encoding"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"northmere.example/rebound/protocol"
)

// The encodings of the values that can be packed.
const (
	Varint  = protowire.VarintType
	Fixed32 = protowire.Fixed32Type
	Fixed64 = protowire.Fixed64Type
)

// maxDepth bounds nesting, and so the stack.
const maxDepth = 64

// Reader is what generated code reads from. After an error it has no more fields.
type Reader struct {
	buf     []byte
	at, end int    // what is left of the innermost message
	tag     uint64 // of the field being read
	depth   int
	err     error

	headingOnly bool
	continuing  bool // this is not the message's first chunk
}

// Fail stops the reading, unless err is nil. The first error is the one reported.
func (r *Reader) Fail(err error) {
	if err != nil && r.err == nil {
		r.err = err
	}
	if r.err != nil {
		r.at, r.end = 0, 0
	}
}

// Failed reports whether there has been an error.
func (r *Reader) Failed() bool { return r.err != nil }

func (r *Reader) finish(m Message) {
	if f, ok := m.(finisher); ok {
		f.FinishWire(r)
	}
}

// More reports whether the message has another field.
func (r *Reader) More() bool { return r.at < r.end }

// Field begins the next field, and returns its number. An impossible one is left for Skip to refuse.
func (r *Reader) Field() uint64 {
	r.tag = r.varint()
	return r.tag >> 3
}

func (r *Reader) kind() protowire.Type { return protowire.Type(r.tag & 7) }

// Skip passes over a field that this release does not know.
func (r *Reader) Skip() {
	number, kind := protowire.DecodeTag(r.tag)
	if !number.IsValid() || kind == protowire.StartGroupType {
		r.Fail(ErrCorrupt)
	} else if n := protowire.ConsumeFieldValue(number, kind, r.buf[r.at:r.end]); n < 0 {
		r.Fail(ErrCorrupt)
	} else {
		r.at += n
	}
}

func (r *Reader) varint() (x uint64) {
	for i, b := range r.buf[r.at:r.end] {
		if i == 9 && b > 1 {
			break
		}
		if x |= uint64(b&0x7f) << (7 * uint(i) & 63); b < 0x80 {
			r.at += i + 1
			return x
		}
	}
	r.Fail(ErrCorrupt)
	return 0
}

// length reads that of the field's contents, which are then known to be there.
func (r *Reader) length() int {
	n := r.varint()
	if r.kind() != protowire.BytesType || n > uint64(r.end-r.at) {
		r.Fail(ErrCorrupt)
		return 0
	}
	return int(n)
}

func (r *Reader) contents() []byte {
	n := r.length()
	r.at += n
	return r.buf[r.at-n : r.at]
}

// Enter confines the reading to the message in this field. Its result is for Leave.
func (r *Reader) Enter() (outerEnd int) {
	n := r.length()
	outerEnd, r.end = r.end, r.at+n
	if r.depth++; r.depth > maxDepth {
		r.Fail(fmt.Errorf("%w: it is nested over %d deep", ErrCorrupt, maxDepth))
	}
	return outerEnd
}

// Leave goes back to the enclosing message.
func (r *Reader) Leave(outerEnd int) {
	if r.depth--; r.err == nil {
		r.end = outerEnd
	}
}

// Member reads the one field of a union into a blank value of its kind, which is nil if the kind is unknown.
func (r *Reader) Member(m Message) {
	switch {
	case r.tag>>3 == 0 || r.kind() != protowire.BytesType:
		r.Fail(ErrCorrupt)
	case m == nil:
		r.Fail(fmt.Errorf("a change of kind %d is unknown to this release: %w", r.tag>>3, ErrNewer))
	case r.headingOnly:
		r.Skip()
	default:
		end := r.Enter()
		m.ReadWire(r)
		r.Leave(end)
		r.finish(m)
	}
}

type (
	signed interface {
		~int | ~int8 | ~int16 | ~int32 | ~int64
	}
	unsigned interface {
		~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64
	}
	float interface{ ~float32 | ~float64 }
)

// ReadUint reads a uint64, and refuses one that does not fit.
func ReadUint[T unsigned](r *Reader, v *T) {
	x := r.varint()
	if *v = T(x); uint64(*v) != x || r.kind() != Varint {
		r.Fail(ErrCorrupt)
	}
}

// ReadInt reads a sint64, and refuses one that does not fit.
func ReadInt[T signed](r *Reader, v *T) {
	x := protowire.DecodeZigZag(r.varint())
	if *v = T(x); int64(*v) != x || r.kind() != Varint {
		r.Fail(ErrCorrupt)
	}
}

// ReadBool reads a bool.
func ReadBool[T ~bool](r *Reader, v *T) {
	var x uint64
	ReadUint(r, &x)
	*v = x != 0
}

// ReadWhole reads a sint64 into a float.
func ReadWhole[T float](r *Reader, v *T) {
	var x int64
	ReadInt(r, &x)
	*v = T(x)
}

// ReadFloat32 reads a float.
func ReadFloat32[T float](r *Reader, v *T) {
	bits, n := protowire.ConsumeFixed32(r.buf[r.at:r.end])
	if *v, r.at = T(math.Float32frombits(bits)), r.at+n; n < 0 || r.kind() != Fixed32 {
		r.Fail(ErrCorrupt)
	}
}

// ReadFloat64 reads a double.
func ReadFloat64[T ~float64](r *Reader, v *T) {
	bits, n := protowire.ConsumeFixed64(r.buf[r.at:r.end])
	if *v, r.at = T(math.Float64frombits(bits)), r.at+n; n < 0 || r.kind() != Fixed64 {
		r.Fail(ErrCorrupt)
	}
}

// ReadString reads a string.
func ReadString[T ~string](r *Reader, v *T) { *v = T(r.contents()) }

// ReadBytes reads a copy of some bytes.
func ReadBytes[T ~[]byte](r *Reader, v *T) { *v = append(T(nil), r.contents()...) }

// ByteArray reads exactly as many bytes as v holds.
func (r *Reader) ByteArray(v []byte) {
	if b := r.contents(); copy(v, b) != max(len(v), len(b)) {
		r.Fail(ErrCorrupt)
	}
}

// Time reads a google.protobuf.Timestamp, in UTC.
func (r *Reader) Time(t *time.Time) {
	var seconds, nanos uint64
	end := r.Enter()
	for r.More() {
		switch r.Field() {
		case 1:
			ReadUint(r, &seconds)
		case 2:
			ReadUint(r, &nanos)
		default:
			r.Skip()
		}
	}
	r.Leave(end)
	*t = time.Unix(int64(seconds), int64(nanos)).UTC()
}

// Plan reads a valid plan.
func (r *Reader) Plan(v **protocol.Plan) {
	plan, err := protocol.DecodePlan(r.contents())
	*v = plan
	r.Fail(err)
}

// JSON reads what Writer.JSON wrote.
func (r *Reader) JSON(v any) { r.Fail(json.Unmarshal(r.contents(), v)) }

// Binary reads what Writer.Binary wrote.
func (r *Reader) Binary(v encoding.BinaryUnmarshaler) { r.Fail(v.UnmarshalBinary(r.contents())) }

// Zero sets a field to zero.
func Zero[T any](v *T) { *v = *new(T) }

// IsZero reports whether a field is zero.
func IsZero[T comparable](v *T) bool { return *v == *new(T) }

// New points a field at a blank value.
func New[T any](v **T) { *v = new(T) }
