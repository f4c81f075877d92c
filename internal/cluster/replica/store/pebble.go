package store

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble is the KV of a real server.
type Pebble struct {
	db    *pebble.DB
	chain chain
	mark  mark
	// failed is told of the damage that a scan meets. Pebble itself reports none in a blob file.
	failed func(error)
}

// OpenPebble opens or creates the database in dir. One with anything missing is refused, and left as it is.
// Damage to data at rest shows only when it is read, which may be by a compaction. failed is told then,
// and of writes that keep failing in the background. The database must not be used after that.
func OpenPebble(fs vfs.FS, dir string, log *slog.Logger, failed func(error)) (*Pebble, error) {
	if err := checkWhole(fs, dir, pebbleOptions(fs, log, failed)); err != nil {
		return nil, err
	}
	var opened atomic.Bool
	options := pebbleOptions(fs, log, failed)
	work := &background{log: log, stop: func(err error) {
		if !opened.Load() && !errors.Is(err, ErrDamaged) {
			options.Logger.Fatalf("%v", err) // opening waits for a flush
		}
		failed(fmt.Errorf("the disk failed: %w", err))
	}}
	work.listen(options.EventListener)
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, classifyOpening(err)
	}
	p := &Pebble{db: db, failed: failed}
	if err = p.verify(); err == nil {
		err = p.mark.open(fs, dir, p.chain.length())
	}
	if err == nil {
		// A new database's first write-ahead log predates the format. Flushing starts another.
		err = db.Flush()
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	opened.Store(true)
	return p, nil
}

func pebbleOptions(fs vfs.FS, log *slog.Logger, failed func(error)) *pebble.Options {
	options := &pebble.Options{
		FS:     checkingBlobs{fs},
		Logger: pebbleLogger{log},
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			failed(fmt.Errorf("%w: in %s", ErrDamaged, info.Path))
		}},
		// Older formats take damage in the middle of the write-ahead log for its end.
		FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize:          64 << 20,
		// A burst is absorbed in memory and level 0, and compacted afterwards.
		MemTableSize:                32 << 20,
		MemTableStopWritesThreshold: 8,
		L0StopWritesThreshold:       1000,
		// Most of what is written is log entries and checkpoints, which are soon dropped. With a dozen
		// flushes between compactions, and one level below them, few are copied before that.
		L0CompactionThreshold:     24,
		L0CompactionFileThreshold: 2000, // a flush makes dozens of files, so the usual 500 would come first
		LBaseMaxBytes:             1 << 30,

		BlockPropertyCollectors: []func() pebble.BlockPropertyCollector{markBlocks},
	}
	SetLayout(options)
	return options
}

// SetLayout has a database pack its files as a server's does.
func SetLayout(options *pebble.Options) {
	separateValues(options)
	// Each booking of a transformer repeats much of the last, so a block should hold several.
	options.Levels[0].BlockSize = 32 << 10
	// What outlasts level 0 is nearly all the record, which stays, and is worth a slower compression.
	tight := *block.BalancedCompression
	tight.AdaptiveReductionCutoffPercent = 0
	for level := 1; level < len(options.Levels); level++ {
		options.Levels[level].BlockSize = 64 << 10
		options.Levels[level].Compression = func() *block.CompressionProfile { return &tight }
	}
}

// verify refuses a history with a hole in it.
func (p *Pebble) verify() error {
	view := p.View()
	defer view.Close()
	if err := p.chain.verify(view); err != nil {
		return err
	}
	// Opening has put the last link in a table, which the new manifest can lose. The next link shows it if so.
	return p.NewBatch().Commit(true)
}

// classifyOpening takes any failure that is not the system's for damage. Pebble marks only some: not a table of the wrong size.
func classifyOpening(err error) error {
	if _, system := errors.AsType[syscall.Errno](err); system || errors.Is(err, os.ErrPermission) {
		return classify(err)
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

func classify(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, record.ErrInvalidChunk) || errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// Close closes the database. Every View must have been closed.
func (p *Pebble) Close() error { return errors.Join(p.db.Close(), p.mark.close()) }

// NewBatch implements KV.
func (p *Pebble) NewBatch() Batch { return &pebbleBatch{owner: p, batch: p.db.NewBatch()} }

// View implements KV.
func (p *Pebble) View() View { return pebbleView{p.db.NewSnapshot(), p.failed} }

type pebbleBatch struct {
	owner *Pebble
	batch *pebble.Batch
	err   error
}

func (b *pebbleBatch) Put(key, value []byte) {
	b.err = errors.Join(b.err, b.batch.Set(key, value, nil))
}

func (b *pebbleBatch) DeleteRange(from, until []byte) {
	b.err = errors.Join(b.err, b.batch.DeleteRange(from, until, nil))
}

func (b *pebbleBatch) Commit(sync bool) error {
	defer b.batch.Close()
	if b.err != nil {
		return b.err
	}
	if err := b.owner.chain.commit(b.batch); err != nil || !sync {
		return err
	}
	// The sync is a write of its own, so that other batches need not wait for it.
	links := b.owner.chain.length()
	if err := b.owner.db.LogData(nil, pebble.Sync); err != nil {
		return err
	}
	return b.owner.mark.raise(links)
}

type pebbleView struct {
	snapshot *pebble.Snapshot
	failed   func(error)
}

func (v pebbleView) Scan(from, until []byte, visit func(key, value []byte) bool) error {
	iterator, err := v.snapshot.NewIter(within(from, until))
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if value, err := iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	if err = classify(iterator.Close()); errors.Is(err, ErrDamaged) { // closing reports any error met on the way
		v.failed(err)
	}
	return err
}

func (v pebbleView) Close() { v.snapshot.Close() }

type pebbleLogger struct{ log *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.log.Debug("storage", "detail", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Error("storage", "detail", fmt.Sprintf(format, args...))
}

// Fatalf must not return: Pebble would report the failed write as done.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.log.Error("stopping because the disk failed: if it is full, make room and restart; if it is damaged, restart with an empty data directory",
		"detail", fmt.Sprintf(format, args...))
	os.Exit(1)
}
