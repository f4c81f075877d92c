#!/usr/bin/env python3
"""A plan gives its floor only as a distance below the setpoint. A thermostat holds a plan with the usual 2.5 C, loses its link, and its resident
turns it down to 13 C. No plan may withhold heat under 12 C, so with the house at 11 C it should heat. Control: it is turned down to 15 C, and
the house is at 12.4 C, which is under that floor."""

from _go import *

run("""package main

import (
	"northmere.example/rebound/device"
	p "northmere.example/rebound/protocol"
)

func main() {
	h := boot(spec, &device.RAMStore{}, device.Memory{}, t0)
	offer(&h.Follower, 0, t0, plan(1, 200))
	must(h.Held() == 1, "the plan was not adopted")
	room := device.Room{Indoor: 1100, Setpoint: 1300}
	if control {
		room = device.Room{Indoor: 1240, Setpoint: 1500}
	}
	var heated p.Millis
	for timer := 20 * p.OneMinute; timer < 80*p.OneMinute; timer += p.Second {
		if h.Step(timer, room).Main {
			heated += p.Second
		}
	}
	verdict(heated == 0, "set to %.1f C with the house at %.1f C, it heated for %d of 60 minutes", room.Setpoint.C(), room.Indoor.C(), heated/p.OneMinute)
}
""")
