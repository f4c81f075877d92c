package owner

import "northmere.example/rebound/internal/base/wire"

// Code lets a positional layout hold it.
func (m *Request) Code(c *wire.Codec) { wire.Embed(c, m) }

// Code lets a positional layout hold it.
func (m *Reply) Code(c *wire.Codec) { wire.Embed(c, m) }
