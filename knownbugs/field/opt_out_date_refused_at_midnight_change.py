#!/usr/bin/env python3
"""Where the clocks change at midnight, an opt-out with a date alone is refused on that day, and with it the whole file and its medical flag.
Expected: a date alone is the start of that day, which is the first moment that has the date. With --control the dates are a week later."""

from _field import *

c = Cluster(servers=1)
street(c)
wrong = 0
for i, (zone, day, meant) in enumerate(
    (("America/Santiago", "2027-09-12", "2027-09-12T03:00:00Z"), ("America/Havana", "2027-11-14", "2027-11-14T05:00:00Z"))
    if CONTROL
    else (("America/Santiago", "2027-09-05", "2027-09-05T04:00:00Z"), ("America/Havana", "2027-11-07", "2027-11-07T04:00:00Z"))
):
    set_zone(c, zone)
    code, answer = c.upload("fleet", homes=f"home_id,medical,opt_out_from,opt_out_until\nh{i},,{day},2027-12-01\nh1{i},yes,,\n")
    assert code in (200, 400), answer
    begins, medical = c.ok("GET", f"/v1/homes/h{i}").get("opt_out_from"), c.ok("GET", f"/v1/homes/h1{i}").get("medical", False)
    say(zone, day, code, answer.get("rows", ""), "; begins", begins, "; the other home is medical:", medical)
    wrong += not (begins and uniso(begins) == uniso(meant) and medical)
verdict(wrong, f"{wrong} of 2 files were not imported")
