#!/usr/bin/env python3
"""One server of three is frozen. A process with one link.Dialer, as the package advises, opens 6,000 links.
Expected: two thirds pick a sound gateway and are up in seconds, and the rest after one handshake's 15 s. 60 s are allowed. With --control that server is killed."""

from _access import *
from _go import build

LINKS: int = 6000
vendor: str = build("""package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"northmere.example/rebound/device/link"
)

func main() {
	ca, _ := os.ReadFile(os.Args[1])
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca)
	var passwords map[string]string
	must(json.NewDecoder(os.Stdin).Decode(&passwords) == nil, "no passwords")
	dialer, err := link.NewDialer(link.Config{Gateways: os.Args[2:], TLS: &tls.Config{RootCAs: roots}})
	must(err == nil, "no dialer")
	var links []*link.Link
	for id, password := range passwords {
		links = append(links, dialer.Open(id, password, link.Handler{}))
	}
	for i, up := 0, 0; i < 12 && up < len(links); i++ {
		time.Sleep(5 * time.Second)
		up = 0
		for _, l := range links {
			if l.Connected() {
				up++
			}
		}
		fmt.Println(up)
	}
}
""")
c = Cluster(servers=3, shards=2, speed=0)
enrol(c, LINKS // 20, 20)
passwords = {x["device"]: x["password"] for x in c.ok("POST", "/v1/credentials", {})}
c.procs["c"].send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
time.sleep(12)
c.ready(["a", "b"])
out = subprocess.run(
    [vendor, c.dir + "/ca.pem", *(f"127.0.0.1:{c.port[n] + 3}" for n in c.names)],
    input=json.dumps(passwords),
    capture_output=True,
    text=True,
    check=True,
    timeout=100,
)
up: list[int] = [int(n) for n in out.stdout.split()]
verdict(up[-1] < 0.95 * LINKS, f"links up of {LINKS}, every 5 s: {up}")
