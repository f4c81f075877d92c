//go:build linux

// Package rig is what the transport benchmarks share: their messages, and child processes to measure.
package rig

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// Process is a child that answers each line on its input with one on its output.
type Process struct {
	*exec.Cmd
	in  io.WriteCloser
	out *bufio.Reader
}

// Start runs a program with so many threads for Go. It ends when this process does.
func Start(threads int, program string, arguments ...string) *Process {
	cmd := exec.Command(program, arguments...)
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", threads))
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	p := &Process{cmd, Must(cmd.StdinPipe()), bufio.NewReader(Must(cmd.StdoutPipe()))}
	Check(cmd.Start())
	return p
}

// Line reads the next line.
func (p *Process) Line() string { return strings.TrimSpace(Must(p.out.ReadString('\n'))) }

// Ask sends a line and returns the answer.
func (p *Process) Ask(question string) string {
	Must(fmt.Fprintln(p.in, question))
	return p.Line()
}

// Stop kills the child.
func (p *Process) Stop() {
	Check(p.Process.Kill())
	_ = p.Wait() // it reports the kill
}

// CPU returns a process's user and system time so far.
func CPU(pid int) (total time.Duration) {
	for _, path := range Must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))) {
		var spent int64
		Must(fmt.Sscan(string(Must(os.ReadFile(path))), &spent))
		total += time.Duration(spent)
	}
	return total
}

// ResidentKiB leaves out the kernel's sockets, which are the same for every design.
func ResidentKiB(pid int) float64 {
	var size, resident int
	Must(fmt.Sscan(string(Must(os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid)))), &size, &resident))
	return float64(resident*os.Getpagesize()) / 1024
}

// Check ends a benchmark that has hit an error, since it has nothing to report.
func Check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// Must is Check for a call that also returns a value.
func Must[T any](value T, err error) T {
	Check(err)
	return value
}
