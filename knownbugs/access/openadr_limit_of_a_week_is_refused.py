#!/usr/bin/env python3
"""Capacity limits are posted for P1W, P1M and P1Y. Expected: 201, since a limit may last a year. With --control the same lengths are given in days."""

from _access import *

c = Cluster(servers=1, shards=1)
enrol(c, 4, 5)
c.go()
pid = program(c)
got: dict[str, tuple[int, str]] = {}
for length in ("P7D", "P31D", "P365D") if CONTROL else ("P1W", "P1M", "P1Y"):
    body = limit_event(pid, c.soon(60), 1, 100, targets=["f0"])
    body["intervalPeriod"]["duration"] = length
    code, answer = c.api("POST", ADR + "/events", body)
    got[length] = code, answer.get("detail", "")
verdict(any(code != 201 for code, _ in got.values()), got)
