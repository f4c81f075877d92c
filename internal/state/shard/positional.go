package shard

import "northmere.example/rebound/internal/base/wire"

// Format is the first byte of a stamp, read as the host still reads it.
const Format = 4

// Code lets a positional layout hold it.
func (m *Command) Code(c *wire.Codec) { wire.Embed(c, m) }
