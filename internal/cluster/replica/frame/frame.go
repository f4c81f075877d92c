// Package frame cuts a byte stream into checksummed values, for streams
// between servers and for backup files:
//
//	| length, 4 bytes | CRC-32C of the value, 4 bytes | value in its wire layout |
package frame

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"northmere.example/rebound/internal/base/wire"
)

const (
	headerBytes = 8
	// MaxBytes bounds one value. It keeps a damaged length from being believed.
	MaxBytes = 1 << 30
	// trustedBytes is how much a header can make Read allocate before the bytes arrive.
	trustedBytes = 4 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A call sends every plan through here four times over. Without reuse, growing buffers were a fifth of a server's garbage.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func recycle(buffer *[]byte, used []byte) {
	if cap(used) <= 2*trustedBytes {
		*buffer = used[:0]
		buffers.Put(buffer)
	}
}

// Write writes v as one frame.
func Write(w io.Writer, v wire.Message) error {
	return write(w, func(b []byte) []byte { return wire.Append(b, v) })
}

// WriteBytes writes a value that is already encoded.
func WriteBytes(w io.Writer, value []byte) error {
	return write(w, func(b []byte) []byte { return append(b, value...) })
}

func write(w io.Writer, appendValue func([]byte) []byte) error {
	buffer := buffers.Get().(*[]byte)
	b := appendValue(append(*buffer, make([]byte, headerBytes)...))
	defer recycle(buffer, b)
	value := b[headerBytes:]
	if len(value) > MaxBytes {
		return fmt.Errorf("a value of %d bytes is over the limit of %d", len(value), MaxBytes)
	}
	binary.BigEndian.PutUint32(b, uint32(len(value)))
	binary.BigEndian.PutUint32(b[4:], crc32.Checksum(value, castagnoli))
	_, err := w.Write(b)
	return err
}

// Read fills v from the next frame.
func Read(r io.Reader, v wire.Message) error {
	return ReadBytes(r, func(value []byte) error { return wire.Decode(value, v) })
}

// ReadBytes gives the next frame's value to use, which must not keep it.
func ReadBytes(r io.Reader, use func(value []byte) error) error {
	var header [headerBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length > MaxBytes {
		return wire.ErrCorrupt
	}
	buffer := buffers.Get().(*[]byte)
	value := bytes.NewBuffer(slices.Grow(*buffer, int(min(length, trustedBytes))+bytes.MinRead))
	defer func() { recycle(buffer, value.Bytes()) }()
	if _, err := io.CopyN(value, r, int64(length)); err != nil {
		return err
	}
	if crc32.Checksum(value.Bytes(), castagnoli) != binary.BigEndian.Uint32(header[4:]) {
		return wire.ErrCorrupt
	}
	return use(value.Bytes())
}
