"""Home Assistant's REST API, with one entity."""

import http.server
from _public import *


class Assistant:
    unit = "°C"

    def __init__(a, id, state, **attributes):
        a.id, a.state, a.attributes, a.orders = id, state, attributes, []

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(*_):
                pass

            def send(r, body):
                data = json.dumps(body).encode()
                r.send_response(404 if body is None else 200)
                r.send_header("Content-Length", str(len(data)))
                r.end_headers()
                r.wfile.write(data)

            def do_GET(r):
                r.send({"/api/config": {"unit_system": {"temperature": a.unit}}, "/api/states": [a.entity()], "/api/states/" + a.id: a.entity()}.get(r.path))

            def do_POST(r):
                data = json.loads(r.rfile.read(int(r.headers["Content-Length"])))
                data.pop("entity_id", None)
                a.orders.append(data)
                a.service(r.path.split("/")[-1], data)
                r.send([])

        a.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        spawn(a.server.serve_forever)

    def entity(a):
        return dict(entity_id=a.id, state=a.state, attributes=a.attributes)

    def service(a, name, data):
        a.attributes = {**a.attributes, **data}

    def join(a, h):
        h.init("--home-assistant", f"http://127.0.0.1:{a.server.server_port}", "--home-assistant-token-file", h.file("token", "token"))
