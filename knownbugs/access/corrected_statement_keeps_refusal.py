#!/usr/bin/env python3
"""A statement is refused because its shown_amount is out of date. It is sent again with the right amount, under the same request id.
Expected: "A corrected request may keep its id", so it is issued. With --control it has a new id."""

from _access import *

c = Cluster(servers=1, shards=1, speed=1)
enrol(c)
c.go()
c.ok("PUT", "/v1/programmes/winter", {"from": "2027-01-01T00:00:00Z", "until": "2027-04-01T00:00:00Z", "rate_per_kwh": "0.55", "currency": "USD"})
body = dict(programme="winter", until="2027-01-15T00:00:00Z")
amount = c.ok("POST", "/v1/statements?dry_run=true", body)["amount"]
assert c.api("POST", "/v1/statements?request_id=january", dict(body, shown_amount="12.00"))[0] == 409
code, answer = c.api("POST", "/v1/statements?request_id=" + ("again" if CONTROL else "january"), dict(body, shown_amount=amount))
verdict(code != 200, f"with the shown_amount {amount} it got {code} {answer.get('message', '')}")
