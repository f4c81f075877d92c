#!/usr/bin/env python3
"""A Go program releases a home with client.WithRequestID("ticket-7"), when it has no plan. An event is called. The program repeats the same request.
Expected: the repeat changes nothing, and has the first answer. The control puts the id in the request's own field.
It needs Go, and the project's source: REBOUND_SOURCE, or a folder above the binary or the present one."""

from rig import *
from _requests import *


def above(path):
    while path != "/":
        path = os.path.dirname(path)
        yield path


source = os.environ.get("REBOUND_SOURCE") or next(
    d for p in (os.path.abspath(sys.argv[1]), os.getcwd() + "/x") for d in above(p) if os.path.exists(d + "/client/client.go")
)
c = Cluster(servers=1, speed=10)
open(c.tmp + "/main.go", "w").write("""package main
import ("context"; "fmt"; "os"; "northmere.example/rebound/client"; "northmere.example/rebound/schema")
func main() {
	config, _ := client.LoadConfig(os.Args[1])
	c, _ := client.New(config)
	result, err := c.WithRequestID("ticket-7").Release(context.Background(), os.Args[2], schema.Release{RequestID: os.Args[3], Force: true})
	fmt.Print(result.Released, " ", err)
}""")
subprocess.run(["go", "build", "-o", c.tmp + "/release", c.tmp + "/main.go"], cwd=source, check=True)


def release():
    return subprocess.run([c.tmp + "/release", c.dir + "/admin.json", "h1", "ticket-7" if CONTROL else ""], capture_output=True, text=True).stdout


f = Fleet(c, feeders=1, per_feeder=1)
c.wait(1)
first = release()
assert first == "false <nil>", first
c.call(c.soon(10), 60, 1.5)
assert eventually(lambda: f.home["h1"].plan, 20)
again = release()
say(
    f"released: first {first}, the repeat {again}; ids in the record:",
    [r["action"]["request_id"] for r in c.ok("GET", "/v1/record") if "release" in r["action"]["verb"]],
)
sys.exit(again != first)
