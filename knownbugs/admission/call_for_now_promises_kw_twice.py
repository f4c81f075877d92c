"""Event 1 has all that the homes can give, and has under three minutes left. Event 2 is called for the next whole minute.
Expected: in no minute are the two promised more than the heat pumps draw (C10). --control: event 2 starts as event 1 ends."""

from _adm import *

c = Cluster(speed=20)
f = Fleet(c)
c.wait(2)
start = c.soon(4)
end = start + 360
a = c.call(start, 6, 2)
c.until(end - 170)
code, b = c.api("POST", "/v1/events", dict(request_id=rid(), start=iso(end if CONTROL else end - 120), duration_min=30, ask_kw_per_home=2))
if code == 400:
    verdict(False, "refused: " + b["message"])
assert code == 200
both = [(round(admitted_at(a, t)), round(admitted_at(b, t))) for t in range(end - 120, end + 120, 60)]
say("by minute:", both)
verdict(max(map(sum, both)) > normal_kw(f), f"{max(map(sum, both))} kW promised for one minute; with everything off the homes give {normal_kw(f):.0f}")
