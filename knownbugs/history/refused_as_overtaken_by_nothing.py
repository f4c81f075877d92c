#!/usr/bin/env python3
"""The control leader is cut off. Ana derates a transformer through another server, is answered, and only then sends her next derating, to the old
leader, whose links are mended at that moment. Expected: success or 503, and not a 409 saying that the transformer changed while the request was on its
way. Up to eight tries. With --control the links are mended well before she sends it."""

from _ops import *

c = Cluster(speed=1)
small(c)
codes = []
for i in range(3 if CONTROL else 8):
    while not (old := c.layout()[0]):
        time.sleep(0.2)
    rest = [n for n in c.names if n != old]
    c.ok("POST", "/v1/cluster/moves", dict(shards=[1, 2, 3, 4], to=rest[0]))
    for n in rest:
        c.block(n, [old])
    c.block(old, rest)
    first = ("POST", "/v1/transformers/t0/derate", dict(request_id=rid(), limit_kw=30 + i))
    end = time.time() + 30
    while c.api(*first, on=rest[0])[0] > 299:
        assert time.time() < end
        time.sleep(0.05)

    def mend():
        for n in c.names:
            c.block(n, [])

    if CONTROL:
        mend()
        time.sleep(3)
    job = threading.Timer(0.1, mend)
    job.start()
    a = c.api("POST", "/v1/transformers/t0/derate", dict(request_id=rid(), limit_kw=45 + i), on=old)
    job.join()
    codes.append(a[0])
    if a[0] == 409:
        say(brief(a))
        break
    c.ready()
    time.sleep(2)
say("answers:", codes)
sys.exit(409 in codes)
