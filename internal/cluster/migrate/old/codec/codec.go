// Package codec is the encoding of formats 1 and 2. It has no field tags. A type
// describes its layout once, in a Code method that both writes and reads.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"northmere.example/rebound/protocol"
)

// ErrCorrupt means that bytes did not match the layout that read them.
var ErrCorrupt = errors.New("wire: damaged or truncated data")

// Coder is a type with a layout. Code must not modify the value when writing.
type Coder interface{ Code(*Codec) }

// Codec writes or reads one value. After an error, reads give zero values.
type Codec struct {
	buf     []byte // written so far, or still to read
	reading bool
	format  int // as Format last coded it, or zero
	err     error
}

// Append appends the encoding of v to b.
func Append(b []byte, v Coder) []byte {
	c := Codec{buf: b}
	v.Code(&c)
	return c.buf
}

// Decode fills v from the whole of b, and keeps no reference to b.
func Decode(b []byte, v Coder) error {
	c := Codec{buf: b, reading: true}
	v.Code(&c)
	if len(c.buf) > 0 {
		c.Fail(ErrCorrupt)
	}
	return c.err
}

// Reading reports whether c fills values rather than writes them.
func (c *Codec) Reading() bool { return c.reading }

// Fail stops a read. The first error is the one reported.
func (c *Codec) Fail(err error) {
	if c.err == nil {
		c.err = err
	}
	c.buf = nil
}

// Format codes the number of the layout that the rest of the value has, and refuses one above newest.
func Format(c *Codec, v *int, newest int) {
	Int(c, v)
	if c.format = *v; *v < 1 || *v > newest {
		c.Fail(fmt.Errorf("the data has format %d, and this release reads up to %d; upgrade this server", *v, newest))
	}
}

// Since reports whether the value has the fields that came with a format.
func (c *Codec) Since(format int) bool { return c.format >= format }

// Int codes an integer of any type.
func Int[T ~int | ~int8 | ~int16 | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, v *T) {
	if !c.reading {
		c.buf = binary.AppendVarint(c.buf, int64(*v))
		return
	}
	x, n := binary.Varint(c.buf)
	if n <= 0 {
		c.Fail(ErrCorrupt)
		n = 0
	}
	*v, c.buf = T(x), c.buf[n:]
}

// Bool codes a flag.
func Bool(c *Codec, v *bool) {
	var x uint8
	if *v {
		x = 1
	}
	Int(c, &x)
	if c.reading {
		*v = x != 0
	}
}

// Float32 codes a number exactly.
func Float32[T ~float32](c *Codec, v *T) {
	if !c.reading {
		c.buf = binary.LittleEndian.AppendUint32(c.buf, math.Float32bits(float32(*v)))
	} else if b := c.take(4); b != nil {
		*v = T(math.Float32frombits(binary.LittleEndian.Uint32(b)))
	}
}

// Float64 codes a number exactly.
func Float64[T ~float64](c *Codec, v *T) {
	if !c.reading {
		c.buf = binary.LittleEndian.AppendUint64(c.buf, math.Float64bits(float64(*v)))
	} else if b := c.take(8); b != nil {
		*v = T(math.Float64frombits(binary.LittleEndian.Uint64(b)))
	}
}

// String codes text.
func String[T ~string](c *Codec, v *T) {
	if n := c.length(len(*v)); c.reading {
		*v = T(c.take(n))
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// Bytes codes a byte slice.
func Bytes(c *Codec, v *[]byte) {
	if n := c.length(len(*v)); c.reading {
		*v = append([]byte(nil), c.take(n)...)
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// Slice codes a list, using each for its elements, which take at least a byte apiece.
func Slice[S ~[]T, T any](c *Codec, v *S, each func(*Codec, *T)) {
	if n := c.length(len(*v)); c.reading {
		*v = nil
		if n > 0 {
			*v = make(S, n)
		}
	}
	for i := range *v {
		each(c, &(*v)[i])
	}
}

// Structs codes a list of values that have their own layout.
func Structs[S ~[]T, T any, P interface {
	*T
	Coder
}](c *Codec, v *S) {
	Slice(c, v, func(c *Codec, element *T) { P(element).Code(c) })
}

// Optional codes a pointer, which may be nil, to a value that has its own layout.
func Optional[T any, P interface {
	*T
	Coder
}](c *Codec, v **T) {
	present := *v != nil
	Bool(c, &present)
	if c.reading {
		*v = nil
		if present {
			*v = new(T)
		}
	}
	if present {
		P(*v).Code(c)
	}
}

// Plan codes a plan, which may be nil, in its protocol encoding. Only a valid plan reads back.
func Plan(c *Codec, v **protocol.Plan) {
	if !c.reading {
		var room [512]byte
		encoded := room[:0]
		if *v != nil {
			encoded = protocol.AppendPlan(encoded, *v)
		}
		c.length(len(encoded))
		c.buf = append(c.buf, encoded...)
		return
	}
	*v = nil
	if encoded := c.take(c.length(0)); len(encoded) > 0 {
		var err error
		if *v, err = protocol.DecodePlan(encoded); err != nil {
			c.Fail(err)
		}
	}
}

// Unused codes n bytes that a layout keeps but no longer needs. They are written as zeros.
func Unused(c *Codec, n int) {
	if c.reading {
		c.take(n)
	} else {
		c.buf = append(c.buf, make([]byte, n)...)
	}
}

// length codes a count. A count above the bytes left is damage, and must not be allocated.
func (c *Codec) length(n int) int {
	Int(c, &n)
	if c.reading && (n < 0 || n > len(c.buf)) {
		c.Fail(ErrCorrupt)
		return 0
	}
	return n
}

func (c *Codec) take(n int) []byte {
	if n > len(c.buf) {
		c.Fail(ErrCorrupt)
		return nil
	}
	b := c.buf[:n]
	c.buf = c.buf[n:]
	return b
}
