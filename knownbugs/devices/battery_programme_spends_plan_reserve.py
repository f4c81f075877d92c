#!/usr/bin/env python3
"""A battery with a programme of its own (Battery.Follow) holds a plan whose reserve, 4 kWh, is above its resident's 1 kWh. The programme covers the
home down to the resident's reserve. A battery keeps the higher of its two reserves while the plan applies, so it should stop at 4 kWh.
Control: the plan names a discharge in those minutes."""

from _go import *

run("""package main

import (
	"northmere.example/rebound/device"
	p "northmere.example/rebound/protocol"
)

func main() {
	b, err := device.NewBattery(device.BatterySpec{Rated: 3000}, device.Boot{Tick: p.Second, Store: &device.RAMStore{}, Clock: t0})
	must(err == nil, "the battery did not start")
	held := plan(1, 200)
	held.Reserve, held.Discharge = 4000, p.Schedule{{From: m0 + 10, Watts: 2000}, {From: m0 + 40, Watts: p.Free}}
	if control {
		held.Discharge[1].From = m0 + 130
	}
	offer(&b.Follower, 0, t0, held)
	must(b.Held() == 1, "the plan was not adopted")
	stored := 5000.0
	for timer := 11 * p.OneMinute; timer < 129*p.OneMinute; timer += p.Second {
		charge, wish := device.Charge{Stored: p.WattHours(stored), Reserve: 1000, HomeLoad: 2000}, p.Watts(0)
		if stored > 1000 {
			wish = -2000
		}
		stored += float64(b.Follow(timer, charge, wish)) / 3600
	}
	verdict(stored < 3990, "under a plan with a reserve of 4.0 kWh it ran down to %.1f kWh", stored/1000)
}
""")
