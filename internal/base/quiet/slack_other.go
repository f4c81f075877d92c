//go:build !linux

package quiet

// Slacken does nothing, as only Linux has the setting.
func Slacken() {}
