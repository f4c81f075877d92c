#!/usr/bin/env python3
"""The retention is set to 2555 days, and its alarm is posted and acknowledged. Within the day it is set to 2. Expected: retention_shortened is raised anew,
unacknowledged, and posted to the webhook. The control first lifts the retention again, so that the alarm ends."""

import http.server
from _ops import *

posts = []


class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(s):
        posts.extend(json.loads(s.rfile.read(int(s.headers["Content-Length"])))["alarms"])
        s.send_response(204)
        s.end_headers()

    def log_message(*a):
        pass


hook = http.server.HTTPServer(("127.0.0.1", 0), Hook)
threading.Thread(target=hook.serve_forever, daemon=True).start()
c = Cluster(servers=1, shards=1, speed=30)
enrol_few(c)
c.go()
told = lambda: [a["message"][:40] for a in posts if a["code"] == "retention_shortened"]
must(c.cli("settings", "--alarm-webhook", f"http://127.0.0.1:{hook.server_port}/", "--retention-days", "2555", "--yes"))
assert eventually(told)
c.ok("POST", "/v1/alarms/acknowledge", [a["id"] for a in c.ok("GET", "/v1/alarms") if a["code"] == "retention_shortened"])
if CONTROL:
    must(c.cli("settings", "--retention-days", "0"))
    time.sleep(7)
must(c.cli("settings", "--retention-days", "2", "--yes"))
eventually(lambda: len(told()) > 1, 12)
alarms = [a for a in c.ok("GET", "/v1/alarms") if a["code"] == "retention_shortened"]
say("posted:", told(), "; listed:", [(a["message"][:36], "acknowledged by", a.get("acknowledged_by")) for a in alarms])
sys.exit(len(told()) < 2 or all(a.get("acknowledged_by") for a in alarms))
