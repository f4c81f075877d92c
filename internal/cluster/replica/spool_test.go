package replica

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// smallDisk has so many bytes free, less what a spool has put on it.
type smallDisk struct {
	vfs.FS
	free func() uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free()}, nil
}

func TestASpoolLeavesTheDiskItsRoomAndLosesNothing(t *testing.T) {
	want := make([]byte, 5000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	for _, spare := range []int64{-1 << 20, 0, 700, 2345, 1 << 20} {
		var file vfs.File
		written := func() int64 {
			info, _ := file.Stat()
			return info.Size()
		}
		n := &Node{config: Config{Dir: t.TempDir(), FS: smallDisk{vfs.Default, func() uint64 { return uint64(spoolLeaves + spare - written()) }}}}
		s, err := n.newSpool()
		if err != nil {
			t.Fatal(err)
		}
		file = s.(*spool).File
		if _, err := io.CopyBuffer(s, struct{ io.Reader }{bytes.NewReader(want)}, make([]byte, 700)); err != nil {
			t.Fatal(err)
		}
		if got := written(); got > max(spare, 0) || got <= min(spare, int64(len(want)))-700 {
			t.Errorf("with %d bytes to spare, %d went to the disk", spare, got)
		}
		if err := iotest.TestReader(io.NewSectionReader(s, 0, int64(len(want))), want); err != nil {
			t.Errorf("with %d bytes to spare: %v", spare, err)
		}
		_ = s.Close()
	}
}
