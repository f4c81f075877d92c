#!/usr/bin/env python3
"""Three OpenADR PUTs reach a server and their bodies are slow. Meanwhile a program is deleted, an event is deleted, and a program's targets
are narrowed to one feeder, each confirmed. Then the bodies arrive.
Expected: each late PUT gets 404, 409 or 503, and the later changes stand. The control lets the PUTs finish first."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c, feeders=2, per_feeder=2)
c.wait(1)
gone, narrowed, pid = program(c, "gone"), program(c, "narrowed"), program(c)
body = event(pid, c.soon(30), 60)
id = create(c, body)["id"]
late = [
    begin(c, "PUT", f"{ADR}/programs/{gone}", dict(programName="gone")),
    begin(c, "PUT", f"{ADR}/events/{id}", body),
    begin(c, "PUT", f"{ADR}/programs/{narrowed}", dict(programName="narrowed")),
]
time.sleep(1)
if CONTROL:
    say("the PUTs:", [finish()[0] for finish in late])
c.ok("DELETE", f"{ADR}/programs/{gone}")
c.ok("DELETE", f"{ADR}/events/{id}")
c.ok("PUT", f"{ADR}/programs/{narrowed}", dict(programName="narrowed", targets=["f1"]))
if not CONTROL:
    answers = [finish() for finish in late]
    say("the late PUTs:", [a[0] for a in answers], "; the cancelled event is answered as", answers[1][1].get("intervalPeriod"))
undone = dict(
    program_back=c.api("GET", f"{ADR}/programs/{gone}")[0] == 200,
    event_back=c.api("GET", f"{ADR}/events/{id}")[0] == 200,
    targets_lost=c.ok("GET", f"{ADR}/programs/{narrowed}").get("targets") != ["f1"],
)
e = actual(c, create(c, event(narrowed, c.soon(200), 30))["id"])
say(undone, f"; an event in the narrowed program takes {e['homes']} homes, and f1 has 40")
sys.exit(any(undone.values()))
