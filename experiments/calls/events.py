#!/usr/bin/env python3
"""events.py OUT: a line for each event of a run."""
import json, os, re, sys

result = json.load(open(sys.argv[1] + "/result.json"))
print("violations", sum(result["violations"].values()))
for e in result["events"]:
    print(e["event"], e["status"], *("%s %.3g" % (name, e[key]) for name, key in (
        ("kW", "admitted_kw_per_home"), ("answer", "answer_s"), ("first", "first_armed_p99_s"), ("all", "armed_p99_s")) if e.get(key) is not None))
if os.path.exists(sys.argv[1] + "/bench.json"):
    bench = json.load(open(sys.argv[1] + "/bench.json"))
    for f in bench["figures"]:
        if f["samples"] and re.search("target|feed|readers|No owner|preview", f["name"]):
            print(f["name"], *("%.3g" % s for s in (f["samples"] if len(f["samples"]) < 6 else [max(f["samples"])])))
    print(*bench["problems"] or [])
