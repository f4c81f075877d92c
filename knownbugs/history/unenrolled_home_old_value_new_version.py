#!/usr/bin/env python3
"""A medical home is unenrolled. A confirmed import then takes its medical flag off and moves it. Much later an operator reads it and
enrols it again, with the version that was read. Expected: the home comes back as it was shown, or the edit gets 409.
With --control the home stays enrolled."""

from _ops import *

c = Cluster(speed=1)
small(c)
row = "home_id,transformer_id,medical\nh0,%s,%s"
assert c.upload("fleet", homes=row % ("t0", "yes"))[0] == 200
if not CONTROL:
    c.ok("DELETE", "/v1/homes/h0")
first = c.ok("GET", "/v1/homes/h0")
a = c.upload("fleet?confirm=true", homes=row % ("t1", "no"))
assert a[0] == 200, a
time.sleep(5)
shown = c.ok("GET", "/v1/homes/h0")
code = c.api("POST", f"/v1/homes/h0/enrol?expected_version={shown['version']}")[0]
after = c.ok("GET", "/v1/homes/h0")
view = lambda h: (h["transformer"], h.get("medical", False))
say(
    "before the import",
    view(first),
    "version",
    first["version"],
    "; 5 s after it",
    view(shown),
    "version",
    shown["version"],
    "; enrol gave",
    code,
    "and",
    view(after),
)
sys.exit(code < 300 and view(shown) != view(after))
