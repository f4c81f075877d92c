package readiness

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelQueue is a level-triggered epoll instance.
type kernelQueue struct {
	fd     int
	events [turnSize]unix.EpollEvent
}

func newKernelQueue() (*kernelQueue, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &kernelQueue{fd: fd}, os.NewSyscallError("epoll_create1", err)
}

func (q *kernelQueue) watch(fd int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(q.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

// unwatch is needed because closing does not remove a socket that a forking child still shares.
func (q *kernelQueue) unwatch(fd int) { _ = unix.EpollCtl(q.fd, unix.EPOLL_CTL_DEL, fd, nil) }

// wait appends the descriptors that can be read.
func (q *kernelQueue) wait(ready []int, timeout time.Duration) []int {
	found, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(q.fd), uintptr(unsafe.Pointer(&q.events)), turnSize, 0, 0, 0)
	n := int(found)
	if n == 0 || errno != 0 {
		n, _ = unix.EpollWait(q.fd, q.events[:], int(timeout.Milliseconds())) // only a signal can fail it
	}
	for i := range n {
		ready = append(ready, int(q.events[i].Fd))
	}
	return ready
}

func (q *kernelQueue) close() { unix.Close(q.fd) }

// Calls that cannot block are made raw. An ordinary one wakes the runtime's
// monitor thread, which then polls every 20 µs for as long as the turn lasts.

func read(fd int, b []byte) (int, error)  { return transfer(unix.SYS_READ, fd, b) }
func write(fd int, b []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, b) }

func transfer(call uintptr, fd int, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
