#!/usr/bin/env python3
"""spans.py TRACE COMMAND N SECONDS: the work of all nodes from the Nth control COMMAND, such as Call, counting from 0."""
import collections, glob, json, sys

trace, command, nth, seconds = sys.argv[1], "control " + sys.argv[2], int(sys.argv[3]), float(sys.argv[4])
spans, samples = [], []
for path in glob.glob(trace + "/*/trace.jsonl"):
    node = path.split("/")[-2]
    for text in open(path):
        try:
            line = json.loads(text)
        except ValueError:
            continue
        for kind, into in ("span", spans), ("sample", samples):
            if kind in line:
                into.append(dict(line[kind], node=node))
witness = collections.Counter(s["node"] for s in spans if s["what"].startswith("control")).most_common(1)[0][0]
control = [s for s in spans if s["what"].startswith("control") and s["node"] == witness]
zero = [s for s in control if s["what"] == command][nth]["began"]
within = lambda at: zero - 100 <= at < zero + 1000 * seconds
since = lambda at: "%.2f" % ((at - zero) / 1000)
print(*(s["what"][8:] + " " + since(s["began"]) for s in control if within(s["began"]) and s["what"] != "control Delivered"), sep=", ")

print("what: count, first began, half and last ended, longest; sums of steps")
kinds = collections.defaultdict(list)
for s in spans:
    if within(s["began"]) and not s["what"].startswith("control"):
        kinds[s["what"]].append(s)
for what, of in sorted(kinds.items(), key=lambda kind: min(s["began"] for s in kind[1])):
    ends, steps = sorted(s["ended"] for s in of), collections.Counter()
    for s in of:
        steps.update(s.get("steps", {}))
    print(what + ":", len(of), since(min(s["began"] for s in of)), since(ends[len(ends) // 2]), since(ends[-1]),
          max(s["ended"] - s["began"] for s in of) / 1000, *("%s %.1f" % (k[:4], v / 1000) for k, v in steps.items()))

held, nodes = collections.Counter(), collections.defaultdict(list)
for s in samples:
    if within(s["at"] - 500):
        held.update(s.get("held", {}))
        nodes[s["node"]].append(s)
print("locks held:", *("%s %.1f" % pair for pair in held.most_common(6)))
print("node: cores, collector, most GB resident and live")
for node, of in sorted(nodes.items()):
    rate = lambda name: 1000 * (of[-1]["counters"][name] - of[0]["counters"][name]) / max(1, of[-1]["at"] - of[0]["at"])
    print(node, "%.1f %.1f %.1f %.1f" % (rate("process"), rate("collector"), max(s["resident"] for s in of) / 1e9, max(s["live_heap"] for s in of) / 1e9), end="; ")
print()
