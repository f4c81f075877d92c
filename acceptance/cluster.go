package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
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
	mqttPort       = 3
	loopback       = "127.0.0.1"
)

// cluster is five server processes on loopback.
type cluster struct {
	run     *run
	binary  string
	servers []*server
}

type server struct {
	*cluster
	index     int
	program   string // the binary that it runs
	name, dir string
	port      int // the first of its own
	process   *exec.Cmd
	exited    chan struct{}
	paused    bool
	blocked   []string // the servers to which it sends nothing
}

// found builds the binary, starts a new cluster, and points the run at it.
func found(ctx context.Context, r *run) (*cluster, error) {
	c := &cluster{run: r, binary: filepath.Join(r.out, "rebound")}
	if err := execute(ctx, "go", "build", "-o", c.binary, "northmere.example/rebound/cmd/rebound"); err != nil {
		return nil, err
	}
	founder := cmp.Or(r.upgradeFrom, c.binary)
	var gateways []string
	first := freePorts(serverCount * portsPerServer)
	for i := range serverCount {
		s := &server{cluster: c, index: i, name: string(rune('a' + i)), port: first + i*portsPerServer}
		if err := s.layWires(ctx); err != nil {
			return nil, err
		}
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
	if c.run.delay > 0 {
		return behindWires
	}
	return loopback
}

func (s *server) address(port int) string   { return fmt.Sprintf("%s:%d", loopback, s.port+port) }
func (s *server) listening(port int) string { return fmt.Sprintf("%s:%d", s.host(), s.port+port) }

// layWires delays all but the devices' port. Their links have faults of their own.
func (s *server) layWires(ctx context.Context) error {
	if s.run.delay == 0 {
		return nil
	}
	var errs []error
	for port := range mqttPort {
		errs = append(errs, wire{s.address(port), s.listening(port), s.run.delay}.lay(ctx))
	}
	return errors.Join(errs...)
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

// stop ends the servers, and looks for panics in their logs.
func (c *cluster) stop() {
	for _, s := range c.servers {
		if s.process != nil {
			s.end(syscall.SIGKILL)
		}
		log, _ := os.ReadFile(s.logPath())
		if bytes.Contains(log, []byte("\ngoroutine ")) {
			c.run.incident(audit.Progress, "%s panicked; see %s", s.name, s.logPath())
		}
	}
}

func (s *server) logPath() string     { return filepath.Join(s.run.out, s.name+".log") }
func (s *server) store() string       { return filepath.Join(s.dir, "store") }
func (s *server) oldStore() string    { return s.dir + "-old-store" }
func (s *server) api() *client.Client { return s.run.each[s.index] }

// next returns the server that many places on, going round.
func (s *server) next(places int) *server { return s.servers[(s.index+places)%serverCount] }

func (s *server) start() error {
	log, err := os.OpenFile(s.logPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	process := exec.Command(s.program, "server", "--dir", s.dir, "--stop-with-stdin")
	process.Stdout, process.Stderr = log, log
	if _, err := process.StdinPipe(); err != nil {
		return err
	}
	if err := process.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	s.process, s.exited = process, exited
	go func() {
		_ = process.Wait() // most servers are killed
		close(exited)
	}()
	return nil
}

func (s *server) running() bool {
	select {
	case <-s.exited:
		return false
	default:
		return true
	}
}

func (s *server) awaitExit(reason string) error {
	select {
	case <-s.exited:
		return nil
	case <-time.After(recoveryLimit):
		return fmt.Errorf("%s, and it did not exit", reason)
	}
}

// signal does nothing to a server that has exited.
func (s *server) signal(signal syscall.Signal) { _ = s.process.Process.Signal(signal) }

func (s *server) end(signal syscall.Signal) {
	s.signal(signal)
	<-s.exited
}
