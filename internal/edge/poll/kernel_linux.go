package poll

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelQueue is an edge-triggered epoll instance. A level-triggered one would look
// at each socket again in the next turn, when it has left the cache.
type kernelQueue struct {
	fd     int
	events [groupSize]unix.EpollEvent
}

func newKernelQueue() (*kernelQueue, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &kernelQueue{fd: fd}, os.NewSyscallError("epoll_create1", err)
}

func (q *kernelQueue) watch(fd int) error { return q.change(fd, unix.EPOLL_CTL_ADD) }

// again has the next wait return a descriptor if it can still be read. It fails only for one that is gone.
func (q *kernelQueue) again(fd int) { _ = q.change(fd, unix.EPOLL_CTL_MOD) }

// unwatch is needed because closing does not remove a socket that a forking child still shares.
func (q *kernelQueue) unwatch(fd int) { _ = q.change(fd, unix.EPOLL_CTL_DEL) }

func (q *kernelQueue) change(fd, action int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(q.fd, action, fd, &event))
}

// wait appends the descriptors that can be read.
func (q *kernelQueue) wait(ready []int, timeout time.Duration) []int {
	// A call that cannot block is made raw, for the reason that package quiet gives.
	found, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(q.fd), uintptr(unsafe.Pointer(&q.events)), groupSize, 0, 0, 0)
	n := int(found)
	if n == 0 && timeout > 0 || errno != 0 {
		n, _ = unix.EpollWait(q.fd, q.events[:], int(timeout.Milliseconds())) // only a signal can fail it
	}
	for i := range n {
		fd := int(q.events[i].Fd)
		if q.events[i].Events != unix.EPOLLIN {
			q.again(fd) // the end of the stream may lie behind data
		}
		ready = append(ready, fd)
	}
	return ready
}

func (q *kernelQueue) close() { unix.Close(q.fd) }
