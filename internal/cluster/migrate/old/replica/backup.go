package replica

import (
	"io"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/replica/frame"
)

// Image is one group in a backup: a frame with the checkpoint, frames of rows, and a frame with none.
type Image struct {
	Checkpoint
	rest io.Reader
}

// ReadImage reads a backup's next checkpoint. Its Rows must be read before the one after.
func ReadImage(r io.Reader) (*Image, error) {
	image := &Image{rest: r}
	return image, read(r, &image.Checkpoint)
}

// Rows visits the image's rows. It can be called once.
func (im *Image) Rows(visit func(key, value []byte) error) error {
	for {
		var rows chunk
		if err := read(im.rest, &rows); err != nil || len(rows) == 0 {
			return err
		}
		for _, r := range rows {
			if err := visit(r.key, r.value); err != nil {
				return err
			}
		}
	}
}

type row struct{ key, value []byte }

type chunk []row

func (k *chunk) Code(c *codec.Codec) {
	codec.Slice(c, k, func(c *codec.Codec, r *row) {
		codec.Bytes(c, &r.key)
		codec.Bytes(c, &r.value)
	})
}

func read(r io.Reader, v codec.Coder) error {
	return frame.ReadBytes(r, func(value []byte) error { return codec.Decode(value, v) })
}
