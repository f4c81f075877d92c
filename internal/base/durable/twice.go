package durable

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
)

// WriteTwice is WriteFile for a value that must outlast damage. The file has it twice, each as a checksum, a space and JSON on one line.
func WriteTwice(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return WriteFile(path, bytes.Repeat(append(seal(text), '\n'), 2))
}

// SoundCopy returns the JSON of a copy whose checksum holds, or else the whole file, which is JSON only if WriteTwice did not write it.
func SoundCopy(file []byte) []byte {
	first, _, _ := bytes.Cut(file, []byte("\n"))
	for _, line := range [][]byte{first, file[len(file)/2:]} {
		line = bytes.TrimSuffix(line, []byte("\n"))
		if _, text, _ := bytes.Cut(line, []byte(" ")); len(text) > 0 && bytes.Equal(line, seal(text)) {
			return text
		}
	}
	return file
}

func seal(text []byte) []byte { return fmt.Appendf(nil, "%08x %s", crc32.ChecksumIEEE(text), text) }
