package local

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/setup"
)

const readyPoll = 25 * time.Millisecond

// Process is one node, which can be stopped and started again. It is safe for concurrent use.
type Process struct {
	setup.Config
	Dir string
	// Binary is the program that Start runs. It may be changed while the node is down.
	Binary string

	cluster *Cluster
	prefix  []string
	mu      sync.Mutex
	current *run // nil after Kill or Stop
}

// run is one life of a process.
type run struct {
	process *os.Process
	exited  chan struct{}
	status  int // once it has exited
	ending  atomic.Bool
}

// URL returns the address of the node's API.
func (p *Process) URL() string { return "https://" + p.API }

// LogPath returns the file that the node logs to, across restarts.
func (p *Process) LogPath() string { return p.Dir + ".log" }

// StoreDir returns the server's disk. While the server is down it may be removed, or replaced by an older copy.
func (p *Process) StoreDir() string { return setup.StoreDir(p.Dir) }

// Start starts the node, unless it is running. The node ends when this process does.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current.alive() {
		return nil
	}
	log, err := os.OpenFile(p.LogPath(), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	line := append(slices.Clone(p.prefix), p.Binary, string(p.Role), "--dir", p.Dir, "--stop-with-stdin")
	if dir := p.cluster.options.Trace; dir != "" && p.Role != identity.Gateway {
		line = append(line, "--trace", filepath.Join(dir, p.Name))
	}
	command := exec.Command(line[0], line[1:]...)
	command.Env = append(os.Environ(), p.cluster.options.Env...)
	if p.Role == identity.Gateway {
		// There may be dozens here, and each would otherwise run its collector on every core.
		command.Env = append(command.Env, "GOMAXPROCS=2")
	}
	command.Stdout, command.Stderr = log, log
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	started := &run{process: command.Process, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // the log says why it ended
		started.status = command.ProcessState.ExitCode()
		close(started.exited)
	}()
	p.current = started
	return nil
}

func (r *run) alive() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.exited:
		return false
	default:
		return true
	}
}

func (p *Process) run() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.current
}

// Running reports whether the process exists, paused or not.
func (p *Process) Running() bool { return p.run().alive() }

// Spared reports whether the process is running, and has not been told to end. A large one takes a while to go.
func (p *Process) Spared() bool {
	r := p.run()
	return r.alive() && !r.ending.Load()
}

// PID returns the process's id, or zero if it is not running.
func (p *Process) PID() int {
	if r := p.run(); r.alive() {
		return r.process.Pid
	}
	return 0
}

// Ended reports whether the process has exited by itself, and with what status.
func (p *Process) Ended() (status int, ended bool) {
	if r := p.run(); r != nil && !r.alive() {
		return r.status, true
	}
	return 0, false
}

// Kill ends the process at once, and waits until it is gone.
func (p *Process) Kill() { p.end(syscall.SIGKILL) }

// Stop has the process hand over what it owns and exit, and waits for that.
func (p *Process) Stop() { p.end(syscall.SIGTERM) }

// Pause freezes the process. Its connections stay open. Threads run on for a while after
// the signal is sent, so it waits until all have stopped, unless another caller resumes them first.
func (p *Process) Pause() {
	r := p.run()
	r.signal(syscall.SIGSTOP)
	for giveUp := time.Now().Add(time.Second); r.alive() && !r.stopped() && time.Now().Before(giveUp); {
		time.Sleep(time.Millisecond)
	}
}

func (r *run) stopped() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", r.process.Pid)) // the pattern is sound
	return !slices.ContainsFunc(threads, func(path string) bool {
		status, err := os.ReadFile(path)
		return err == nil && !bytes.Contains(status, []byte("State:\tT"))
	})
}

// CutOff cuts the node's gateway off from other sites, or ends that. The cluster must have a Clock and Sites.
func (p *Process) CutOff(cut bool) {
	if cut {
		p.run().signal(setup.CutOffSignal)
	} else {
		p.run().signal(setup.RejoinSignal)
	}
}

// Resume wakes a paused process.
func (p *Process) Resume() { p.run().signal(syscall.SIGCONT) }

func (p *Process) end(signal syscall.Signal) {
	r := p.run()
	if r == nil {
		return
	}
	r.ending.Store(true)
	r.signal(signal)
	r.signal(syscall.SIGCONT)
	<-r.exited
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current == r {
		p.current = nil
	}
}

func (r *run) signal(signal syscall.Signal) {
	if r != nil {
		_ = r.process.Signal(signal) // fails only if it has already exited
	}
}

// WaitReady waits until the node can serve. It returns at once if the node was
// killed or stopped, and with an error if it exits by itself.
func (p *Process) WaitReady(ctx context.Context) error {
	r := p.run()
	if r == nil {
		return nil
	}
	trust, err := identity.TrustTLS([]byte(p.cluster.Profile.CAPEM), identity.GatewayName)
	if err != nil {
		return err
	}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: trust}, Timeout: 2 * time.Second}
	defer web.CloseIdleConnections()
	for {
		if response, err := web.Get(p.URL() + "/readyz"); err == nil {
			response.Body.Close()
			if response.StatusCode < http.StatusMultipleChoices {
				return nil
			}
		}
		select {
		case <-time.After(readyPoll):
		case <-r.exited:
			return fmt.Errorf("%s exited; see %s", p.Name, p.LogPath())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready; see %s: %w", p.Name, p.LogPath(), ctx.Err())
		}
	}
}
