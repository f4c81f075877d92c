package shard

import (
	"northmere.example/rebound/internal/base/patch"
	"northmere.example/rebound/internal/base/wire"
)

// leastPacked is the size of entry below which packing saves less than its own heading takes.
const leastPacked = 256

// Pack returns what to log for a command, given its encoding. The kinds that fill the log are compressed, unless ChangesEnrolment must read them.
func (c *Command) Pack(encoded []byte) []byte {
	switch c.Change.(type) {
	case *Book, *Reports, *File, *FileWear:
		if len(encoded) >= leastPacked {
			return wire.Append(nil, &Command{Level: c.Level, Packed: patch.Pack(encoded)})
		}
	}
	return encoded
}

// Unpack replaces a command that was read from the log by the one that it stands for, if it is packed.
func (c *Command) Unpack() error {
	if c.Packed == nil {
		return nil
	}
	encoded, err := patch.Unpack(c.Packed)
	if *c = (Command{}); err != nil {
		return err
	}
	return wire.Decode(encoded, c)
}
