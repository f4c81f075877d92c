// Package intake stands between the outside and the models. It takes a reading
// as evidence, and checks it against what else is known before anything is learned from it.
//
// Every meter, weather forecast and device is a Source, which is trusted, suspect or set aside.
// The checks of each kind of source give it Findings, and it returns by itself when they stop.
// Doubt errs the safe way, so it never raises headroom, and it stays with the source that caused it.
//
// The package is pure: it has no clock, I/O or goroutine. The models hold each
// Source in what they save, so it survives a change of owner.
package intake
