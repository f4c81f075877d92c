#!/usr/bin/env python3
"""A thermostat is overridden, and adopts a newer plan that holds it from before the override ends. Its house calls for heat 30 s before that end.
A compressor starts only if its minimum run fits, so it should wait, or run five minutes. Control: it calls 20 minutes before."""

from _go import *

run("""package main

import (
	"northmere.example/rebound/device"
	p "northmere.example/rebound/protocol"
)

func main() {
	h := boot(spec, &device.RAMStore{}, device.Memory{}, t0)
	offer(&h.Follower, 0, t0, plan(1, 200))
	must(h.Override(p.Second, 0), "there was nothing to override")
	newer := plan(2, 200)
	newer.CutEnd, newer.Restart, newer.Caps = m0+400, m0+400, p.Schedule{{From: m0 + 10, Watts: 0}, {From: m0 + 400, Watts: p.Free}}
	h.Receive(2*p.Second, &p.Downlink{Plan: newer})
	must(h.Held() == 2, "the newer plan was not adopted")
	calls, run := 300*p.OneMinute-30*p.Second, p.Millis(0)
	if control {
		calls = 280 * p.OneMinute
	}
	for timer := 3 * p.Second; timer < 330*p.OneMinute; timer += p.Second {
		room := device.Room{Indoor: 2100, Setpoint: 2100}
		if timer >= calls {
			room.Indoor = 2040
		}
		if h.Step(timer, room).Main {
			run += p.Second
		}
	}
	verdict(run > 0 && run < spec.MinRun, "it ran for %v, against a minimum of %v", run.Duration(), spec.MinRun.Duration())
}
""")
