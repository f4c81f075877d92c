package grid

import (
	"sort"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
)

// MeterReading is a transformer's mean load over the interval that ended at End.
type MeterReading struct {
	Transformer string
	End         protocol.Instant
	Interval    protocol.Millis
	Load        protocol.Watts
}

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

// At returns the temperature in minute m, interpolated, and held level beyond
// the first and last points. It reports false if there are no points.
func (w Weather) At(m protocol.Minute) (protocol.CentiC, bool) {
	if len(w.Points) == 0 {
		return 0, false
	}
	i := sort.Search(len(w.Points), func(i int) bool { return w.Points[i].At > m })
	if i == 0 || i == len(w.Points) {
		return w.Points[max(i-1, 0)].Outdoor, true
	}
	a, b := w.Points[i-1], w.Points[i]
	return a.Outdoor + protocol.CentiC(int64(b.Outdoor-a.Outdoor)*int64(m-a.At)/int64(b.At-a.At)), true
}

// Missing marks an interval of a history that has no reading.
const Missing = -1 << 31

// History is the past of one transformer and its devices, in equal intervals
// from Start. Any series may be empty, and any value Missing.
type History struct {
	Transformer string
	Start       protocol.Minute
	Interval    protocol.Minute
	Load        []protocol.Watts // the meter's mean
	Devices     []DeviceHistory
}

// DeviceHistory is one device's means over the intervals of a History.
type DeviceHistory struct {
	Device string
	Power  []protocol.Watts
	Indoor []protocol.CentiC
}

// Code implements wire.Coder.
func (r *MeterReading) Code(c *wire.Codec) {
	wire.String(c, &r.Transformer)
	wire.Int(c, &r.End)
	wire.Int(c, &r.Interval)
	wire.Int(c, &r.Load)
}

// Code implements wire.Coder.
func (w *Weather) Code(c *wire.Codec) {
	wire.String(c, &w.Zone)
	wire.Slice(c, &w.Points, func(c *wire.Codec, t *Temperature) {
		wire.Int(c, &t.At)
		wire.Int(c, &t.Outdoor)
	})
}

// Code implements wire.Coder.
func (h *History) Code(c *wire.Codec) {
	wire.String(c, &h.Transformer)
	wire.Int(c, &h.Start)
	wire.Int(c, &h.Interval)
	wire.Slice(c, &h.Load, wire.Int)
	wire.Slice(c, &h.Devices, func(c *wire.Codec, d *DeviceHistory) {
		wire.String(c, &d.Device)
		wire.Slice(c, &d.Power, wire.Int)
		wire.Slice(c, &d.Indoor, wire.Int)
	})
}
