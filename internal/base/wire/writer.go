package wire

import (
	"encoding"
	"encoding/json"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"northmere.example/rebound/protocol"
)

// Number is a field's number.
type Number = protowire.Number

// Writer is what generated code writes to. Its methods that take a number write
// a whole field, whatever its value. Those named Put write one value of a packed list.
type Writer struct {
	buf      []byte
	open     int // how many Begins have had no End
	splitter *splitter
	level    Level
	lacks    *LevelError
}

func (w *Writer) tag(n Number, kind protowire.Type) { w.PutUint(protowire.EncodeTag(n, kind)) }

// PutUint writes a uint64.
func (w *Writer) PutUint(x uint64) {
	for ; x >= 0x80; x >>= 7 { // unlike protowire's, this is inlined
		w.buf = append(w.buf, byte(x)|0x80)
	}
	w.buf = append(w.buf, byte(x))
}

// PutInt writes a sint64.
func (w *Writer) PutInt(x int64) { w.PutUint(protowire.EncodeZigZag(x)) }

// PutBool writes a bool.
func (w *Writer) PutBool(x bool) { w.buf = append(w.buf, byte(protowire.EncodeBool(x))) }

// PutFloat32 writes a float.
func (w *Writer) PutFloat32(x float32) { w.buf = protowire.AppendFixed32(w.buf, math.Float32bits(x)) }

// PutFloat64 writes a double.
func (w *Writer) PutFloat64(x float64) { w.buf = protowire.AppendFixed64(w.buf, math.Float64bits(x)) }

// Uint writes a uint64 field.
func (w *Writer) Uint(n Number, x uint64) { w.tag(n, Varint); w.PutUint(x) }

// Int writes a sint64 field.
func (w *Writer) Int(n Number, x int64) { w.tag(n, Varint); w.PutInt(x) }

// Bool writes a bool field.
func (w *Writer) Bool(n Number, x bool) { w.tag(n, Varint); w.PutBool(x) }

// Float32 writes a float field.
func (w *Writer) Float32(n Number, x float32) { w.tag(n, Fixed32); w.PutFloat32(x) }

// Float64 writes a double field.
func (w *Writer) Float64(n Number, x float64) { w.tag(n, Fixed64); w.PutFloat64(x) }

// String writes a string field.
func (w *Writer) String(n Number, x string) {
	w.tag(n, protowire.BytesType)
	w.PutUint(uint64(len(x)))
	w.buf = append(w.buf, x...)
}

// Bytes writes a bytes field.
func (w *Writer) Bytes(n Number, x []byte) {
	w.tag(n, protowire.BytesType)
	w.PutUint(uint64(len(x)))
	w.buf = append(w.buf, x...)
}

// Time writes a google.protobuf.Timestamp field.
func (w *Writer) Time(n Number, t time.Time) {
	start := w.Begin(n)
	w.Uint(1, uint64(t.Unix()))
	w.Uint(2, uint64(t.Nanosecond()))
	w.End(start)
}

// Plan writes a plan as devices get it. Only a valid one reads back.
func (w *Writer) Plan(n Number, plan *protocol.Plan) {
	start := w.Begin(n)
	if plan != nil {
		w.buf = protocol.AppendPlan(w.buf, plan)
	}
	w.End(start)
}

// JSON writes a value of the operator API in the form that it has there.
func (w *Writer) JSON(n Number, v any) {
	text, err := json.Marshal(v)
	if err != nil {
		text = []byte(err.Error()) // not JSON, so the reader fails
	}
	w.Bytes(n, text)
}

// Binary writes a value that encodes itself, and cannot fail to.
func (w *Writer) Binary(n Number, v encoding.BinaryAppender) {
	start := w.Begin(n)
	var err error
	if w.buf, err = v.AppendBinary(w.buf); err != nil {
		panic(err)
	}
	w.End(start)
}

// Begin opens a message or a packed list that stays in one chunk. Its result is for End.
func (w *Writer) Begin(n Number) int {
	w.open++
	return w.reserveLength(n)
}

// End closes what Begin opened.
func (w *Writer) End(start int) {
	w.open--
	w.setLength(start)
}

// Enter opens a plain struct field, within which a chunk may end. Its result is for Leave.
func (w *Writer) Enter(n Number) int {
	start := w.reserveLength(n)
	if s := w.splitter; s != nil {
		s.path = append(s.path, nesting{n, start})
	}
	return start
}

// Leave closes what Enter opened, and takes the field back if it is empty.
func (w *Writer) Leave(n Number, start int) {
	if s := w.splitter; s != nil {
		start, s.path = s.path[len(s.path)-1].start, s.path[:len(s.path)-1]
	}
	if len(w.buf) == start {
		w.buf = w.buf[:start-1-protowire.SizeTag(n)]
		return
	}
	w.setLength(start)
}

// reserveLength leaves one byte for the length, which is enough for most, and returns where the contents start.
func (w *Writer) reserveLength(n Number) int {
	w.tag(n, protowire.BytesType)
	w.buf = append(w.buf, 0)
	return len(w.buf)
}

func (w *Writer) setLength(start int) {
	length := len(w.buf) - start
	if length < 0x80 {
		w.buf[start-1] = byte(length)
		return
	}
	extra := protowire.SizeVarint(uint64(length)) - 1
	w.buf = append(w.buf, make([]byte, extra)...)
	copy(w.buf[start+extra:], w.buf[start:])
	protowire.AppendVarint(w.buf[:start-1], uint64(length))
}
