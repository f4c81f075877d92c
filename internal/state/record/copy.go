package record

import (
	"encoding/binary"
	"io"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Copy writes the selected transformers' blocks as they are stored, which leaves all decoding to the reader.
// It writes FirstEvent, each block after its length, and a zero. The numbers are varints.
func (s *Selection) Copy(scan Scanner, w io.Writer) error {
	frame := binary.AppendUvarint(nil, uint64(s.FirstEvent))
	err := s.rows(scan, func(_, block []byte) error {
		frame = append(binary.AppendUvarint(frame, uint64(len(block))), block...)
		_, err := w.Write(frame)
		frame = frame[:0]
		return err
	})
	if err == nil {
		_, err = w.Write(append(frame, 0))
	}
	return err
}

// ReadCopy yields the entries of the copy at the start of data, and returns what follows it. It knows of no Corrections.
func ReadCopy(data []byte, yield func(schema.Entry) error) (rest []byte, err error) {
	first, n := binary.Uvarint(data)
	selection := Selection{FirstEvent: protocol.EventID(first)}
	for n > 0 {
		data = data[n:]
		var size uint64
		if size, n = binary.Uvarint(data); n <= 0 || size > uint64(len(data)-n) {
			break
		}
		if size == 0 {
			return data[n:], nil
		}
		var block Block
		if err := wire.Decode(data[n:n+int(size)], &block); err != nil {
			return nil, err
		}
		if err := selection.Expand(&block, yield); err != nil {
			return nil, err
		}
		n += int(size)
	}
	return nil, wire.ErrCorrupt
}
