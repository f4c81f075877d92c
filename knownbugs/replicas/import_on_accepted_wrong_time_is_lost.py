#!/usr/bin/env python3
"""All servers restart on clocks that are five hours ahead. The homes are out of touch, so nothing vetoes that. Meanwhile the daily file of house meters
is imported for a transformer that has no meter, and is confirmed. It shows twice the load that was guessed. Then the clocks are mended.
Expected: the import is refused until the time is known, or its readings are kept. --control restarts on right clocks."""

from _replicas import *

c = DayOld(shards=1, speed=30)
f = Homes(c, feeders=1, per_feeder=1, homes=10, kva=75, history=False)
f.meter = lambda r: None
c.wait(4)


def peak():
    return sure(c, "GET", "/v1/transformers/t0/ledger")["transformer"]["peak_kw"]


guessed = peak()
need(guessed < 35, "a low guess")
for d in f.devs:
    d.offline = True
c.wait(1)
restart_all(c, 0 if CONTROL else 5)
time.sleep(8)
until = int(c.now()) // 3600 * 3600 - 3600
file = "home_id,interval_end,kwh\n" + "\n".join(f"{h},{iso(until - 3600 * i)},{random.uniform(4.5, 5.5):.2f}" for h in f.home for i in range(72))
code, answer = c.upload("house-meters", house_meters=file)
say(code, answer)
time.sleep(3)
set_clocks(c)
for d in f.devs:
    d.offline = False
need(within(60, lambda: right(c)), "the right time")
if code != 200:
    need(within(30, lambda: c.upload("house-meters", house_meters=file)[0] == 200, 2), "the import on the right time")
c.wait(6)
after = peak()
verdict(
    after < 42,
    f"the import got {code}; the meters show 50 kW; the forecast peak was {guessed:.1f} kW before it, and is {after:.1f} kW once the clocks are right",
)
