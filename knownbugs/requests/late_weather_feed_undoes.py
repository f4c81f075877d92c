#!/usr/bin/env python3
"""A weather feed with a mild forecast reaches a server, and its body is slow. A later feed with the cold snap is confirmed. Then the first body arrives.
Expected: 409 or 503, or at any rate the later forecast stands. The control lets the first feed finish first."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(1)
start = START + 8 * 3600


def feed(temp):
    return [
        dict(
            zone="default",
            points=[dict(at=iso(START + h * 3600), outdoor_c=max(-8 - 3 * h, temp) if temp < -8 else min(-8 + 3 * h, temp)) for h in range(1, 40)],
        )
    ]


def load():
    time.sleep(2)
    return c.ok("POST", "/v1/previews", dict(start=iso(start), durations_min=[60]))["offers"][0]["load"][0]["baseline_kw"]


finish = begin(c, "POST", "/v1/feeds/weather?request_id=forecast-1&confirm=true", feed(2))
time.sleep(1)
if CONTROL:
    finish()
c.ok("POST", "/v1/feeds/weather?request_id=forecast-2&confirm=true", feed(-20))
cold = load()
if not CONTROL:
    say("the earlier feed: HTTP", finish()[0])
now = load()
say(f"forecast load at {hm(start)}: {cold:.0f} kW with the later feed, and now {now:.0f} kW")
sys.exit(now < 0.85 * cold)
