package hub

import (
	"fmt"
	"os"
	"strings"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/protocol"
)

// Machine is the computer that a hub runs on.
type Machine struct {
	// Boot names its present run, which began at Started. It is empty where that cannot be told.
	Boot    string
	Started time.Time
	Clock   clock.Clock
	// Synchronised reports whether a time service keeps Clock, and how far off it may then be.
	Synchronised func() (time.Duration, bool)
}

// ThisMachine asks the kernel.
func ThisMachine() Machine {
	m := Machine{Started: time.Now(), Synchronised: clock.Synchronised}
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	uptime, _ := os.ReadFile("/proc/uptime")
	var seconds float64
	if _, err := fmt.Sscan(string(uptime), &seconds); err == nil {
		m.Boot, m.Started = strings.TrimSpace(string(boot)), m.Started.Add(-time.Duration(seconds*float64(time.Second)))
	}
	return m
}

// steady returns a time that runs with the timer, whatever is done to the computer's clock.
func (m *Machine) steady() time.Time { return m.Started.Round(0).Add(m.timer().Duration()) }

func (m *Machine) timer() protocol.Millis { return m.Clock.Scaled(time.Since(m.Started)) }
