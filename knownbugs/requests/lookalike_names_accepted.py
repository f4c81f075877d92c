#!/usr/bin/env python3
"""Operators are added whose names differ from present ones only in case (Cyrillic, Greek), by a dotless i with a dot, or by a character that is drawn as nothing.
Expected: each is refused. The control tries Latin names in another case, and a zero-width space."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
for name in ("\u0412\u0435\u0440\u0430", "\u039d\u03af\u03ba\u03bf\u03c2", "Vera"):
    add(c, name, "operator")
names = (
    ["vera", "ADMIN", "admin\u200b"]
    if CONTROL
    else ["\u0432\u0435\u0440\u0430", "\u03bd\u03af\u03ba\u03bf\u03c2", "adm\u0131\u0307n", "admin\U0001d159", "system\U00016fe4", "d\u0131\u0307spatcher"]
)
taken = [ascii(n) for n in names if c.api("POST", "/v1/operators", dict(name=n, role="operator"))[0] == 200]
say(f"accepted {len(taken)} of {len(names)}:", *taken)
sys.exit(bool(taken))
