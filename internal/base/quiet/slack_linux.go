package quiet

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const timerSlack = 2 * time.Millisecond

// Slacken lets this process's timers fire up to 2 ms late, which slows the monitor's polling to
// the same pace. The monitor takes that setting only when it starts, so Slacken runs the program again in
// this process, and must be the first thing that it does. If the system refuses, the program carries on as it was.
func Slacken() {
	runtime.LockOSThread() // the setting belongs to a thread
	defer runtime.UnlockOSThread()
	program, err := os.Executable()
	if err != nil || slack() >= timerSlack {
		return
	}
	// A real-time thread accepts the setting but ignores it, and would start again for ever.
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil && slack() == timerSlack {
		_ = syscall.Exec(program, os.Args, os.Environ())
	}
}

func slack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // negative or zero on failure
	return time.Duration(nanoseconds)
}
