#!/usr/bin/env python3
"""After a backup, an import gives h0 a new account, and then an event runs. The backup is restored, and the import is repeated, as the runbook says.
Expected: the new account is paid for the event, or the import warns that its date has moved. With --control the backup is taken after the import."""

from _upkeep import *

c = Cluster(servers=1, shards=1, speed=120)
f = Devices(c, feeders=1, per_feeder=1, homes=15)
programme(c)


def tenant(account: str) -> tuple[int, dict]:
    return c.upload("fleet", homes=f"home_id,account_number\nh0,{account}\n")


def earned(account: str) -> float:
    return sum(e["settled_kwh"] for e in json.loads(must(c.cli("account", account, "--json"))).get("events") or [])


need(tenant("OLD")[0] == 200, "an account")
start: int = c.soon(25)
admitted(c, start, 40, 1)
c.wait(8)
file: str = backup(c)
need(tenant("NEW")[0] == 200 and c.now() < start, "the move comes before the cut")
if CONTROL:
    file = backup(c)
c.until(start + 50 * 60)
told: str = restore(c, file)
c.wait(5)
code, answer = tenant("NEW")
say(code, answer)
c.wait(10)
if code == 428 or "account_from" in told + str(answer):
    verdict(False, "the operator is told of the date")
skip(c, start + 27 * 3600, f)
need(eventually(lambda: earned("OLD") + earned("NEW") > 0, 60, 1), "the event is final")
verdict(earned("OLD") > 0, f"the former account earns {earned('OLD')} kWh, and the one that lived there {earned('NEW')}")
