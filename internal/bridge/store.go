package bridge

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/base/durable"
)

// store keeps the memories of an account's thermostats. Saves are gathered, and share one write to the disk.
// It also locks the account's folder against a second bridge.
//
// One that fails keeps nothing from then on. Its bridge can go on, as one with an empty store can.
type store struct {
	dir   string
	log   *slog.Logger
	db    *pebble.DB
	batch *pebble.Batch
	// copied says that it is not known to be the very one that the account's last bridge used.
	copied bool
	// unsealed says that it is from version 0.8, which could not tell, or is empty.
	unsealed bool
	failed   atomic.Pointer[error]
}

// A copy of a file has another time of its last change, which no program can set. So a store has a file, and that file's time under a key that is no device's.
const sealFile, sealKey = "SEAL", "\x00seal"

// paceKey has the account's pace, aheadKey how far the dispatcher's clock is ahead of the host's, and runsKey when the bridge has lately run.
const paceKey, aheadKey, runsKey = "\x00pace", "\x00ahead", "\x00runs"

var errLocked = errors.New("another bridge is running")

// openStore fails only with errLocked.
func openStore(disk vfs.FS, dir string, log *slog.Logger) (*store, error) {
	s := &store{dir: dir, log: log, copied: true}
	db, err := s.openDatabase(disk)
	if errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("%w from %s", errLocked, dir)
	} else if err != nil {
		s.fail(err)
		return s, nil
	}
	s.db, s.batch = db, db.NewBatch()
	var sealed string
	if s.unsealed = !s.get(sealKey, &sealed); s.unsealed || sealed != s.seal() {
		// The seal is stored with the memories that say so.
		s.fail(durable.WriteFile(filepath.Join(dir, sealFile), nil))
		s.set(sealKey, s.seal())
	} else {
		s.copied = false
	}
	return s, nil
}

// openDatabase gives up at the first error in the background. The database would try again without end, as on a full disk.
func (s *store) openDatabase(disk vfs.FS) (*pebble.DB, error) {
	var db *pebble.DB
	var decided atomic.Bool
	outcome := make(chan error)
	listener := &pebble.EventListener{BackgroundError: func(err error) {
		if decided.CompareAndSwap(false, true) {
			outcome <- err
			select {} // nothing else stops it, and it keeps the folder locked
		}
		s.Errorf("background error: %s", err)
	}}
	go func() {
		// Older formats take damage in the middle of the write-ahead log for its end.
		opened, err := pebble.Open(s.dir, &pebble.Options{FS: disk, Logger: s, EventListener: listener, FormatMajorVersion: pebble.FormatTableFormatV6})
		if decided.CompareAndSwap(false, true) {
			db = opened
			outcome <- err
		}
	}()
	err := <-outcome
	return db, err
}

func (s *store) seal() string {
	var stat unix.Stat_t
	if unix.Stat(filepath.Join(s.dir, sealFile), &stat) != nil {
		return "none"
	}
	return fmt.Sprint(stat.Ctim.Nano())
}

// fail gives the store up, unless the error is nil.
func (s *store) fail(err error) {
	if err != nil && s.failed.CompareAndSwap(nil, new(fmt.Errorf("%s: %w; mend it or delete it, and restart the bridge", s.dir, err))) {
		_ = os.Remove(filepath.Join(s.dir, sealFile)) // it falls behind from now on, which the dispatcher's word shows too
	}
}

func (s *store) failure() error {
	if err := s.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// get reports whether there is such a value. One that makes no sense costs only its own key.
func (s *store) get(key string, into any) bool {
	if s.failure() != nil {
		return false
	}
	value, closer, err := s.db.Get([]byte(key))
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			s.fail(err)
		}
		return false
	}
	defer closer.Close()
	if err := json.Unmarshal(value, into); err != nil {
		s.log.Error("a thermostat's memory is damaged, and is taken from the servers' record", "device", key, "error", err)
		return false
	}
	return true
}

func (s *store) set(key string, value any) {
	if text, err := json.Marshal(value); s.failure() == nil {
		s.fail(errors.Join(err, s.batch.Set([]byte(key), text, nil)))
	}
}

func (s *store) load(id string) (m device.Memory, found bool) {
	if !s.get(id, &m) {
		return device.Memory{}, false
	}
	return m, true
}

// commit returns nil once all that has been saved is on the disk.
func (s *store) commit() (err error) {
	defer func() {
		if cause := recover(); cause != nil { // the database panics if it cannot begin a new log
			s.fail(fmt.Errorf("%v", cause))
			err = s.failure()
		}
	}()
	if s.failure() == nil && !s.batch.Empty() {
		s.fail(errors.Join(s.batch.Commit(pebble.Sync), s.batch.Close()))
		s.batch = s.db.NewBatch()
	}
	return s.failure()
}

func (s *store) close() error {
	if s.failed.Load() != nil { // the database may be in any state, and the process is ending
		return nil
	}
	return errors.Join(s.batch.Close(), s.db.Close())
}

// memoryOf is one thermostat's part of a store. What it saves is not durable until the next commit, and nothing leaves before that.
type memoryOf struct {
	*store
	id string
}

// Save implements device.Store. The next commit tells of any failure.
func (m memoryOf) Save(memory *device.Memory) error {
	m.set(m.id, memory)
	return nil
}

// Infof, Errorf and Fatalf implement pebble.Logger.
func (s *store) Infof(string, ...any)              {}
func (s *store) Errorf(format string, args ...any) { s.log.Error(fmt.Sprintf(format, args...)) }
func (s *store) Fatalf(format string, args ...any) { s.fail(fmt.Errorf(format, args...)) }
