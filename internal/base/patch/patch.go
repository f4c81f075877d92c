// Package patch writes bytes as their difference from earlier ones, for large messages that change a little everywhere.
package patch

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The quickest encoder finds its matches only in a small dictionary, so each piece is compared with
// the same part of the base, and a margin on both sides. journal/models-in-rows.md has the figures.
const (
	pieceBytes = 64 << 10
	margin     = 24 << 10
	window     = 256 << 10
)

// ErrBase means that a patch was made from other bytes than it was applied to, or is damaged.
var ErrBase = errors.New("the patch does not fit")

// Patch turns one base into other bytes. One that was made from no base fits any.
type Patch struct {
	Pieces []Piece `wire:"1"`
}

// Piece is a Zstandard frame with a checksum, whose dictionary is a part of the base.
type Piece struct {
	From  int    `wire:"1"`
	Until int    `wire:"2"`
	Frame []byte `wire:"3"`
}

// Coders are pooled because each holds a megabyte. Only their options could be refused.
var (
	encoders = sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window)))
	}}
	decoders = sync.Pool{New: func() any {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(window)))
	}}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// blank stands for a part of the base that is too short to be a dictionary.
var blank = make([]byte, 16)

func (p *Piece) dictionary(base []byte) []byte {
	if p.Until-p.From < len(blank) {
		return blank
	}
	return base[p.From:p.Until]
}

// Make returns the patch from base to next. Releases may make different ones, but all apply them alike.
func Make(base, next []byte) *Patch {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	p, scratch := new(Patch), []byte(nil)
	for at := 0; at < len(next); at += pieceBytes {
		same := int(int64(at) * int64(len(base)) / int64(len(next)))
		piece := Piece{From: max(0, same-margin), Until: min(len(base), same+pieceBytes+margin)}
		must(0, encoder.ResetWithOptions(nil, zstd.WithEncoderDictRaw(1, piece.dictionary(base))))
		scratch = encoder.EncodeAll(next[at:min(len(next), at+pieceBytes)], scratch[:0])
		piece.Frame = bytes.Clone(scratch)
		p.Pieces = append(p.Pieces, piece)
	}
	return p
}

// Apply returns the bytes that the patch was made for, and leaves base as it is.
func (p *Patch) Apply(base []byte) (next []byte, err error) {
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	var scratch []byte
	for _, piece := range p.Pieces {
		if piece.From < 0 || piece.From > piece.Until || piece.Until > len(base) {
			return nil, ErrBase
		}
		must(0, decoder.ResetWithOptions(nil, zstd.WithDecoderDictRaw(1, piece.dictionary(base))))
		if scratch, err = decoder.DecodeAll(piece.Frame, scratch[:0]); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBase, err)
		}
		if next == nil {
			next = make([]byte, 0, len(scratch)*len(p.Pieces))
		}
		next = append(next, scratch...)
	}
	return next, nil
}

// Size returns about how many bytes the patch takes.
func (p *Patch) Size() (n int) {
	for _, piece := range p.Pieces {
		n += len(piece.Frame)
	}
	return n
}
