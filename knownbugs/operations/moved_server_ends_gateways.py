#!/usr/bin/env python3
"""One of three servers is moved with its disk, by editing its four addresses to the next port up. Its peer port is then where its relay port was.
Expected: a gateway, which has not been removed, goes on running. The control moves it by five ports."""

from _ops import *

c = Cluster(shards=1, speed=1)
enrol_few(c)
c.go()
where, port = invite_gateway(c)
g = run_node(c, "gateway", where)
assert eventually(lambda: node_ready(c, port))
c.procs["c"].terminate()
c.procs["c"].wait()
c.port["c"] += 5 if CONTROL else 1
config = json.load(open(c.dir + "/c/config.json"))
for i, key in enumerate(("peer", "relay", "api", "mqtt")):
    config[key] = f"127.0.0.1:{c.port['c'] + i}"
json.dump(config, open(c.dir + "/c/config.json", "w"))
c.start("c")
c.ready()
eventually(lambda: g.poll() is not None, 8)
say("the cluster is", c.ok("GET", "/v1/status")["health"]["state"], "and lists the gateways", c.ok("GET", "/v1/cluster")["gateways"])
say("exit status of the gateway:", g.poll(), open(where + ".log").read().splitlines()[-1][:90] if g.poll() else "")
sys.exit(g.poll() is not None)
