"""One batch of weather has a sound zone, and another zone in Fahrenheit that passes 60. Expected: the sound zone is taken, and the
answer names the other (I13, I16; "A bad row never holds up the others"). --control: the other zone's Fahrenheit stays under 60."""

from _adm import *

c = Cluster(speed=30)
f = Fleet(c, feeders=1, per_feeder=1, history=False)
c.wait(1)
zone = lambda name, t: {"zone": name, "points": [{"at": iso(START + h * 3600), "outdoor_c": t} for h in range(24)]}
c.ok("POST", "/v1/feeds/weather", [zone("coast", 14 if CONTROL else 17)])
code, a = c.api("POST", "/v1/feeds/weather", [zone("default", -9), zone("coast", 57 if CONTROL else 63)])
verdict(code not in (200, 204), f"{code} {str(a)[:300]}")
