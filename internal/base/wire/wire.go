// Package wire encodes what is stored or sent between nodes, as Protocol Buffers.
// A struct gives each field a number, or "-" to leave it out:
//
//	type Span struct {
//		From  protocol.Minute `wire:"1"`
//		Until protocol.Minute `wire:"2"`
//	}
//
// The program in wiregen then writes its methods into wire.gen.go, and describes
// it in wire.gen.proto. Equal values give equal bytes. Zero values are left out,
// and unknown fields are skipped. docs/messages.md has the whole convention.
package wire

//go:generate go run ./wiregen

import "errors"

var (
	// ErrCorrupt means that bytes are not the message that was to be read from them.
	ErrCorrupt = errors.New("wire: damaged or truncated data")
	// ErrNewer means that a later release wrote the data. A replica that
	// meets it in its log must stop, since the others will apply the entry.
	ErrNewer = errors.New("a later release wrote this data; upgrade this server")
)

// Message is a type whose methods wiregen wrote.
type Message interface {
	// WriteWire writes the numbered fields.
	WriteWire(*Writer)
	// ReadWire reads fields over those already there. Lists grow.
	ReadWire(*Reader)
	// ClearWire sets the numbered fields to zero.
	ClearWire()
}

// finisher is a message that has an afterDecode method, or holds a struct that has.
type finisher interface{ FinishWire(*Reader) }

// Append appends the encoding of m to b.
func Append(b []byte, m Message) []byte {
	w := Writer{buf: b}
	m.WriteWire(&w)
	return w.buf
}

// Decode sets every numbered field of m from b, and keeps no reference to b.
// After an error, m holds some part of the data.
func Decode(b []byte, m Message) error {
	r := Reader{buf: b, end: len(b)}
	m.ClearWire()
	m.ReadWire(&r)
	r.finish(m)
	return r.err
}

// Clone returns a copy of m's numbered fields that shares no memory with it.
func Clone[T any, P interface {
	*T
	Message
}](m P) P {
	clone := P(new(T))
	if err := Decode(Append(nil, m), clone); err != nil {
		panic(err) // a message can read what it has just written
	}
	return clone
}

// DecodeHeading is Decode, but leaves each union holding a blank value of its kind. So it is as quick for a large command as for a small one.
func DecodeHeading(b []byte, m Message) error {
	r := Reader{buf: b, end: len(b), headingOnly: true}
	m.ClearWire()
	m.ReadWire(&r)
	return r.err
}
