//go:build !linux

package quiet

import "golang.org/x/sys/unix"

// Receive reads from a non-blocking socket. Only Linux has a raw call for it.
func Receive(fd int, b []byte) (int, error) { return unix.Read(fd, b) }

// Send writes to a non-blocking socket.
func Send(fd int, b []byte) (int, error) { return unix.Write(fd, b) }
