package poll

import (
	"time"

	"golang.org/x/sys/unix"
)

// retrySteadily spares a connection that sends little from doubling its wait after each of the first six losses.
// Thousands that lose a packet together would otherwise retry together, and leave the network idle in between.
// A sandbox may refuse these options, which is no reason to refuse the connection.
func retrySteadily(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	// That applies only after slow start, which such a connection never leaves under BBR.
	_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
}

// Flight reports whether the peer's system has yet to acknowledge something
// that was sent on an attached connection, and the shortest round trip of late.
func (c *Conn) Flight() (unacknowledged bool, roundTrip time.Duration) {
	c.socket.mu.Lock()
	defer c.socket.mu.Unlock()
	info, err := unix.GetsockoptTCPInfo(c.socket.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return false, 0 // it has closed
	}
	// A packet that this machine's own queue refused counts as not sent.
	return info.Unacked > 0 || info.Notsent_bytes > 0, time.Duration(info.Min_rtt) * time.Microsecond
}
