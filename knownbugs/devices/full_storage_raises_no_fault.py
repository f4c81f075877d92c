#!/usr/bin/env python3
"""A thermostat's storage is nearly full: it has room for the memory as it is, but not with a plan in it. It is sent a plan every 10 s for five
minutes, and driven as examples/device does it: Receive, Step, report. It can adopt none, so its reports should carry a fault, which raises
`device_storage` and stops the dispatcher counting on it. None does. Control: there is no room for anything."""

from _go import *

run("""package main

import (
	"os/signal"
	"syscall"

	"northmere.example/rebound/device"
	p "northmere.example/rebound/protocol"
)

func main() {
	signal.Ignore(syscall.SIGXFSZ)
	h := boot(spec, device.FileStore("memory.json"), device.Memory{}, t0)
	offer(&h.Follower, 0, t0, nil)
	var file syscall.Stat_t
	var limit syscall.Rlimit
	must(syscall.Stat("memory.json", &file) == nil && syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit) == nil, "nothing was saved")
	room := uint64(file.Size) + 100
	if control {
		room = 0
	}
	syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: room, Max: limit.Max})
	faults := 0
	for i := range p.Millis(30) {
		timer := (i + 1) * 10 * p.Second
		h.Receive(timer, &p.Downlink{Plan: plan(1, 200)})
		h.Step(timer, cool)
		var r p.Report
		if h.FillReport(timer, &r); r.Fault != 0 {
			faults++
		}
	}
	syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)
	verdict(h.Held() == 0 && faults < 15, "it holds plan %d; %d of 30 reports carried a fault", h.Held(), faults)
}
""")
