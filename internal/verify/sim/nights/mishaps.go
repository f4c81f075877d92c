package nights

// mishaps are what goes wrong on a rough night.
var mishaps = []feature{
	{name: "lost_links", pct: 30, add: func(d *draft, r dice) {
		d.do(d.during(r), "cut_links, scope: %s, pct_of_devices: %d, for_min: %d, return_within_s: 30", d.anyScope(r), pick(r, "devices", 30, 100), pick(r, "length", 20, 90, 300))
	}},
	{name: "lost_acks", pct: 25, add: func(d *draft, r dice) {
		d.do(d.during(r), "lose_device_acks, scope: %s, pct_of_devices: 20, for_min: 30", d.anyScope(r))
	}},
	{name: "old_plans", pct: 10, add: func(d *draft, r dice) { d.do(d.during(r), "redeliver_old_plans, pct_of_devices: 30") }},
	{name: "reboots", pct: 25, add: func(d *draft, r dice) {
		d.do(d.during(r), "reboot_devices, scope: %s, pct_of_devices: 10, down_s: 60, clock: lost", d.anyScope(r))
	}},
	{name: "dead_hubs", pct: 50, needs: "hubs", add: func(d *draft, r dice) {
		d.do(d.during(r), "reboot_devices, pct_of_devices: 3, down_s: %d", pick(r, "length", 1800, 7200))
	}},
	{name: "no_servers", pct: 25, add: func(d *draft, r dice) {
		d.do(d.during(r), "kill_servers, which: all, restart_after_s: %d", pick(r, "length", 300, 1800))
	}},
	{name: "failover", pct: 25, add: func(d *draft, r dice) {
		at := d.during(r)
		if r.percent("at the call", 25) {
			at = d.called
		}
		d.do(at, "%s, which: {pick: busiest}, restart_after_s: 600", pick(r, "how", "kill_servers", "power_loss_servers"))
	}},
	{name: "partition", pct: 8, add: func(d *draft, r dice) {
		d.do(d.during(r), "partition_servers, which: {pick: busiest}, for_s: 120, one_way: %t", r.percent("one way", 30))
	}},
	{name: "shard_moves", pct: 8, add: func(d *draft, r dice) { d.do(d.during(r), "move_shards, every_s: 120, for_min: 10") }},
	{name: "stuck_meters", pct: 8, add: func(d *draft, r dice) {
		d.do(d.during(r), "freeze_meter_readings, pct_of_transformers: 20, for_min: %d", pick(r, "length", 60, 240))
	}},
	{name: "frozen_figures", pct: 8, add: func(d *draft, r dice) {
		d.do(d.during(r), "freeze_device_figures, pct_of_devices: 10, for_min: %d", pick(r, "length", 30, 120))
	}},
	{name: "override_wave", pct: 8, add: func(d *draft, r dice) {
		d.do(r.moment(d.main.start, d.main.end()), "override_wave, scope: %s, pct_of_homes: %d, within_min: 20", d.anyScope(r), pick(r, "homes", 5, 10))
	}},
	{name: "storm_reserve", pct: 15, needs: "inverter_battery", add: func(d *draft, r dice) {
		d.do(d.during(r), "battery_storm_reserve, pct_of_homes: 20, new_reserve_pct: 80")
	}},
	{name: "setpoints", pct: 8, unless: "hubs", add: func(d *draft, r dice) {
		d.do(d.during(r), "change_setpoints, pct_of_homes: 10, by_c: %d, for_min: 240", pick(r, "by", -2, 1, 2))
	}},
	// Load that is off cannot be cut, so this one may fail the guard on delivery whatever the dispatcher does.
	{name: "flicker", pct: 10, add: func(d *draft, r dice) {
		d.do(d.during(r), "grid_outage, scope: %s, for_min: 1, links_return_after_s: {uniform: [30, 180]}", d.anyScope(r))
	}},
	{name: "pickup", pct: 50, needs: "protection", add: outages},
	{name: "outage", pct: 10, unless: "pickup", add: outages},
}

// outages cuts the power once or twice, after the last cut.
func outages(d *draft, r dice) {
	at := r.moment(d.lastEnd+5, d.lastEnd+2*hour)
	for _, which := range []string{"first", "second"}[:r.whole("count", 1, 2)] {
		length := pick(r.of(which), "length", 2, 20, 45)
		d.do(at, "grid_outage, for_min: %d, links_return_after_s: {uniform: [60, 900]}", length)
		// Recovery from an outage is due in six hours, and the run's aftermath has three to spare.
		d.lastEnd, at = max(d.lastEnd, at+minute(length)-3*hour), at+130
	}
}
