package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// connectionsOf looks at each socket of a child process, since TLS hides who is calling.
// /proc/net/tcp would say the same, but takes seconds on a busy machine, and servers' own calls would wait for it.
func connectionsOf(pid int) (map[ports]bool, error) {
	child, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(child)
	files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	made := map[ports]bool{}
	for _, file := range files {
		number, _ := strconv.Atoi(file.Name()) // they are all numbers
		copied, err := unix.PidfdGetfd(child, number, 0)
		if errors.Is(err, unix.EBADF) {
			continue // it has been closed since
		} else if err != nil {
			return nil, err
		}
		near, _ := unix.Getsockname(copied) // nil if it is no connection
		far, _ := unix.Getpeername(copied)
		unix.Close(copied)
		if from, ok := near.(*unix.SockaddrInet4); ok {
			if to, ok := far.(*unix.SockaddrInet4); ok {
				made[ports{from.Port, to.Port}] = true
			}
		}
	}
	return made, err
}
