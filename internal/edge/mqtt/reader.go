package mqtt

import (
	"bytes"
	"unicode/utf8"
)

// reader takes values from the front of a packet's body. After a failure it gives zero values.
type reader struct {
	rest    []byte
	failure Reason
	version Version
}

func (r *reader) more() bool { return len(r.rest) > 0 }

// require fails the read unless ok. The first failure is the one reported.
func (r *reader) require(ok bool, otherwise Reason) {
	if !ok && r.failure == Success {
		r.failure, r.rest = otherwise, nil
	}
}

// finish returns the first failure. Bytes left over are one.
func (r *reader) finish() error {
	r.require(!r.more(), MalformedPacket)
	if r.failure != Success {
		return r.failure
	}
	return nil
}

func (r *reader) take(n int) []byte {
	r.require(n <= len(r.rest), MalformedPacket)
	if r.failure != Success {
		return nil
	}
	b := r.rest[:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) integer(size int) (value uint32) {
	for _, c := range r.take(size) {
		value = value<<8 | uint32(c)
	}
	return value
}

func (r *reader) byte() byte     { return byte(r.integer(1)) }
func (r *reader) uint16() uint16 { return uint16(r.integer(2)) }
func (r *reader) binary() []byte { return r.take(int(r.uint16())) }

func (r *reader) varint() int {
	value, size, _ := varint(r.rest)
	r.require(size > 0, MalformedPacket)
	r.take(size)
	return value
}

func (r *reader) text() []byte {
	b := r.binary()
	r.require(utf8.Valid(b) && bytes.IndexByte(b, 0) < 0, MalformedPacket) // [MQTT-1.5.4-1], [MQTT-1.5.4-2]
	return b
}

func (r *reader) packetID() uint16 {
	id := r.uint16()
	r.require(id != 0, ProtocolError) // [MQTT-2.2.1-3]
	return id
}
