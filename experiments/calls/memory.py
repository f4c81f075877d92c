#!/usr/bin/env python3
"""memory.py TRACE: the most memory of any server, until the first cancel and in all, and the share of the processors that the host withheld."""
import glob, json, math, sys

samples, cancelled = [], math.inf
for path in glob.glob(sys.argv[1] + "/server*/trace.jsonl"):
    for text in open(path):
        try:
            line = json.loads(text)
        except ValueError:  # a killed server's last line
            continue
        if "sample" in line:
            samples.append(line["sample"])
        elif line.get("span", {}).get("what") == "control Cancel":
            cancelled = min(cancelled, line["span"]["began"])
for name, of in [("until the cancel", [s for s in samples if s["at"] < cancelled])] * (cancelled < math.inf) + [("in all", samples)]:
    print("GiB %s: resident %.2f live %.2f" % (name, *(max(s[key] for s in of) / 2**30 for key in ("resident", "live_heap"))))
first, last = (pick(samples, key=lambda s: s["at"])["counters"] for pick in (min, max))
spent = {key: last[key] - first[key] for key in ("user", "kernel", "idle", "disk_wait", "stolen")}
print("stolen %.0f%%" % (100 * spent["stolen"] / sum(spent.values())))
