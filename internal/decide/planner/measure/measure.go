// Package measure converts to and from the planner's own units. Inside the planner,
// power is in kW, energy in kWh, time in hours and temperature in degrees Celsius.
package measure

import (
	"math"

	"northmere.example/rebound/protocol"
)

// KW returns watts in kilowatts.
func KW(w protocol.Watts) float32 { return float32(w) / 1000 }

// KWh returns watt-hours in kilowatt-hours.
func KWh(e protocol.WattHours) float32 { return float32(e) / 1000 }

// Watts returns kilowatts in whole watts.
func Watts(kW float32) protocol.Watts { return protocol.Watts(kW*1000 + 0.5) }

// Hours returns minutes in hours.
func Hours(length protocol.Minute) float32 { return float32(length) / 60 }

// Degrees returns hundredths of a degree in degrees.
func Degrees(t protocol.CentiC) float32 { return float32(t) / 100 }

// Clamp returns the number nearest to x from low to high. Low wins if they cross.
func Clamp(x, low, high float32) float32 { return max(low, min(x, high)) }

// Sqrt returns the square root of x, or zero if x is negative.
func Sqrt(x float32) float32 { return float32(math.Sqrt(float64(max(x, 0)))) }
