"""The control room moves an OpenADR event of two levels an hour on. Its sender reads it, puts its period back to the first start, changes a level, and PUTs it.
Expected (openadr.md): it moves, or the PUT gets 400 or 409. With --control the new start is five minutes after the first."""

from _books import *

ADR, S = "/openadr3/3.1.0", START + 7200
c = Cluster(servers=1, shards=1, speed=10)
f = Fleet(c, feeders=1, per_feeder=1)
c.wait(1)
program = c.api("POST", ADR + "/programs", dict(programName="p"))[1]["id"]
levels = [dict(id=i, payloads=[dict(type="SIMPLE", values=[v])]) for i, v in enumerate((2, 1))]
code, e = c.api("POST", ADR + "/events", dict(programID=program, intervalPeriod=dict(start=iso(S), duration="PT60M"), intervals=levels))
need(code == 201, f"the event is made: {e}")
path = f"{ADR}/events/{e['id']}"
c.ok("POST", "/v1/events/1/changes", dict(request_id=rid(), amend=dict(start=iso(S + 3600))))
body, start = c.ok("GET", path), S + 300 * CONTROL
body["intervalPeriod"]["start"] = iso(start)
body["intervals"][0]["payloads"][0]["values"] = [3]
code, answer = c.api("PUT", path, body)
cuts = [(x["call"]["start"], x["end"]) for x in c.ok("GET", "/v1/events") if not x.get("cancelled") and x["decision"] != "refused"]
verdict(code == 200 and uniso(cuts[0][0]) != start, f"a PUT for {hm(start)} got {code}, and the cut is {cuts}")
