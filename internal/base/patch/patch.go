// Package patch writes bytes as their difference from earlier ones, for large messages that change a little everywhere.
package patch

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/klauspost/compress/zstd"
)

// The quickest encoder finds its matches only in a small dictionary, so each piece is compared with
// the same part of the base, and a margin on both sides. journal/models-in-rows.md has the figures.
const (
	pieceBytes = 64 << 10
	margin     = 24 << 10
	window     = 1 << 20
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

// Make returns the patch from base to next. Releases may make different ones, but all apply them alike.
func Make(base, next []byte) *Patch {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window))
	p, scratch := new(Patch), []byte(nil)
	for at := 0; at < len(next) && err == nil; at += pieceBytes {
		var piece Piece
		if len(base) >= shortestBase {
			same := int(int64(at) * int64(len(base)) / int64(len(next)))
			piece.Until = min(len(base), same+pieceBytes+margin)
			piece.From = max(0, same-margin)
			err = encoder.ResetWithOptions(nil, zstd.WithEncoderDictRaw(dictionaryID(len(p.Pieces)), base[piece.From:piece.Until]))
		}
		scratch = encoder.EncodeAll(next[at:min(len(next), at+pieceBytes)], scratch[:0])
		piece.Frame = bytes.Clone(scratch)
		p.Pieces = append(p.Pieces, piece)
	}
	if err != nil {
		panic(err) // only the options can be refused
	}
	return p
}

// shortestBase is the least that is worth a dictionary.
const shortestBase = 64

// dictionaryID differs for each piece, since the encoder keeps what it has worked out from an id.
func dictionaryID(piece int) uint32 { return uint32(1 + piece) }

// Apply returns the bytes that the patch was made for, and leaves base as it is.
func (p *Patch) Apply(base []byte) ([]byte, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(window))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	var next, scratch []byte
	for i, piece := range p.Pieces {
		if piece.From < 0 || piece.From > piece.Until || piece.Until > len(base) {
			return nil, ErrBase
		}
		if piece.From < piece.Until {
			err = decoder.ResetWithOptions(nil, zstd.WithDecoderDictRaw(dictionaryID(i), base[piece.From:piece.Until]))
		}
		if err == nil {
			scratch, err = decoder.DecodeAll(piece.Frame, scratch[:0])
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBase, err)
		}
		if next == nil {
			next = make([]byte, 0, min(len(scratch), pieceBytes)*len(p.Pieces))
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
