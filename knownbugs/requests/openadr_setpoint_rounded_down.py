#!/usr/bin/env python3
"""A fleet of 6,000 homes, 100 of them connected, is asked over OpenADR for a reduction of 20.9 kW. The ask is turned into whole watts a home.
Expected: 201 with at least 99% admitted, or 409. The control asks for 18 kW, which is 3 W a home exactly."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c, feeders=1, per_feeder=5)
kw = 18 if CONTROL else 20.9
T = ["transformer_id,feeder,kva"] + [f"u{i},f0,60" for i in range(295)]
H = ["home_id,transformer_id,medical"] + [f"g{i},u{i // 20},no" for i in range(5900)]
a = c.upload("fleet?confirm=true", transformers="\n".join(T), homes="\n".join(H))
assert a[0] == 200, a
c.wait(2)
body = event(program(c), c.soon(30), 60, payloadDescriptors=[dict(objectType="EVENT_PAYLOAD_DESCRIPTOR", payloadType="DISPATCH_SETPOINT_RELATIVE", units="KW")])
body["intervals"][0]["payloads"] = [dict(type="DISPATCH_SETPOINT_RELATIVE", values=[kw])]
code, e = c.api("POST", ADR + "/events", body)
if code != 201:
    say(code, e)
    sys.exit(0 if code == 409 else 2)
e = actual(c, e["id"])
say(f"asked {kw} kW: HTTP 201, {e['decision']}, {e['admitted_kw']} kW admitted ({e['admitted_kw'] / kw:.0%})")
sys.exit(e["admitted_kw"] < 0.99 * kw)
