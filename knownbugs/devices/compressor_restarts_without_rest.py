#!/usr/bin/env python3
"""A compressor always gets its five minutes of rest. Two cases: the power blinks while it runs, and the thermostat finds its file damaged;
and the unit goes to strips only (a lockout, or emergency heat) for 20 s. Each time the compressor stops, and should stay off five minutes.
Control: the file is sound, and the strips run alone for six minutes."""

from _go import *

run("""package main

import (
	"os"

	"northmere.example/rebound/device"
	p "northmere.example/rebound/protocol"
)

func firstRun(h *device.Heater, from p.Millis) p.Millis {
	for timer := from; timer < from+p.Hour; timer += p.Second {
		if h.Step(timer, cool).Main {
			return timer
		}
	}
	must(false, "it never heats")
	return 0
}

func main() {
	store := device.FileStore("memory.json")
	firstRun(boot(spec, store, device.Memory{}, t0), 0)
	if !control {
		os.WriteFile(string(store), make([]byte, 400), 0o600)
	}
	memory, _ := store.Load()
	afterDamage := firstRun(boot(spec, store, memory, t0+p.Instant(p.Hour)), 0)

	withStrips, lockout := spec, 20*p.Second
	if withStrips.Strips = 5000; control {
		lockout = 6 * p.OneMinute
	}
	h := boot(withStrips, &device.RAMStore{}, device.Memory{}, t0)
	stop := firstRun(h, 0) + 10*p.OneMinute
	h.Thermostat.Unit.StripsOnly = true
	for timer := stop; timer < stop+lockout; timer += p.Second {
		must(!h.Step(timer, cool).Main, "the compressor ran while locked out")
	}
	h.Thermostat.Unit.StripsOnly = false
	afterLockout := firstRun(h, stop+lockout) - stop
	verdict(min(afterDamage, afterLockout) < spec.MinRest, "it rested %v after the reboot and %v around the lockout, against a minimum of %v",
		afterDamage.Duration(), afterLockout.Duration(), spec.MinRest.Duration())
}
""")
