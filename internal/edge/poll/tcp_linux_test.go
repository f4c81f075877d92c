package poll

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func descriptor(c *Conn) int {
	c.socket.mu.Lock()
	defer c.socket.mu.Unlock()
	return c.socket.fd
}

func TestAttachedConnectionsRetrySteadily(t *testing.T) {
	poller := New(nil)
	defer poller.Close()
	_, server := connect(t, poller)
	fd := descriptor(server.conn)
	linear := must(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS))
	if control := must(unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)); linear != 1 || !strings.HasPrefix(control, "reno") {
		t.Errorf("linear timeouts are %d, under %q", linear, control)
	}
}

func TestFlightShowsWhatThePeerHasNotAcknowledged(t *testing.T) {
	poller := New(nil)
	defer poller.Close()
	_, server := connect(t, poller)
	await := func(want bool) {
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(time.Millisecond) {
			if got, _ := server.conn.Flight(); got == want {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("unacknowledged never became %v", want)
			}
		}
	}
	await(false)
	// The peer does not read, so in the end its system takes no more.
	for filler := make([]byte, 4096); ; {
		if _, err := unix.Write(descriptor(server.conn), filler); err != nil {
			break
		}
	}
	await(true)
}
