package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// Synchronised reports whether a time service keeps the machine's clock, and how far off it may then be. It only reads the kernel's state.
func Synchronised() (bound time.Duration, ok bool) {
	var kernel unix.Timex
	state, err := unix.Adjtimex(&kernel)
	return time.Duration(kernel.Maxerror) * time.Microsecond, err == nil && state != unix.TIME_ERROR
}
