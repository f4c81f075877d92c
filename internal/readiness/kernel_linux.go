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
