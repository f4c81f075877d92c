#!/usr/bin/env python3
"""gateway.md: "A PUBACK means that the gateway queued the report". An MQTT 3.1.1 device, which is what stock clients speak, sends a backlog of 100 reports
at QoS 1. Those past the burst of 64 are dropped, so they should get no PUBACK. Control: MQTT 5, whose PUBACK can carry the refusal."""

from _homes import *

c = Cluster(servers=1, speed=0, shards=1)
password = enrol(c, ("d", "h"))["d"]
Hand.login(c, "d", password).sock.close()
time.sleep(1)
none = b"\0" * CONTROL
s = c.tls.wrap_socket(socket.create_connection(("127.0.0.1", c.port["a"] + 3), 5), server_hostname="127.0.0.1")
s.sendall(pkt(0x10, ms("MQTT") + bytes([5 if CONTROL else 4, 0xC2, 0, 60]) + none + ms("") + ms("d") + ms(password)))
assert s.recv(99)[3] == 0
s.sendall(b"".join(pkt(0x32, ms("v1/d/up") + struct.pack(">H", i) + none + code([(1, i), (9, zz(2000 + i)), (10, zz(2100))])) for i in range(1, 101)))
got = b""
s.settimeout(3)
try:
    while data := s.recv(65536):
        got += data
except OSError:
    pass
acked = []
while got:
    packet, got = got[: 2 + got[1]], got[2 + got[1] :]
    if packet[0] == 0x40 and packet[4:5] in (b"", b"\0"):
        acked.append(struct.unpack(">H", packet[2:4])[0])
newest = round(c.ok("GET", "/v1/homes/h")["devices"][0].get("indoor_c", 20) * 100) - 2000
verdict(max(acked, default=0) > newest, f"{len(acked)} reports were acknowledged as queued; the last to reach the dispatcher was number {newest}")
