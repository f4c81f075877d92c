#!/usr/bin/env python3
"""One Prometheus scrapes two regional clusters, each as a job of its own, with deploy/alerts.yml. Every server of one cluster dies.
Expected: a critical alert fires. With --control only that cluster is scraped. It needs prometheus, and the project in the current directory or REBOUND_SRC."""

import urllib.request
from _public import *

rules = os.path.abspath(os.environ.get("REBOUND_SRC", ".") + "/deploy/alerts.yml")
assert os.path.exists(rules), "run this from the project's root"
regions = {name: Cluster(servers=1, shards=1, speed=0) for name in (["east"] if CONTROL else ["east", "west"])}
east, port = regions["east"], spare_port()
jobs = [
    dict(
        job_name="rebound" if c is east else "rebound-" + name,
        scheme="https",
        tls_config=dict(ca_file=c.dir + "/ca.pem"),
        authorization=dict(credentials=c.token),
        static_configs=[dict(targets=[f"127.0.0.1:{c.port['a'] + 2}"], labels=dict(cluster=name))],
    )
    for name, c in regions.items()
]
with open(east.tmp + "/prometheus.yml", "w") as f:
    json.dump({"global": dict(scrape_interval="2s", evaluation_interval="2s"), "rule_files": [rules], "scrape_configs": jobs}, f)
east.children.append(
    subprocess.Popen(
        ["prometheus", "--config.file", f.name, "--storage.tsdb.path", east.tmp + "/series", "--web.listen-address", f"127.0.0.1:{port}"],
        stderr=subprocess.DEVNULL,
    )
)


def ask(path, key):
    try:
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}/api/v1/{path}"))["data"][key]
    except OSError:
        return []


firing = lambda: [a["labels"]["alertname"] for a in ask("alerts", "alerts") if a["state"] == "firing" and a["labels"]["severity"] == "critical"]
need(40, lambda: len(ask("query?query=rebound_ready", "result")) == len(regions), "every cluster is scraped")
time.sleep(10)
assert not firing()
east.kill("a")
fired = within(150, firing)
assert ask("query?query=up", "result")
verdict(not fired, f"with one cluster dead, the alerts are {[(a['labels']['alertname'], a['state']) for a in ask('alerts', 'alerts')]}")
