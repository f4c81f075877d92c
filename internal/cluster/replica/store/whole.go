package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// markFile is the name of the mark, in the database's directory.
const markFile = "synced"

// mark keeps, outside the database, how many links of the chain are known to have been synced.
//
// Pebble takes a write-ahead log that is missing, shortened, or damaged in its last block for one that
// a crash cut off. The mark tells them apart. It is written after each sync and is not synced itself, so a
// crash can leave it behind the database but never ahead. It holds no data: a store that has none is given one.
type mark struct {
	mu    sync.Mutex
	file  vfs.File
	links uint64
}

func encodeMark(links uint64) []byte {
	b := binary.BigEndian.AppendUint64(nil, links)
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// readMark returns zero if there is none, or a crash came before its first write.
func readMark(fs vfs.FS, dir string) (links uint64, err error) {
	file, err := fs.Open(fs.PathJoin(dir, markFile))
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer file.Close()
	b, err := io.ReadAll(file)
	if err != nil || len(b) == 0 {
		return 0, err
	}
	if len(b) < 8 || !slices.Equal(b, encodeMark(binary.BigEndian.Uint64(b))) {
		return 0, fmt.Errorf("%w: in the file %s", ErrDamaged, markFile)
	}
	return binary.BigEndian.Uint64(b), nil
}

func (m *mark) open(fs vfs.FS, dir string, links uint64) (err error) {
	if m.file, err = fs.OpenReadWrite(fs.PathJoin(dir, markFile), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	return errors.Join(m.raise(links), m.file.Sync())
}

// raise does nothing until the mark is open.
func (m *mark) raise(links uint64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.file == nil || links <= m.links {
		return nil
	}
	m.links = links
	_, err := m.file.WriteAt(encodeMark(links), 0)
	return err
}

func (m *mark) close() error {
	if m.file == nil {
		return nil
	}
	return errors.Join(m.file.Sync(), m.file.Close())
}

// checkWhole refuses a database that has lost anything, and changes none of its files. Opening
// it for writing would: Pebble deletes each table that its manifest does not list, and the logs that it has read.
func checkWhole(fs vfs.FS, dir string, options *pebble.Options) error {
	names, err := fs.List(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	// Pebble has no error of its own for this.
	marker, _ := atomicfs.ReadMarker(fs, dir, "format-version") // opening reports one that cannot be read
	if format, _ := strconv.ParseUint(marker, 10, 32); format > uint64(pebble.FormatNewest) {
		return fmt.Errorf("%w: a later release has written it, in storage format %d, and this one reads up to %d; start that release again", ErrFormat, format, uint64(pebble.FormatNewest))
	}
	has := func(suffix string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })
	}
	synced, err := readMark(fs, dir)
	switch {
	case err != nil:
		return err
	case synced == 0 && !has(".sst"):
		return nil // the first opening never finished
	case !has(".log"):
		return fmt.Errorf("%w: its write-ahead log, a file that ends in .log, is missing", ErrDamaged)
	}
	options.ReadOnly = true
	db, err := pebble.Open(dir, options)
	if err != nil {
		return classifyOpening(err)
	}
	view, found := pebbleView{db.NewSnapshot(), func(error) {}}, new(chain)
	if err = found.verify(view); err == nil && found.next < synced {
		err = fmt.Errorf("%w: the last %d writes that were synced are gone; a file is missing, shortened or has a bad checksum", ErrDamaged, synced-found.next)
	}
	if view.Close(); err == nil {
		err = checkBlobs(fs, dir, db)
	}
	return errors.Join(err, db.Close())
}
