// Package short keeps `go test -short ./...` within five minutes on two cores.
package short

import "testing"

// Skip leaves a test out of that run. Call it first in any test that takes over half a second of a processor, waits for seconds, or needs a browser.
func Skip(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too slow for -short")
	}
}
