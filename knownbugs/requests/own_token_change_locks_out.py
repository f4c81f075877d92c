#!/usr/bin/env python3
"""The only admin changes their own token with 'operator add admin --role admin --out new.json'. The answer is lost once, and the command retries.
Expected: the retry has the first answer, so the old profile or the new one works. The control loses nothing."""

from rig import *
from _requests import *

c = Cluster(speed=1)
lose = [] if CONTROL else ["lose"]
proxy = Proxy(c, rule=lambda method, path: lose.pop() if method == "POST" and lose else "pass")
say(c.cli("operator", "add", "admin", "--role", "admin", "--out", c.tmp + "/new.json", "--server", proxy.url + "," + url(c, "b")))
tokens = [c.token] + ([json.load(open(c.tmp + "/new.json"))["token"]] if os.path.exists(c.tmp + "/new.json") else [])
codes = [c.api("GET", "/v1/operators", token=t)[0] for t in tokens]
say("the old token, and any new one, get", codes)
sys.exit(200 not in codes)
