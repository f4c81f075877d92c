#!/usr/bin/env python3
"""A restore suspends an event (revision 1 becomes 2) and turns the alarm webhook off. Expected: a confirm that expects revision 1 gets
409, one that expects revision 2 is taken, and settings that expect their version from before the restore get 409.
With --control the same is tried after ordinary changes and no restore."""

from _ops import *

c = Cluster(speed=30)
f = Fleet(c, feeders=2, per_feeder=1)
c.wait(4)
hook = socket.create_server(("127.0.0.1", 0))
c.ok("PUT", "/v1/settings", dict(time_zone="UTC", alarm_webhook="http://127.0.0.1:%d/" % hook.getsockname()[1]))
old = c.ok("GET", "/v1/settings")
one, two = (c.call(c.soon(120), 60, 1, scope=[x])["id"] for x in ("f0", "f1"))
if CONTROL:
    change = dict(by_min=-5)
    c.ok("PUT", "/v1/settings", dict(time_zone="UTC"))
    for e in (one, two):
        c.ok("POST", f"/v1/events/{e}/changes", dict(change, request_id=rid()))
else:
    change = dict(confirm=True)
    assert c.cli("cluster", "backup", c.tmp + "/backup")[0] == 0
    restore(c)
    c.wait(4)
now = c.ok("GET", f"/v1/events/{one}")["event"]["revision"]
new = c.ok("GET", "/v1/settings")
stale = c.api("POST", f"/v1/events/{one}/changes?expected_version=1", dict(change, request_id=rid()))
right = c.api("POST", f"/v1/events/{two}/changes?expected_version={now}", dict(change, request_id=rid()))
edit = c.api("PUT", f"/v1/settings?expected_version={old['version']}", dict(time_zone="Europe/Oslo", alarm_webhook=old["alarm_webhook"]))
say(f"the events are at revision {now}; expecting 1 gave {stale[0]}; expecting {now} gave {brief(right) if right[0] != 200 else 200}")
say(
    f"webhook {'on' if new.get('alarm_webhook') else 'off'} at version {new['version']} (on at {old['version']}); an edit that expected the old version gave {edit[0]}"
)
sys.exit(stale[0] != 409 or right[0] != 200 or edit[0] != 409 and not new.get("alarm_webhook"))
