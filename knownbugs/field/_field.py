"""Shared by the scripts beside it."""

import rig
from rig import *

CONTROL = "--control" in sys.argv


def verdict(faulty, text):
    say(("FAULT: " if faulty else "ok: ") + text)
    sys.exit(1 if faulty else 0)


def street(c, homes=20, kva=75):
    """Enrols transformer t0, with homes h0... that each have a 3 kW heat pump d0..., none of them connected."""
    answer = c.upload(
        "fleet",
        transformers=f"transformer_id,feeder,kva\nt0,f0,{kva}",
        homes="home_id,transformer_id,medical\n" + "".join(f"h{i},t0,no\n" for i in range(homes)),
        devices="device_id,home_id,kind,rated_kw\n" + "".join(f"d{i},h{i},heat_pump,3\n" for i in range(homes)),
    )
    assert answer[0] == 200, answer


def steady_weather(c, days):
    c.ok("POST", "/v1/feeds/weather", [{"zone": "default", "points": [{"at": iso(rig.START + h * 3600), "outdoor_c": -8} for h in range(-24 * days, 72)]}])


def set_zone(c, zone):
    c.ok("PUT", "/v1/settings", {**c.ok("GET", "/v1/settings"), "time_zone": zone})
