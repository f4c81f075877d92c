// Package patch writes a message as its difference from an earlier one, for large messages that change a little everywhere.
// journal/models-in-rows.md has the figures.
package patch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	window = 256 << 10
	// mostBytes bounds what a damaged patch can unpack to.
	mostBytes = 1 << 30
)

// ErrBase means that a patch was made from other bytes than it was applied to, or is damaged.
var ErrBase = errors.New("the patch does not fit")

// Patch turns one base into other bytes.
type Patch struct {
	// Columns is the table of differences, packed.
	Columns []byte `wire:"2"`
	// Sum is the CRC-32 of the result.
	Sum uint32 `wire:"3"`
	// Whole means that it was made from no base, and fits any.
	Whole bool `wire:"4"`
}

// Coders are pooled because each holds a megabyte. Only their options could be refused.
var (
	encoders = sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window), zstd.WithAllLitEntropyCompression(true)))
	}}
	decoders = sync.Pool{New: func() any {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(mostBytes)))
	}}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Pack returns some bytes as a Zstandard frame.
func Pack(plain []byte) []byte {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	return bytes.Clone(encoder.EncodeAll(plain, nil))
}

// Unpack undoes Pack.
func Unpack(packed []byte) ([]byte, error) {
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	return decoder.DecodeAll(packed, nil)
}

// Make returns the patch from base to next. Releases may make different ones, but all apply them alike.
func Make(base, next []byte) *Patch {
	var t table
	t.write(t.next(0), base, next, 0)
	var plain []byte
	for _, c := range t.columns {
		plain = append(binary.AppendUvarint(plain, uint64(len(c.shape))), c.shape...)
		plain = append(binary.AppendUvarint(plain, uint64(len(c.values))), c.values...)
	}
	return &Patch{Columns: Pack(plain), Sum: crc32.ChecksumIEEE(next), Whole: len(base) == 0}
}

// Apply returns the bytes that the patch was made for, and leaves base as it is.
func (p *Patch) Apply(base []byte) ([]byte, error) {
	plain, err := Unpack(p.Columns)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBase, err)
	}
	if p.Whole {
		base = nil
	}
	r := reader{out: make([]byte, 0, max(len(base)+len(base)/32, len(plain)))}
	for len(plain) > 0 && len(r.columns) < mostColumns {
		c := new(column)
		c.shape = takeBytes(&plain, takeNumber(&plain))
		c.values = takeBytes(&plain, takeNumber(&plain))
		r.columns = append(r.columns, c)
	}
	if r.read(r.next(0), base, 0); crc32.ChecksumIEEE(r.out) != p.Sum {
		return nil, ErrBase
	}
	return r.out, nil
}

// Size returns about how many bytes the patch takes.
func (p *Patch) Size() int { return len(p.Columns) }
