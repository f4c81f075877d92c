package store

import (
	"errors"
	"io"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// OpenCopy opens a copy of a database that is to be salvaged. It may cut the copy's write-ahead log short at
// its first damage. What that loses is then refused like any other loss, unless the operator has deleted the mark.
func OpenCopy(dir string, log *slog.Logger) (*Pebble, error) {
	// Damage that matters is met again, as an error, by the reads that follow.
	open := func() (*Pebble, error) { return OpenPebble(vfs.Default, dir, log, func(error) {}) }
	db, err := open()
	if !isBadChunk(err) {
		return db, err
	}
	logs, err := wal.Scan(wal.Dir{FS: vfs.Default, Dirname: dir})
	for i := 0; err == nil && i < len(logs); i++ {
		err = cutAtDamage(logs[i])
	}
	if err != nil {
		return nil, err
	}
	return open()
}

func isBadChunk(err error) bool {
	return errors.Is(err, record.ErrInvalidChunk) || errors.Is(err, record.ErrZeroedChunk)
}

func cutAtDamage(log wal.LogicalLog) error {
	reader := log.OpenForRead()
	defer reader.Close()
	for {
		next, at, err := reader.NextRecord()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		switch {
		case isBadChunk(err):
			return os.Truncate(at.PhysicalFile, at.Physical)
		case errors.Is(err, io.EOF), errors.Is(err, record.ErrUnexpectedEOF):
			return nil
		case err != nil:
			return err
		}
	}
}
