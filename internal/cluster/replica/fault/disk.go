// Package fault wraps a server's disk and network so that a simulation can
// break them. Only clusters founded for simulation are given these wrappers.
package fault

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is a file system that keeps written bytes in the process's memory until
// they are synced or their file is closed. Killing the process then loses what
// a power cut would. Changes to directories are not held back.
type Disk struct {
	vfs.FS
	syncDelay atomic.Int64
	full      atomic.Bool
}

// NewDisk wraps a file system.
func NewDisk(fs vfs.FS) *Disk { return &Disk{FS: fs} }

// SetSyncDelay makes every sync take that much longer.
func (d *Disk) SetSyncDelay(delay time.Duration) { d.syncDelay.Store(int64(delay)) }

// SetFull sets whether the disk reports that it has no room left.
func (d *Disk) SetFull(full bool) { d.full.Store(full) }

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if d.full.Load() {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.Create(name, category))
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.ReuseForWrite(oldName, newName, category))
}

// Unwrap implements vfs.FS.
func (d *Disk) Unwrap() vfs.FS { return d.FS }

func (d *Disk) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &volatileFile{File: file, disk: d}, nil
}

// volatileFile is a file that is written from start to end and not read meanwhile, as Pebble's are.
type volatileFile struct {
	vfs.File
	disk     *Disk
	mu       sync.Mutex
	unsynced []*chunk // all full but the last
}

// chunk is a pooled buffer, so that a burst of writes is copied once and its memory then let go.
type chunk struct {
	bytes [256 << 10]byte
	used  int
}

var chunks = sync.Pool{New: func() any { return new(chunk) }}

func (f *volatileFile) Write(b []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for rest := b; len(rest) > 0; {
		if n := len(f.unsynced); n == 0 || f.unsynced[n-1].used == len(chunk{}.bytes) {
			f.unsynced = append(f.unsynced, chunks.Get().(*chunk))
		}
		last := f.unsynced[len(f.unsynced)-1]
		copied := copy(last.bytes[last.used:], rest)
		last.used, rest = last.used+copied, rest[copied:]
	}
	return len(b), nil
}

func (f *volatileFile) Sync() error     { return f.sync(f.File.Sync) }
func (f *volatileFile) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo promises no durability, and gives none.
func (f *volatileFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *volatileFile) Close() error {
	if err := f.writeBack(); err != nil {
		f.File.Close()
		return err
	}
	return f.File.Close()
}

func (f *volatileFile) sync(underlying func() error) error {
	time.Sleep(time.Duration(f.disk.syncDelay.Load()))
	if err := f.writeBack(); err != nil {
		return err
	}
	return underlying()
}

func (f *volatileFile) writeBack() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range f.unsynced {
		if err == nil {
			_, err = f.File.Write(c.bytes[:c.used])
		}
		c.used = 0
		chunks.Put(c)
	}
	f.unsynced = nil
	return err
}
