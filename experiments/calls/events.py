#!/usr/bin/env python3
"""events.py OUT: a line for each event of a run."""
import json, sys

result = json.load(open(sys.argv[1] + "/result.json"))
print("violations", result["violations"])
for e in result["events"]:
    print(e["event"], e["status"], *("%s %.3g" % (name, e[key]) for name, key in (
        ("kW", "admitted_kw_per_home"), ("answer", "answer_s"), ("first", "armed_p99_s_without_later_joiners"), ("all", "armed_p99_s")) if e.get(key) is not None))
