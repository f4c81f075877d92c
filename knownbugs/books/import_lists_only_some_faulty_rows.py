#!/usr/bin/env python3
"""A refused import lists its first 100 faulty rows. Line 2 names an unknown transformer, and line 3 has `maybe` as its medical flag.
Expected: both lines are listed. With --control both name an unknown transformer."""

from _books import *

c = office()
code, body = c.upload("fleet", homes="home_id,transformer_id,medical\nh20,t9,no\n" + ("h21,t9,no" if CONTROL else "h21,t0,maybe"))
need(code == 400, "the file is refused")
lines = sorted(r["line"] for r in body["rows"])
verdict(lines != [2, 3], f'"{body["message"]}", with the lines {lines}')
