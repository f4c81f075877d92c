#!/usr/bin/env python3
"""`fleet homes` imports back unchanged, and only summary rows are skipped. A home's id is `Total Care 12`. The list is exported, that home is marked medical in it, and it is imported.
Expected: the home is medical, or the file is refused. With --control the id is `Willow Care 12`."""

from _books import *

c = office()
home = "Willow Care 12" if CONTROL else "Total Care 12"
code, body = c.upload("fleet", homes=f"home_id,transformer_id,medical\n{home},t0,no")
if code != 200:
    verdict(False, "such an id is refused")
code, body = c.upload("fleet", homes=c.get("/v1/fleet/homes?format=csv").decode().replace(f"{home},t0,no", f"{home},t0,yes"))
say(code, body)
medical = c.listed("homes", "home_id")[home]["medical"]
verdict(code == 200 and not medical, f"the import gave {code}, and the home is medical: {medical}")
