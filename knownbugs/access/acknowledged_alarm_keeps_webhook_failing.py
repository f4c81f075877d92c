#!/usr/bin/env python3
"""The webhook's receiver refuses one alarm with 422, and would take any other. As the runbook says, the operator acknowledges that alarm.
Expected: it is offered no more, and webhook_failing ends. With --control three other alarms are taken first."""

from rig import *
from _requests import *

BAD: str = "over_without_event:t0"
offers: list[float] = []


def answer(alarms: list[dict[str, object]]) -> int:
    if BAD not in json.dumps(alarms):
        return 200
    offers.append(time.time())
    return 422


c = Cluster(servers=1, shards=1, speed=30)
overloaded(c, 4 if CONTROL else 1)
others = [a["id"] for a in c.ok("GET", "/v1/alarms") if a["code"] != "over_without_event"]


def acknowledge(*ids: str) -> None:
    code, text = c.cli("alarm", "ack", *ids)
    assert code == 0, text


if others:
    acknowledge(*others)
hook(c, Receiver(answer))
assert eventually(lambda: "webhook_failing" in c.alarms(), 30)
time.sleep(8)
acknowledge(BAD)
time.sleep(5)
offers.clear()
time.sleep(50)
failing = "webhook_failing" in c.alarms()
say(f"in the 25 minutes (50 s) after the acknowledgement it was posted {len(offers)} times; webhook_failing stands: {failing}")
sys.exit(int(failing or bool(offers)))
