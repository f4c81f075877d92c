package bridge

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"northmere.example/rebound/device"
)

// store keeps the memories of an account's thermostats. Saves are gathered, and share one write to the disk.
// It also locks the account's folder against a second bridge.
type store struct {
	db    *pebble.DB
	batch *pebble.Batch
}

func openStore(dir string, log *slog.Logger) (*store, error) {
	// Older formats take damage in the middle of the write-ahead log for its end.
	db, err := pebble.Open(dir, &pebble.Options{Logger: storeLog{log}, FormatMajorVersion: pebble.FormatTableFormatV6})
	if errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("another bridge is running from %s", dir)
	} else if err != nil {
		return nil, fmt.Errorf("opening %s: %w; if it is damaged, it may be deleted", dir, err)
	}
	return &store{db, db.NewBatch()}, nil
}

func (s *store) load(id string) (m device.Memory, err error) {
	value, closer, err := s.db.Get([]byte(id))
	if errors.Is(err, pebble.ErrNotFound) {
		return m, nil
	} else if err != nil {
		return m, err
	}
	defer closer.Close()
	return m, json.Unmarshal(value, &m)
}

// commit returns once all that has been saved is on the disk.
func (s *store) commit() error {
	if s.batch.Empty() {
		return nil
	}
	err := errors.Join(s.batch.Commit(pebble.Sync), s.batch.Close())
	s.batch = s.db.NewBatch()
	return err
}

func (s *store) close() error { return errors.Join(s.batch.Close(), s.db.Close()) }

// memoryOf is one thermostat's part of a store. What it saves is not durable until the next commit, and nothing leaves before that.
type memoryOf struct {
	*store
	id string
}

// Save implements device.Store.
func (m memoryOf) Save(memory *device.Memory) error {
	value, err := json.Marshal(memory)
	if err != nil {
		return err
	}
	return m.batch.Set([]byte(m.id), value, nil)
}

type storeLog struct{ *slog.Logger }

func (l storeLog) Infof(string, ...any)              {}
func (l storeLog) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

func (l storeLog) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	os.Exit(1)
}
