#!/usr/bin/env python3
"""One OpenADR client stores a program whose attribute is nested 9,997 deep, in 20 KB. Another client then lists the programs.
Expected: 400 for the first (JSON may be 32 deep), and a list that can be read. The control nests it 5 deep."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
enrol(c)
other = add(c, "derms", "operator")
program(c)
depth = 5 if CONTROL else 9997


def raw(method, token, body=None):
    h = http.client.HTTPSConnection("127.0.0.1", c.port["a"] + 2, context=c.tls)
    h.request(method, ADR + "/programs", body, {"Authorization": "Bearer " + token})
    r = h.getresponse()
    return r.status, r.read()


say("the deep program: HTTP", raw("POST", c.token, '{"programName":"deep","attributes":[{"type":"x","values":%s}]}' % ("[" * depth + "]" * depth))[0])
code, text = raw("GET", other)
level = deepest = 0
for ch in text:
    level += (ch in b"[{") - (ch in b"]}")
    deepest = max(deepest, level)
try:
    json.loads(text)
    readable = True
except RecursionError:
    readable = False
say(f"another client's list: HTTP {code}, {deepest} deep (Go reads 10,000), readable here: {readable}")
sys.exit(code != 200 or not readable)
