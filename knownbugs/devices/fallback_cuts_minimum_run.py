#!/usr/bin/env python3
"""A thermostat with a plan and no clock follows the fallback: 25 minutes on in each hour. Its house calls for heat 30 s before a turn ends.
A compressor starts only if its minimum run of five minutes fits, so it should wait or run that long. Control: it calls early in the turn."""

from _go import *

run("""package main

import (
	"northmere.example/rebound/device"
	p "northmere.example/rebound/protocol"
)

func main() {
	store := &device.RAMStore{}
	offer(&boot(spec, store, device.Memory{}, t0).Follower, 0, t0, plan(1, 200))
	h := boot(spec, store, store.Memory, 0)
	calls, shortest, run := 27*p.OneMinute+30*p.Second, p.Hour, p.Millis(0)
	if control {
		calls = 10 * p.OneMinute
	}
	for timer := p.Second; timer < 2*p.Hour; timer += p.Second {
		room := device.Room{Indoor: 2160, Setpoint: 2100}
		if timer >= calls {
			room.Setpoint = 2250 // the resident turns it up
		}
		if h.Step(timer, room).Main {
			run += p.Second
		} else if run > 0 {
			shortest, run = min(shortest, run), 0
		}
	}
	must(h.Mode() == p.ModeFallback && shortest < p.Hour, "it never ran in the fallback")
	verdict(shortest < spec.MinRun, "its shortest run was %v, against a minimum of %v", shortest.Duration(), spec.MinRun.Duration())
}
""")
