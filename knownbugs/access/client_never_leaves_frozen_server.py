#!/usr/bin/env python3
"""One server of three is frozen. A Go client whose Patience is 10 s, with the default AttemptTimeout, makes three requests in turn.
Expected: it tries another server, at the latest with its second request. With --control its Patience is 9 s."""

from _access import *
from _go import build

caller: str = build("""package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"northmere.example/rebound/client"
)

func main() {
	config, err := client.LoadConfig(os.Args[1])
	must(err == nil, "no profile")
	config.Patience, _ = time.ParseDuration(os.Args[2])
	c, err := client.New(config)
	must(err == nil, "no client")
	for range 3 {
		_, err := c.Events(context.Background())
		fmt.Printf("answered=%v %q\\n", err == nil, fmt.Sprint(err))
	}
}
""")
c = Cluster(servers=3, shards=1, speed=0)
c.procs["a"].send_signal(signal.SIGSTOP)
assert eventually(lambda: all(c.api("GET", "/v1/events", on=n, timeout=3)[0] == 200 for n in "bc"), 40)
out: str = subprocess.run([caller, c.dir + "/admin.json", "9s" if CONTROL else "10s"], capture_output=True, text=True, check=True, timeout=100).stdout
verdict("answered=true" not in out, out)
