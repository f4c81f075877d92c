#!/usr/bin/env python3
"""An opt-out is imported with the letters that the cluster's own zone uses, which another zone uses too: CST in Havana and Shanghai.
The letters are read as Chicago's, although the cluster's zone and the option time_zone both say otherwise.
Expected: the opt-out begins at 17:00 in that zone, or the file is refused. With --control the times have no letters."""

from _field import *

c = Cluster(servers=1)
street(c)
letters, wrong = "" if CONTROL else " CST", 0
for home, zone, meant in (("h0", "America/Havana", "2027-01-19T22:00:00Z"), ("h1", "Asia/Shanghai", "2027-01-19T09:00:00Z")):
    set_zone(c, zone)
    code, answer = c.upload(
        "fleet?time_zone=" + zone, homes=f"home_id,opt_out_from,opt_out_until\n{home},2027-01-19 17:00{letters},2027-01-19 21:00{letters}\n"
    )
    if code in (400, 428) and not CONTROL:
        say(zone, "refused:", answer)
        continue
    assert code == 200, answer
    late = (uniso(c.ok("GET", "/v1/homes/" + home)["opt_out_from"]) - uniso(meant)) / 3600
    say(f"{zone}: the opt-out begins {late:g} hours late")
    wrong += late != 0
verdict(wrong, f"{wrong} of 2 opt-outs were stored for other hours")
