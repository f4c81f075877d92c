#!/usr/bin/env python3
"""device/link sends nothing between its login and the answer, and the gateway closes a connection after 1.5 keep-alives of silence. So on a path whose
round trip is longer than that, 112 s with the default keep-alive, no report ever arrives, though delays of two minutes are normal.
Scaled down: the keep-alive is 5 s, and a proxy delays each way by 6 s. A report should get through. Control: 2 s each way."""

from _homes import *
from _go import build
import queue

program = build("""package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"time"

	"northmere.example/rebound/device/link"
	p "northmere.example/rebound/protocol"
)

func main() {
	ca, _ := os.ReadFile(os.Args[1])
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca)
	dialer, err := link.NewDialer(link.Config{Gateways: os.Args[2:3], TLS: &tls.Config{RootCAs: roots}, KeepAlive: 5 * time.Second})
	must(err == nil, "no dialer")
	l := dialer.Open("d", os.Args[3], link.Handler{Up: func() { fmt.Println("up") }, Down: func(cause error) { fmt.Println(cause) }})
	for sequence := uint64(1); ; sequence++ {
		l.Send(p.AppendReport(nil, &p.Report{Sequence: sequence, Indoor: 2100, Setpoint: 2100}))
		time.Sleep(time.Second)
	}
}
""")
c = Cluster(servers=1, speed=0, shards=1)
password = enrol(c, ("d", "h"))["d"]
delay = 2 if CONTROL else 6


def pump(source, sink):
    line = queue.Queue()

    def out():
        while True:
            due, data = line.get()
            time.sleep(max(0, due - time.time()))
            try:
                sink.sendall(data) if data else sink.shutdown(socket.SHUT_WR)
            except OSError:
                return
            if not data:
                return

    threading.Thread(target=out, daemon=True).start()
    while True:
        try:
            data = source.recv(65536)
        except OSError:
            data = b""
        line.put((time.time() + delay, data))
        if not data:
            return


listener = socket.create_server(("127.0.0.1", 0))


def serve():
    while True:
        near = listener.accept()[0]
        far = socket.create_connection(("127.0.0.1", c.port["a"] + 3))
        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
c.children.append(subprocess.Popen([program, c.dir + "/ca.pem", f"127.0.0.1:{listener.getsockname()[1]}", password]))
end = time.time() + 85
while not (heard := c.ok("GET", "/v1/homes/h")["devices"][0].get("last_report")) and time.time() < end:
    time.sleep(1)
assert c.children[0].poll() is None
verdict(not heard, f"a report arrived: {bool(heard)}")
