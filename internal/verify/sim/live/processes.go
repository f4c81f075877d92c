package live

import (
	"fmt"
	"syscall"

	"northmere.example/rebound/internal/verify/sim/world"
)

const (
	// A process is given devices for this share of its open files. The rest is for
	// handshakes, second connections, and the unevenness of devices choosing gateways at random.
	filesUsedPct = 88
	// One thread reads this many devices' plans in 0.2 s, and one address has ports for them.
	mostDevicesInProcess = 18_000
)

// processesFor returns how many simulator and gateway processes the open-file limit
// needs for a world.
func processesFor(w *world.World) (parts, gateways int, err error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return 0, 0, fmt.Errorf("reading the open-file limit: %w", err)
	}
	each := min(int(min(files.Cur, 1<<20))*filesUsedPct/100, mostDevicesInProcess)
	devices, total := make([]int, len(w.Transformers)), 0
	for t := range devices {
		devices[t] = len(w.Fleet([]int{t}).Devices)
		total += devices[t]
	}
	needed := 1 + (total-1)/each
	// Parts have equal shares of the homes, and some homes have two devices.
	for parts = needed; parts < len(devices) && fullestPart(w, devices, parts) > each; {
		parts++
	}
	return parts, gatewaysFor(&w.Run, needed), nil
}

func fullestPart(w *world.World, devices []int, parts int) (most int) {
	for i := range parts {
		count := 0
		for _, t := range w.Part(i, parts) {
			count += devices[t]
		}
		most = max(most, count)
	}
	return most
}
