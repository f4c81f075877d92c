package poll

import (
	"cmp"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"northmere.example/rebound/internal/base/quiet"
)

// kernelBufferBytes bounds what the system holds for a connection, in each direction.
const kernelBufferBytes = 32 << 10

// ErrSlowPeer means that a peer stopped reading.
var ErrSlowPeer = errors.New("peer is not reading")

// errDrained ends a read when the bytes that have arrived are used up. crypto/tls
// takes it for a timeout, after which it resumes even in the middle of a record.
var errDrained error = drained{}

type drained struct{}

func (drained) Error() string   { return "no more data yet" }
func (drained) Timeout() bool   { return true }
func (drained) Temporary() bool { return true }

// socket is the net.Conn under TLS. It passes calls to a transport until
// detach, and then reads from bytes that the loop fetched and writes without waiting.
type socket struct {
	arrived []byte

	// mu keeps writers off a descriptor that is being closed, and so may be reused.
	mu        sync.Mutex
	transport Transport // nil once detached
	fd        int       // -1 unless detached and open
	cause     error     // why it is closing
}

// detach trades the transport for a copy of its descriptor that the Go runtime does not watch.
func (s *socket) detach() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	raw, err := s.transport.SyscallConn()
	if err != nil {
		return err
	}
	var copyErr error
	err = raw.Control(func(fd uintptr) { s.fd, copyErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	s.transport.Close()
	s.transport = nil
	if err := cmp.Or(err, copyErr); err != nil {
		s.fd = -1
		return err
	}
	retrySteadily(s.fd)
	return cmp.Or(
		unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUF, kernelBufferBytes),
		unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, kernelBufferBytes))
}

// fill makes one read into room, for Read to hand out.
func (s *socket) fill(room []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cause != nil {
		return s.cause
	}
	switch n, err := quiet.Receive(s.fd, room); {
	case errors.Is(err, unix.EAGAIN):
	case err != nil:
		return err
	case n == 0:
		return io.EOF
	default:
		s.arrived = room[:n]
	}
	return nil
}

func (s *socket) Read(b []byte) (int, error) {
	if s.transport != nil { // only the reading goroutine changes it
		return s.transport.Read(b)
	}
	if len(s.arrived) == 0 {
		return 0, errDrained
	}
	n := copy(b, s.arrived)
	s.arrived = s.arrived[n:]
	return n, nil
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	if transport := s.transport; transport != nil {
		s.mu.Unlock()
		return transport.Write(b)
	}
	defer s.mu.Unlock()
	if s.fd < 0 {
		return 0, net.ErrClosed
	}
	n, err := quiet.Send(s.fd, b)
	if errors.Is(err, unix.EAGAIN) || err == nil && n < len(b) {
		err = ErrSlowPeer
	}
	return max(0, n), err
}

// blame records why the socket is closing, unless that is known.
func (s *socket) blame(cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cause = cmp.Or(s.cause, cause, net.ErrClosed)
}

// shutdown ends the connection but keeps a detached descriptor, which becomes ready, for its loop to release.
func (s *socket) shutdown(cause error) {
	s.blame(cause)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.transport != nil {
		s.transport.Close()
	} else if s.fd >= 0 {
		_ = unix.Shutdown(s.fd, unix.SHUT_RDWR) // fails only if the peer has gone, which also makes it ready
	}
}

// release closes the descriptor and returns the first cause.
func (s *socket) release(cause error) error {
	s.shutdown(cause)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd >= 0 {
		unix.Close(s.fd)
		s.fd = -1
	}
	return s.cause
}

func (s *socket) Close() error { s.shutdown(net.ErrClosed); return nil }

// Deadlines and addresses are the transport's business; TLS does not depend on them.

func (*socket) SetDeadline(time.Time) error      { return nil }
func (*socket) SetReadDeadline(time.Time) error  { return nil }
func (*socket) SetWriteDeadline(time.Time) error { return nil }
func (*socket) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*socket) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
