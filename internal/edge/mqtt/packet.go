// Package mqtt codes the part of MQTT 5 and 3.1.1 that devices and gateways speak. It
// validates what it reads, refuses a packet by its declared length before any of
// the body is stored, and parses in place: byte slices alias the input.
//
// Clause numbers, such as [MQTT-2.1.3-1], refer to the OASIS standard, version 5.0.
package mqtt

import (
	"encoding/binary"
	"io"

	"northmere.example/rebound/protocol"
)

// MaxPacketBytes bounds a whole packet: the largest message, with room for its topic and properties.
const MaxPacketBytes = protocol.MaxMessageBytes + 512

// Type is the kind of a packet.
type Type uint8

// The types that either side may meet. Those left out belong to QoS 2 and to extended authentication.
const (
	TypeConnect     Type = 1
	TypeConnack     Type = 2
	TypePublish     Type = 3
	TypePuback      Type = 4
	TypeSubscribe   Type = 8
	TypeSuback      Type = 9
	TypeUnsubscribe Type = 10
	TypeUnsuback    Type = 11
	TypePingreq     Type = 12
	TypePingresp    Type = 13
	TypeDisconnect  Type = 14
)

// flags returns what the low four bits of the first byte must be, in any packet but PUBLISH.
func (t Type) flags() byte {
	if t == TypeSubscribe || t == TypeUnsubscribe {
		return 2
	}
	return 0
}

// Packet is one framed packet whose body has yet to be parsed.
type Packet struct {
	Type  Type
	Flags byte
	Body  []byte
	// Version is the connection's, for the caller to set before parsing. Zero means 5.
	Version Version
}

func (p Packet) reader() reader { return reader{rest: p.Body, version: p.Version} }

// Split returns the packet at the front of b and its size. A size of zero means that more bytes are needed.
func Split(b []byte) (p Packet, size int, err error) {
	header, size, err := measure(b)
	if err != nil || size == 0 || size > len(b) {
		return Packet{}, 0, err
	}
	return Packet{Type: Type(b[0] >> 4), Flags: b[0] & 0x0f, Body: b[header:size]}, size, nil
}

// Each passes the whole packets at the front of b to handle, and returns how many bytes they took.
func Each(b []byte, handle func(Packet) error) (used int, err error) {
	for {
		p, size, err := Split(b[used:])
		if size == 0 {
			return used, err
		}
		used += size
		if err := handle(p); err != nil {
			return used, err
		}
	}
}

// Read takes exactly one packet from r.
func Read(r io.Reader) (Packet, error) {
	var b []byte
	for {
		_, size, err := measure(b)
		if err != nil {
			return Packet{}, err
		}
		if size > 0 && size == len(b) {
			p, _, err := Split(b)
			return p, err
		}
		have := len(b)
		b = append(b, make([]byte, max(1, size-have))...)
		if _, err := io.ReadFull(r, b[have:]); err != nil {
			return Packet{}, err
		}
	}
}

// measure checks the fixed header, and returns its size and the packet's, or zeros if it is incomplete.
func measure(b []byte) (header, size int, err error) {
	if len(b) == 0 {
		return 0, 0, nil
	}
	if t := Type(b[0] >> 4); t == 0 || t != TypePublish && b[0]&0x0f != t.flags() { // [MQTT-2.1.3-1]
		return 0, 0, MalformedPacket
	}
	length, n, err := varint(b[1:])
	switch {
	case n == 0:
		return 0, 0, err
	case 1+n+length > MaxPacketBytes:
		return 0, 0, PacketTooLarge
	}
	return 1 + n, 1 + n + length, nil
}

// varint reads a variable byte integer. A size of zero and no error mean that it is incomplete.
func varint(b []byte) (value, size int, err error) {
	for i, c := range b {
		value |= int(c&0x7f) << (7 * i)
		switch {
		case c == 0 && i > 0, c >= 0x80 && i == 3: // [MQTT-1.5.5-1]
			return 0, 0, MalformedPacket
		case c < 0x80:
			return value, i + 1, nil
		}
	}
	return 0, 0, nil
}

func appendHeader(b []byte, t Type, length int) []byte {
	return binary.AppendUvarint(append(b, byte(t)<<4|t.flags()), uint64(length))
}

func appendPacket(b []byte, t Type, body []byte) []byte {
	return append(appendHeader(b, t, len(body)), body...)
}

// appendSized appends a list of properties after its length.
func appendSized(b, properties []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(properties))), properties...)
}

func appendString(b []byte, s string) []byte {
	return append(binary.BigEndian.AppendUint16(b, uint16(len(s))), s...)
}

// AppendEmpty appends a packet with no body: PINGREQ, PINGRESP or a normal DISCONNECT.
func AppendEmpty(b []byte, t Type) []byte { return appendHeader(b, t, 0) }
