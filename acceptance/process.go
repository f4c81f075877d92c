package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// process is a program of the product's that runs from a directory, and may be started again and again.
type process struct {
	program, command string
	name, dir, log   string
	wires            []wire // stand at its addresses while it runs

	cmd    *exec.Cmd
	exited chan struct{}
	paused bool
}

func (p *process) start() error {
	log, err := os.OpenFile(p.log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.program, p.command, "--dir", p.dir, "--stop-with-stdin")
	cmd.Stdout, cmd.Stderr = log, log
	if _, err := cmd.StdinPipe(); err != nil {
		return err
	}
	takeUp, err := layAll(p.wires)
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		takeUp()
		return err
	}
	exited := make(chan struct{})
	p.cmd, p.exited = cmd, exited
	go func() {
		_ = cmd.Wait() // most are killed
		takeUp()
		close(exited)
	}()
	return nil
}

func (p *process) running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) awaitExit(reason string) error {
	select {
	case <-p.exited:
		return nil
	case <-time.After(recoveryLimit):
		return fmt.Errorf("%s, and it did not exit", reason)
	}
}

// signal does nothing to a process that has exited.
func (p *process) signal(signal syscall.Signal) { _ = p.cmd.Process.Signal(signal) }

func (p *process) end(signal syscall.Signal) {
	p.signal(signal)
	<-p.exited
}

func (p *process) panicked() bool {
	log, _ := os.ReadFile(p.log)
	return bytes.Contains(log, []byte("\ngoroutine "))
}

// The faults that any process can suffer. Each returns the way to undo it.

func (p *process) kill() (func() error, error) {
	p.end(syscall.SIGKILL)
	return p.start, nil
}

func (p *process) terminate() (func() error, error) {
	p.end(syscall.SIGTERM)
	return p.start, nil
}

func (p *process) pause() (func() error, error) {
	p.signal(syscall.SIGSTOP)
	p.paused = true
	return func() error {
		p.signal(syscall.SIGCONT)
		p.paused = false
		return nil
	}, nil
}

// vanish is a machine's loss of power as others see it: silence, with no connection closed until it is back.
func (p *process) vanish() (func() error, error) {
	_, err := p.pause()
	return func() error {
		p.end(syscall.SIGKILL)
		p.paused = false
		return p.start()
	}, err
}
