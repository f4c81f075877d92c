package clock

import (
	"hash/fnv"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Uptime returns a number that names the machine's present boot, and how long ago that was. The number is zero if it is not known.
func Uptime() (boot uint64, since time.Duration) {
	var up unix.Timespec
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) != nil {
		return 0, 0
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a container may count from another moment
	name := fnv.New64()
	_, _ = name.Write(append(id, offsets...))
	return name.Sum64(), time.Duration(up.Nano())
}
