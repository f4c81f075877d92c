"""An admin signs in for 12 hours while the time is 13 hours back. Putting the time right ends that session (access.md).

With --control they sign in before the time is set back.
"""

import time

from _access import CONTROL, Provider, verdict
from _replicas import DayOld
from rig import iso

c = DayOld(servers=1, shards=1, speed=1)
p = Provider(c)
p.install("--session-hours", "12")


def sign_in(name: str) -> str:
    return p.sign_in(sub=name, email=f"{name}@example.com", groups=["admins"])[1]["token"]


def set_back(hours: int) -> None:
    code, text = c.cli("cluster", "set-time", "--to", iso(int(c.now() - 3600 * hours)), "--yes")
    assert code == 0, text
    time.sleep(15)


before = sign_in("ann")
set_back(13)
token = before if CONTROL else sign_in("bob")
assert c.api("GET", "/v1/events", token=token)[0] == 200
set_back(0)
status = c.api("GET", "/v1/events", token=token)[0]
assert status in (200, 401), status
verdict(status == 401, f"under a minute after the sign-in, a request gets {status}")
