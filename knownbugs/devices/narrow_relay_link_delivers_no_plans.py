#!/usr/bin/env python3
"""A gateway with 1,000 devices hears from its server over a narrow link: 4 kB/s, through a proxy. Their plans need about 15 s of it. They should
all arrive within a minute. The stream is dropped as silent in the middle of each batch, while bytes are flowing, and starts again.
Control: 100 kB/s."""

from _homes import *

RATE = 100000 if CONTROL else 4000
c = Cluster(servers=1, speed=3, shards=1)
port = c.port["a"] + 10
relay = c.port["a"] + 1
c.kill("a")
path = c.dir + "/a/config.json"
config = json.load(open(path))
config.update(relay=f"127.0.0.2:{relay}", listen_host="127.0.0.1")
json.dump(config, open(path, "w"))
c.start("a")
c.ready()
listener, streams = socket.create_server(("127.0.0.2", relay)), []


def pump(source, sink, rate):
    try:
        while data := source.recv(1000):
            sink.sendall(data)
            time.sleep(len(data) / rate)
    except OSError:
        pass
    for s in (source, sink):
        try:
            s.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def serve():
    while True:
        near = listener.accept()[0]
        far = socket.create_connection(("127.0.0.1", relay))
        streams.append(time.time())
        for a in ((near, far, 1e7), (far, near, RATE)):
            threading.Thread(target=pump, args=a, daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
time.sleep(1)
invitation = c.ok("POST", "/v1/cluster/members", dict(name="gw", address=f"127.0.0.1:{port}", gateway=True))["token"]
subprocess.run([c.bin, "join", "-", "--dir", c.tmp + "/gw"], input=invitation, text=True, check=True, stdout=subprocess.DEVNULL)
c.children.append(subprocess.Popen([c.bin, "gateway", "--dir", c.tmp + "/gw"], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
time.sleep(1)
c.port["gw"] = port


class Behind(Homes):
    def dial(f, d):
        f.gateways = ["gw"]
        Homes.dial(f, d)


f = Behind(c, feeders=1, per_feeder=50)
c.wait(1.2)
assert c.ok("GET", "/v1/status")["reporting"] > 950
before = len(streams)
assert c.call(c.soon(10), 120, 1)["admitted_kw"]
end = time.time() + 60
planned = c.ok("GET", "/v1/events/1")["homes"]["planned"]
while (armed := sum(bool(d.held) for d in f.devs)) < 0.95 * planned and time.time() < end:
    time.sleep(1)
verdict(armed < 0.95 * planned, f"{armed} of {planned} devices got their plans; the stream was dropped {len(streams) - before} times")
