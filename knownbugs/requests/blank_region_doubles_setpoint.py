#!/usr/bin/env python3
"""Feeders f0 and f1 are in the region north. A later import adds one transformer to f1, with only the required columns (no region).
OpenADR then asks north for a setpoint of 20 kW. Expected: 20 kW are called. The fault: 40 kW are. Once f0 gets such a transformer too,
north is "not a region" for OpenADR, though the API takes it. The control gives the new transformers their region."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c, feeders=2, per_feeder=2)
c.wait(1)


def load(text):
    a = c.upload("fleet", transformers=text)
    assert a[0] == 200, a


def build(t, feeder):
    load(f"transformer_id,feeder,kva,region\n{t},{feeder},60,north" if CONTROL else f"transformer_id,feeder,kva\n{t},{feeder},60")


load("transformer_id,region\n" + "\n".join(f"t{i},north" for i in range(4)))
pid = program(c)
kind = "DISPATCH_SETPOINT_RELATIVE"
build("t8", "f1")
say("the fleet:", [(x["name"], x.get("region")) for x in c.ok("GET", "/v1/fleet")["feeders"]])
e = actual(
    c,
    create(
        c,
        dict(
            programID=pid,
            targets=["north"],
            payloadDescriptors=[dict(objectType="EVENT_PAYLOAD_DESCRIPTOR", payloadType=kind, units="KW")],
            intervalPeriod=dict(start=iso(c.soon(15)), duration="PT60M"),
            intervals=[dict(id=0, payloads=[dict(type=kind, values=[20])])],
        ),
    )["id"],
)
say(f"a setpoint of 20 kW: {e['asked_kw']} kW asked and {e['admitted_kw']} admitted, over {e['homes']} homes")
build("t9", "f0")
code, answer = c.api("POST", ADR + "/events", event(pid, c.soon(400), 30, targets=["north"]))
say("a later event for north:", code, answer.get("detail", ""), "; a call for north over the API:", c.call(c.soon(800), 30, 0.2, scope=["north"])["decision"])
sys.exit(e["admitted_kw"] > 21 or code != 201)
