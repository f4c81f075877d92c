package prefetch

import (
	"testing"

	"golang.org/x/sys/unix"
)

// Callers hold no lock and check for nothing, so a prefetch that read memory would race, or crash as it would here.
func TestNothingIsRead(t *testing.T) {
	forbidden, err := unix.Mmap(-1, 0, unix.Getpagesize(), unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	Bytes(forbidden)
	Bytes(nil)
	String("")
	Value[[1000]byte](nil)
	if err := unix.Munmap(forbidden); err != nil {
		t.Fatal(err)
	}
}
