package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/client"
)

const (
	serverCount    = 5
	portsPerServer = 4
	mqttPort       = 3 // from a server's first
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
	name, dir string
	address   string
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
	dir := filepath.Join(r.out, "cluster")
	args := []string{"init", "--dir", dir, "--simulate-from", "2027-01-18T17:00:00Z", "--speed", fmt.Sprint(r.speed)}
	var gateways []string
	first := freePorts(serverCount * portsPerServer)
	for i := range serverCount {
		name, port := string(rune('a'+i)), first+i*portsPerServer
		address := fmt.Sprintf("127.0.0.1:%d", port)
		c.servers = append(c.servers, &server{cluster: c, index: i, name: name, dir: filepath.Join(dir, name), address: address})
		args = append(args, "--server", name+"="+address)
		gateways = append(gateways, fmt.Sprintf("127.0.0.1:%d", port+mqttPort))
	}
	if err := execute(ctx, c.binary, args...); err != nil {
		return nil, err
	}
	r.profile, r.gateways = filepath.Join(dir, "admin.json"), strings.Join(gateways, ",")
	for _, s := range c.servers {
		if err := s.start(); err != nil {
			c.stop()
			return nil, err
		}
	}
	return c, nil
}

func execute(ctx context.Context, program string, args ...string) error {
	if output, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w\n%s", program, args[0], err, output)
	}
	return nil
}

// freePorts returns the first of some ports in a row. They lie below those that the kernel
// hands out, so that no connection takes one while its server is down.
func freePorts(count int) int {
	for {
		first, free := 10000+count*rand.IntN(20000/count), 0
		for port := first; port < first+count; port++ {
			if listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port)); err == nil {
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

func (s *server) start() error {
	log, err := os.OpenFile(s.logPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	process := exec.Command(s.binary, "server", "--dir", s.dir, "--stop-with-stdin")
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

// signal does nothing to a server that has exited.
func (s *server) signal(signal syscall.Signal) { _ = s.process.Process.Signal(signal) }

func (s *server) end(signal syscall.Signal) {
	s.signal(signal)
	<-s.exited
}
