package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/client"
)

const (
	serverCount    = 5
	portsPerServer = 4
	peerPort       = 0 // from a server's first
	apiPort        = 2
	mqttPort       = 3
	loopback       = "127.0.0.1"
)

// cluster is five server processes on loopback, and any other nodes.
type cluster struct {
	run     *run
	binary  string
	servers []*server

	nodes    []*node
	nodeDeck []nodeBlow
	barrier  *barrier // nil if no node can be cut off
}

type server struct {
	*cluster
	process
	index   int
	port    int      // the first of its own
	blocked []string // the servers to which it sends nothing
}

// found builds the binary, starts a new cluster, and points the run at it.
func found(ctx context.Context, r *run) (*cluster, error) {
	c := &cluster{run: r, binary: filepath.Join(r.out, "rebound")}
	if err := execute(ctx, "go", "build", "-o", c.binary, "northmere.example/rebound/cmd/rebound"); err != nil {
		return nil, err
	}
	founder := cmp.Or(r.upgradeFrom, c.binary)
	var gateways []string
	if r.plain && !r.quick() && runtime.GOOS == "linux" {
		c.barrier = new(barrier)
	}
	first := freePorts((serverCount + workerCount + gatewayCount + len(r.makers)) * portsPerServer)
	for i := range serverCount {
		s := &server{cluster: c, index: i, port: first + i*portsPerServer}
		s.command, s.name = "server", string(rune('a'+i))
		s.log, s.wires = filepath.Join(r.out, s.name+".log"), c.wiresTo(s.name, s.port)
		c.servers = append(c.servers, s)
		gateways = append(gateways, s.listening(mqttPort))
	}
	r.gateways = strings.Join(gateways, ",")
	start := stormStart
	if r.winter {
		start = winterStart
	}
	err := c.create(ctx, founder, filepath.Join(r.out, "cluster"), "init", "--simulate-from", start.Format(time.RFC3339), "--speed", fmt.Sprint(r.speed))
	if err != nil {
		c.stop()
		return nil, err
	}
	return c, nil
}

// create runs a command that writes the servers' directories, and starts them.
func (c *cluster) create(ctx context.Context, program, dir string, command ...string) error {
	command = append(command, "--dir", dir, "--listen", c.host())
	var placed []string
	for _, s := range c.servers {
		command = append(command, "--server", s.name+"="+s.address(peerPort))
		placed = append(placed, s.name+"="+s.site())
	}
	command = append(command, "--site", strings.Join(placed, ","))
	if err := execute(ctx, program, command...); err != nil {
		return err
	}
	c.run.profile = filepath.Join(dir, "admin.json")
	for _, s := range c.servers {
		s.program, s.dir = program, filepath.Join(dir, s.name)
		if err := s.start(); err != nil {
			return err
		}
	}
	return nil
}

// host is where the servers listen.
func (c *cluster) host() string {
	if c.run.delay > 0 || c.barrier != nil {
		return behindWires
	}
	return loopback
}

func (s *server) address(port int) string   { return fmt.Sprintf("%s:%d", loopback, s.port+port) }
func (s *server) listening(port int) string { return fmt.Sprintf("%s:%d", s.host(), s.port+port) }

// wiresTo stands at all of a node's ports but the devices'. Their links have faults of their own.
func (c *cluster) wiresTo(name string, first int) (wires []wire) {
	for port := first; port < first+mqttPort && c.host() == behindWires; port++ {
		w := wire{name: name, from: fmt.Sprintf("%s:%d", loopback, port), to: fmt.Sprintf("%s:%d", behindWires, port), delay: c.run.delay}
		if port != first+apiPort {
			w.barrier = c.barrier
		}
		wires = append(wires, w)
	}
	return wires
}

func execute(ctx context.Context, program string, args ...string) error {
	if output, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w\n%s", program, args[0], err, output)
	}
	return nil
}

// freePorts returns the first of some ports in a row. They lie below those that the kernel,
// the simulator and the product's defaults use, so that nothing takes one while its server is down.
func freePorts(count int) int {
	for {
		first, free := 3000+count*rand.IntN(4000/count), 0
		for port := first; port < first+count; port++ {
			if listener, err := net.Listen("tcp", fmt.Sprintf("%s:%d", loopback, port)); err == nil {
				listener.Close()
				free++
			}
		}
		if free == count {
			return first
		}
	}
}

// stop ends every process, and looks for panics in their logs.
func (c *cluster) stop() {
	var all []*process
	for _, s := range c.servers {
		all = append(all, &s.process)
	}
	for _, n := range c.nodes {
		all = append(all, &n.process)
	}
	for _, p := range all {
		if p.cmd != nil {
			p.end(syscall.SIGKILL)
		}
		if p.panicked() {
			c.run.incident(audit.Progress, "%s panicked; see %s", p.name, p.log)
		}
	}
}

func (s *server) store() string       { return filepath.Join(s.dir, "store") }
func (s *server) oldStore() string    { return s.dir + "-old-store" }
func (s *server) api() *client.Client { return s.run.each[s.index] }

// next returns the server that many places on, going round.
func (s *server) next(places int) *server { return s.servers[(s.index+places)%serverCount] }
