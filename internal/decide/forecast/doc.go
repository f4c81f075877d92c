// Package forecast learns what a shard's homes and transformers will draw, from
// what a utility can see: nameplates, history, weather, meters and reports.
//
// Five things are learned:
//
//   - Each house: how fast its heater warms it and how fast it loses heat (house.go).
//     That gives its normal draw, its debt and how fast a cut cools it.
//   - Each device's week: a resident's setpoints (schedule.go), or a battery's own use (battery.go).
//   - Each weather zone of a section: how wrong the weather forecast is, and how
//     much household activity warms the homes at each hour (zone.go).
//   - Each transformer: the load that is not enrolled, and its error (other.go).
//   - Each section: the load there would be with no event (shadow.go), and how
//     often residents override (overrides.go).
//
// A house learns its normal draw only while no plan has touched it for some
// hours, so an event never teaches the baseline that it is measured against.
// After a power cut or a change of setpoint, a twin stands in for that draw (twin.go, rejoin.go).
// A house with walls, or whose heater modulates, is measured against a mirror instead (mirror.go).
// Where lessons cannot show the weather, through coarse sensors or in a cut, an audit of the heat used does (audit.go).
//
// The package is pure: it has no clock, I/O or goroutine. A Models is not safe
// for concurrent use. Observe only stores a report; Tick does the learning.
package forecast
