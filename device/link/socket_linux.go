package link

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// sharePorts keeps the choice of a local port cheap in a process with many links.
// Both options are hints, which older kernels refuse without harm.
func sharePorts(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		// Choose the port when the gateway is known, so that one port can serve several.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		// Naming any range, here all from 1 up, stops the kernel from trying every even port before an odd one.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, 1)
	})
}

// limitUnacknowledged ends a connection whose other end takes nothing of what is sent for so long. If that cannot be set, pings find out later.
func limitUnacknowledged(conn syscall.Conn, limit time.Duration) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
		})
	}
}
