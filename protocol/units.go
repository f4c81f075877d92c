// Package protocol defines what a dispatcher and a device say to each other:
// the units, the plan, the report, and their encoding. docs/protocol.md is the
// reference for implementers in other languages.
package protocol

import (
	"math"
	"time"
)

// Watts is electric power. Drawing from the grid is positive.
type Watts int32

// WattsOf returns kw to the nearest watt.
func WattsOf(kw float64) Watts { return Watts(math.Round(kw * 1000)) }

// KW returns w in kilowatts, for display.
func (w Watts) KW() float64 { return float64(w) / 1000 }

// WattHours is electric energy.
type WattHours int64

// CentiC is a temperature, or a difference of two, in hundredths of a degree Celsius.
type CentiC int32

// C returns t in degrees Celsius.
func (t CentiC) C() float64 { return float64(t) / 100 }

// Millis is a duration in milliseconds, or a reading of a timer that counts them.
type Millis int64

// Common durations.
const (
	Second    Millis = 1000
	OneMinute Millis = 60 * Second
	Hour      Millis = 60 * OneMinute
)

// Duration converts d to the standard library's type.
func (d Millis) Duration() time.Duration { return time.Duration(d) * time.Millisecond }

// Seconds returns d in seconds.
func (d Millis) Seconds() float64 { return float64(d) / 1000 }

// Instant is a moment, in milliseconds since 1970 UTC. Zero means unknown.
type Instant int64

// InstantOf converts from the standard library's type.
func InstantOf(t time.Time) Instant { return Instant(t.UnixMilli()) }

// Time converts t to the standard library's type, in UTC.
func (t Instant) Time() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Add returns the moment d after t.
func (t Instant) Add(d Millis) Instant { return t + Instant(d) }

// Sub returns the time from u to t.
func (t Instant) Sub(u Instant) Millis { return Millis(t - u) }

// Minute returns the one-minute window that contains t.
func (t Instant) Minute() Minute { return Minute(t / Instant(OneMinute)) }

// Minute names a one-minute window, counted from 1970 UTC. A difference of two is a length in minutes.
type Minute int32

// Start returns the moment at which m begins.
func (m Minute) Start() Instant { return Instant(m) * Instant(OneMinute) }

// Version orders one device's plans. Zero means no plan. The high 32 bits are
// the generation, which a restore from backup raises; the low 32 count plans.
type Version uint64

// FirstVersion returns the lowest version in a generation.
func FirstVersion(generation uint32) Version { return Version(generation)<<32 | 1 }

// Generation returns the generation that issued v.
func (v Version) Generation() uint32 { return uint32(v >> 32) }

// EventID is the number that the cluster gave an event, from 1.
type EventID uint32

// ClockTolerance is how far a server's clock may be from its peers' while it still tells devices the time.
const ClockTolerance = 2 * Second
