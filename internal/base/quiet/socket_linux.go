package quiet

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Receive reads from a non-blocking socket.
func Receive(fd int, b []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, b) }

// Send writes to a non-blocking socket.
func Send(fd int, b []byte) (int, error) { return transfer(unix.SYS_SENDTO, fd, b) }

// transfer takes the socket calls, which skip the checks that read and write make on a file.
func transfer(call uintptr, fd int, b []byte) (int, error) {
	for {
		n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), 0, 0, 0)
		if errno == 0 {
			return int(n), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}
