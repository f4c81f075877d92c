//go:build linux

package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"time"

	"northmere.example/rebound/experiments/edge/rig"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/edge/gateway"
	"northmere.example/rebound/internal/edge/gateway/gatewaytest"
	"northmere.example/rebound/internal/edge/relay"
)

// startEdge starts a design and its owners, and returns the address for devices.
func (t *trial) startEdge(design, dir string) (address string) {
	self := rig.Must(os.Executable())
	startOwners := func(broker string) string {
		t.owners = rig.Start(*threads, self, "-role=owners", fmt.Sprint("-devices=", *devices), dir, broker)
		return t.owners.Line()
	}
	switch design {
	case "loop":
		t.edge = rig.Start(*threads, self, "-role=gateway", dir, startOwners(""))
	case "goroutines":
		program := filepath.Join(dir, design)
		run("go", "build", "-tags=goroutines", "-overlay=edge/goroutines/overlay.json", "-o", program, "./edge")
		t.edge = rig.Start(*threads, program, "-role=gateway", dir, startOwners(""))
	case "broker":
		t.edge, address = startBroker(dir)
		startOwners(address)
		return address
	default:
		log.Panicf("unknown design %q", design)
	}
	return t.edge.Line()
}

func run(program string, arguments ...string) {
	if output, err := exec.Command(program, arguments...).CombinedOutput(); err != nil {
		log.Panicf("%s: %v\n%s", program, err, output)
	}
}

func runGateway(dir, server string) {
	debug.SetGCPercent(gateway.GCPercent)
	credentials := rig.Must(identity.Load(dir))
	g := rig.Must(gateway.Start(gateway.Config{
		Address: "127.0.0.1:0", TLS: credentials.PublicTLS(), Upstream: relay.Upstream{Servers: []string{server}, TLS: credentials.DialTLS()},
	}))
	for g.Stats().Servers < servers {
		time.Sleep(10 * time.Millisecond)
	}
	fmt.Println(g.Addr())
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); fmt.Println() {
		if prefix, begin := strings.CutPrefix(lines.Text(), "profile "); begin {
			runtime.GC()
			rig.Check(pprof.WriteHeapProfile(rig.Must(os.Create(prefix + ".heap"))))
			rig.Check(pprof.StartCPUProfile(rig.Must(os.Create(prefix + ".cpu"))))
		} else {
			pprof.StopCPUProfile()
		}
	}
}

// startBroker gives Mosquitto the gateway's duties: TLS, a password for each device, and only its own topics.
func startBroker(dir string) (*rig.Process, string) {
	write := func(name, text string) string {
		path := filepath.Join(dir, name)
		rig.Check(os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	var passwords strings.Builder
	fmt.Fprintf(&passwords, "%s:%[1]s\n", ownersUser)
	for n := range *devices {
		fmt.Fprintf(&passwords, "%s:%s\n", gatewaytest.DeviceID(n), gatewaytest.Password(n, 0))
	}
	passwordFile := write("passwords", passwords.String())
	run("mosquitto_passwd", "-U", passwordFile)
	access := write("access", "pattern write v1/%u/up\npattern read v1/%u/down\nuser "+ownersUser+"\ntopic readwrite v1/#\n")
	free := rig.Must(net.Listen("tcp", "127.0.0.1:0"))
	address := free.Addr().(*net.TCPAddr)
	free.Close()
	broker := rig.Start(*threads, "mosquitto", "-c", write("broker.conf", fmt.Sprintf(
		"user %s\nlog_dest none\nmax_queued_messages 0\nset_tcp_nodelay true\npassword_file %s\nacl_file %s\nlistener %d 127.0.0.1\ncertfile %s\nkeyfile %[5]s\n",
		rig.Must(user.Current()).Username, passwordFile, access, address.Port, filepath.Join(dir, identity.NodeFile))))
	time.Sleep(2 * time.Second) // to read its passwords
	return broker, address.String()
}
