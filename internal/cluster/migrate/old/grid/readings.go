package grid

import (
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/protocol"
)

// Temperature is the outdoor temperature at one moment.
type Temperature struct {
	At      protocol.Minute
	Outdoor protocol.CentiC
}

// Weather is one zone's outdoor temperature, in time order: observed for the past, forecast for the future.
type Weather struct {
	Zone   string
	Points []Temperature
}

// Code implements codec.Coder.
func (w *Weather) Code(c *codec.Codec) {
	codec.String(c, &w.Zone)
	codec.Slice(c, &w.Points, func(c *codec.Codec, t *Temperature) {
		codec.Int(c, &t.At)
		codec.Int(c, &t.Outdoor)
	})
}
