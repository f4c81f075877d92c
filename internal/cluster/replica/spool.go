package replica

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/internal/cluster/replica/store"
)

// spoolLeaves is how much of the disk a spool leaves free. A backup, or a copy for another server, must never stop this one.
const spoolLeaves = 2 * reserveBytes

// spool is a file for as long as the disk has room to spare, and keeps the rest in memory.
type spool struct {
	vfs.File
	hasRoom func(bytes int) bool
	onDisk  int64
	rest    []byte
}

// newSpool's file is in the data directory and has no name, so that even a crash frees it.
func (n *Node) newSpool() (store.Spool, error) {
	n.spooling.Lock()
	defer n.spooling.Unlock()
	fs := n.config.FS
	path := fs.PathJoin(n.config.Dir, "spool")
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := fs.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &spool{File: file, hasRoom: func(bytes int) bool {
		usage, err := fs.GetDiskUsage(n.config.Dir)
		return err == nil && usage.AvailBytes >= spoolLeaves+uint64(bytes)
	}}, nil
}

func (s *spool) Write(p []byte) (int, error) {
	if len(s.rest) > 0 || !s.hasRoom(len(p)) {
		s.rest = append(s.rest, p...)
		return len(p), nil
	}
	n, err := s.File.Write(p)
	s.onDisk += int64(n)
	return n, err
}

func (s *spool) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < s.onDisk {
		n, err = s.File.ReadAt(p[:min(int64(len(p)), s.onDisk-offset)], offset)
		if err != nil || n == len(p) {
			return n, err
		}
	}
	more, err := bytes.NewReader(s.rest).ReadAt(p[n:], offset+int64(n)-s.onDisk)
	return n + more, err
}
