#!/usr/bin/env python3
"""A thermostat on device.FileStore has acknowledged plan 17. At one boot its file cannot be read for a moment, and it boots with what Load gave,
as vendors.md says to. The file is sound, so at the next boot it should hold plan 17 again, and it should never follow a late copy of plan 16.
Two passing errors are tried: no free file descriptor, and a folder that is not there yet. Control: the read works."""

from _go import *

run("""package main

import (
	"fmt"
	"os"
	"syscall"

	"northmere.example/rebound/device"
	p "northmere.example/rebound/protocol"
)

func noDescriptors(string) (mend func()) {
	var limit syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 0, Max: limit.Max})
	return func() { syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit) }
}

func notMounted(dir string) (mend func()) {
	os.Rename(dir, dir+".away")
	return func() { os.Rename(dir+".away", dir) }
}

func main() {
	faults := 0
	for i, fail := range []func(string) func(){noDescriptors, notMounted} {
		dir := fmt.Sprint("flash", i)
		os.Mkdir(dir, 0o700)
		store := device.FileStore(dir + "/memory.json")
		h := boot(spec, store, device.Memory{}, t0)
		offer(&h.Follower, 0, t0, plan(17, 200))
		must(h.Held() == 17, "plan 17 was not adopted")

		mend := func() {}
		if !control {
			mend = fail(dir)
		}
		memory, err := store.Load()
		mend()
		h = boot(spec, store, memory, t0+60_000)
		offer(&h.Follower, 0, t0+60_000, plan(16, 140))
		h.Step(p.Second, cool)
		older := h.Plan() != nil && h.Plan().Version == 16

		later, _ := store.Load()
		fmt.Printf("error %v: follows plan 16: %v; at the next boot it holds %d, and is marked lost: %v\\n", err, older, later.Held, later.Lost)
		if older || later.Held != 17 || later.Lost {
			faults++
		}
	}
	verdict(faults > 0, "%d of 2 passing errors destroyed a sound memory", faults)
}
""")
