#!/usr/bin/env python3
"""An export is read over HTTP/1.0, which is what nginx has long spoken to a server behind it by default. It fails part way, because its reader's token is replaced.
Expected: the reader can tell, by a reset, a missing TLS close, a length or a refusal. The control uses HTTP/1.1."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
enrol(c, 4000, 20, 8)
token = add(c, "billing", "admin")
c.tls.options &= ~getattr(ssl, "OP_IGNORE_UNEXPECTED_EOF", 0)
s = c.tls.wrap_socket(socket.create_connection(("127.0.0.1", c.port["a"] + 2), 30), server_hostname="127.0.0.1", suppress_ragged_eofs=False)
s.sendall(f"GET /v1/fleet/homes HTTP/1.{int(CONTROL)}\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
r = http.client.HTTPResponse(s)
r.begin()
time.sleep(2)
add(c, "billing", "admin")
try:
    rows = r.read().count(b"\n")
except (OSError, http.client.HTTPException) as e:
    say("the reader sees", type(e).__name__)
    sys.exit(0)
say(f"HTTP {r.status}, ended cleanly, with {rows} of 80000 homes")
sys.exit(r.status == 200 and rows < 80000)
