package grid

import "northmere.example/rebound/internal/base/wire"

// Code lets a positional layout hold it.
func (m *MeterReading) Code(c *wire.Codec) { wire.Embed(c, m) }
