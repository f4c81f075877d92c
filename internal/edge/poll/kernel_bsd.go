//go:build darwin || dragonfly || freebsd || netbsd || openbsd

package poll

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// kernelQueue is a level-triggered kqueue.
type kernelQueue struct {
	fd     int
	events [groupSize]unix.Kevent_t
}

func newKernelQueue() (*kernelQueue, error) {
	fd, err := unix.Kqueue()
	return &kernelQueue{fd: fd}, os.NewSyscallError("kqueue", err)
}

func (q *kernelQueue) watch(fd int) error { return q.change(fd, unix.EV_ADD) }

// again is not needed, since wait returns a descriptor for as long as it can be read.
func (*kernelQueue) again(int) {}

func (q *kernelQueue) unwatch(fd int) { _ = q.change(fd, unix.EV_DELETE) }

func (q *kernelQueue) change(fd, action int) error {
	var changes [1]unix.Kevent_t
	unix.SetKevent(&changes[0], fd, unix.EVFILT_READ, action)
	_, err := unix.Kevent(q.fd, changes[:], nil, nil)
	return os.NewSyscallError("kevent", err)
}

// wait appends the descriptors that can be read.
func (q *kernelQueue) wait(ready []int, timeout time.Duration) []int {
	limit := unix.NsecToTimespec(timeout.Nanoseconds())
	n, _ := unix.Kevent(q.fd, nil, q.events[:], &limit) // only a signal can fail it
	for i := range n {
		ready = append(ready, int(q.events[i].Ident))
	}
	return ready
}

func (q *kernelQueue) close() { unix.Close(q.fd) }
