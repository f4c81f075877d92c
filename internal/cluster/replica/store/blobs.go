package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Large log entries, pieces of checkpoints and saved models are soon dropped. They go into blob files beside the tree, where no compaction
// copies them. Nearly all of the record is under leastBlob, and stays in the tree, where it compresses better. See journal/what-the-store-writes.md.
const (
	leastBlob  = 32 << 10
	blobSuffix = ".blob"
)

// mostBlobsInATable bounds the files that a few old values can keep on the disk: a compaction copies them out of any more. Tests lower it.
var mostBlobsInATable = 100

// separateValues takes effect once the database's format allows it.
func separateValues(options *pebble.Options) {
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: leastBlob, MaxBlobReferenceDepth: mostBlobsInATable,
			// No file is rewritten by itself. Pebble would panic at damage in it, and checkBlobs needs each to keep its name.
			TargetGarbageRatio: 1,
		}
	}
	// A file stays while any value in it is needed, and a row may be for years. So rows have files of their own.
	rows := pebble.KeyRange{Start: []byte{tagRow}, End: []byte{tagRow + 1}}
	options.Experimental.SpanPolicyFunc = pebble.MakeStaticSpanPolicyFunc(bytes.Compare, rows, pebble.SpanPolicy{})
}

// AllowBlobs raises the database's format for good. Releases before format 8 would not notice a missing blob file, so they must already refuse the disk.
func (p *Pebble) AllowBlobs() error {
	return p.db.RatchetFormatMajorVersion(pebble.FormatValueSeparation)
}

// checkBlobs refuses a database that lacks a blob file, or the end of one. Pebble checks only its tables as it opens.
func checkBlobs(fs vfs.FS, dir string, db *pebble.DB) error {
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	checked := map[uint64]bool{}
	for _, tables := range levels {
		for i := range tables {
			for _, id := range tables[i].GetBlobReferenceFiles() {
				if checked[uint64(id)] {
					continue
				}
				checked[uint64(id)] = true
				file, err := openBlob(fs, fs.PathJoin(dir, fmt.Sprintf("%06d%s", uint64(id), blobSuffix)))
				if err != nil {
					return err
				}
				if err := file.Close(); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// openBlob opens a blob file that ends in a sound footer. Its error for any other is ErrDamaged, and none that Pebble knows.
func openBlob(fs vfs.FS, path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.Open(path, options...)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, path)
	}
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{}) // it holds nothing but the file
	}
	if err == nil {
		return file, nil
	}
	if pebble.IsCorruptionError(err) {
		err = fmt.Errorf("%w: at the end of %s", ErrDamaged, path)
	}
	return nil, errors.Join(err, file.Close())
}

// checkingBlobs finds a blob file that is missing or has a bad footer before Pebble does, since Pebble panics at that.
type checkingBlobs struct{ vfs.FS }

func (fs checkingBlobs) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(path, blobSuffix) {
		return openBlob(fs.FS, path, options...)
	}
	return fs.FS.Open(path, options...)
}
