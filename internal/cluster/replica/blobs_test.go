package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
)

var ballast = bytes.Repeat([]byte("\nballast"), 5000)

// bulky is a list whose pieces, and a further row for each item, are large enough for blob files.
type bulky struct{ *list }

func (b bulky) Apply(e replica.Entry, rows replica.Rows) any {
	item, _, _ := bytes.Cut(e.Data, []byte("\n"))
	rows.Put(append([]byte("z"), item...), ballast)
	return b.list.Apply(e, rows)
}

func (b bulky) Snapshot(put func([]byte) error) error {
	return b.list.Snapshot(func(item []byte) error { return put(slices.Concat(item, ballast)) })
}

func (b bulky) Restore(pieces replica.Pieces) error {
	return b.list.Restore(func(visit func([]byte) error) error {
		return pieces(func(piece []byte) error { return visit(bytes.TrimSuffix(piece, ballast)) })
	})
}

func blobFiles(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List("data")
	check(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".blob") })
}

const bulkyItems = 12

// bulkyServer returns a stopped cluster of one, whose disk has been marked with a level, and has all its data in tables and blob files.
func bulkyServer(t *testing.T, level wire.Level) (*cluster, *server) {
	c := newCluster(t, 1, 1)
	c.adjust = func(config *replica.Config) {
		config.Machines[0], config.CheckpointBytes = bulky{config.Machines[0].(*list)}, 3*len(ballast)
	}
	s := c.servers[0]
	c.start(s)
	c.awaitReady()
	check(t, s.RaiseVersion(int64(level)))
	for i := range bulkyItems {
		item := string(rune('a' + i))
		_, err := c.leader(0).Propose(c.ctx, 0, slices.Concat([]byte(item), ballast))
		check(t, err)
		c.acknowledged[0] = append(c.acknowledged[0], item)
	}
	c.write(60) // the log is dropped only well after a checkpoint
	for range 2 {
		c.verify()
		c.stop(s)
		c.start(s)
	}
	c.stop(s)
	return c, s
}

func TestADiskHasNoBlobFilesBelowLevel8(t *testing.T) {
	t.Parallel()
	if _, s := bulkyServer(t, wire.Format7); len(blobFiles(t, s.fs)) > 0 {
		t.Errorf("it has %v, so it cannot go back to the last release", blobFiles(t, s.fs))
	}
}

// spoil changes a byte in each block of a blob file, and leaves its footer sound.
func spoil(t *testing.T, fs vfs.FS, name string) {
	file, err := fs.OpenReadWrite("data/"+name, vfs.WriteCategoryUnspecified)
	check(t, err)
	info, err := file.Stat()
	check(t, err)
	for at := int64(0); at < info.Size()-100; at += 50 {
		var b [1]byte
		_, readErr := file.ReadAt(b[:], at)
		_, err = file.WriteAt([]byte{^b[0]}, at)
		check(t, errors.Join(readErr, err))
	}
	check(t, errors.Join(file.Sync(), file.Close()))
}

func salvage(t *testing.T, fs vfs.FS) ([]byte, error) {
	dir := filepath.Join(t.TempDir(), "data")
	_, err := vfs.Clone(fs, vfs.Default, "data", dir)
	check(t, err)
	lock, err := vfs.Default.Create(filepath.Join(dir, "LOCK"), vfs.WriteCategoryUnspecified)
	check(t, err)
	check(t, lock.Close())
	var backup bytes.Buffer
	err = replica.Salvage(replica.Config{Dir: dir, Machines: []replica.StateMachine{bulky{new(list)}}, Log: slog.New(slog.DiscardHandler)}, t.TempDir(), &backup)
	return backup.Bytes(), err
}

func TestASalvageHasAllThatIsInBlobFilesOrNamesTheDamage(t *testing.T) {
	t.Parallel()
	_, s := bulkyServer(t, wire.Format8)
	whole, err := salvage(t, s.fs)
	if check(t, err); bytes.Count(whole, ballast) < 2*bulkyItems {
		t.Fatalf("the backup has only %d large values", bytes.Count(whole, ballast))
	}
	refused := 0
	for _, name := range blobFiles(t, s.fs) {
		spoiled, lacking := s.copyDisk(), s.copyDisk()
		spoil(t, spoiled, name)
		check(t, lacking.Remove("data/"+name))
		for _, fs := range []vfs.FS{spoiled, lacking} {
			if got, err := salvage(t, fs); errors.Is(err, replica.ErrDamaged) {
				refused++
			} else if err != nil || !bytes.Equal(got, whole) {
				t.Errorf("with %s harmed it gave %d bytes of %d, and %v", name, len(got), len(whole), err)
			}
		}
	}
	if refused < 4 {
		t.Errorf("only %d were refused, of the rows' and the state's files", refused)
	}
}

func TestDamageInABlobFileStopsAServerBeforeItSpreads(t *testing.T) {
	for name, read := range map[string]func(c *cluster, s *server) (whole bool){
		"a backup": func(c *cluster, s *server) bool { return s.Backup(c.ctx, io.Discard) == nil },
		"a snapshot": func(c *cluster, s *server) bool {
			newcomer := c.add()
			c.start(newcomer)
			c.await("the copy or a stop", func() bool { return s.Err() != nil || newcomer.Status().Ready })
			if s.Err() != nil {
				if items, _ := newcomer.lists[0].read(); len(items) > 0 {
					c.t.Errorf("the newcomer took %d items from a damaged disk", len(items))
				}
				return false
			}
			c.verify()
			rows := 0
			check(c.t, newcomer.Scan(0, []byte("z"), nil, func(_, value []byte) bool {
				if bytes.Equal(value, ballast) {
					rows++
				}
				return true
			}))
			return rows == len(c.acknowledged[0])
		},
	} {
		for _, damaged := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " damaged ", damaged), func(t *testing.T) {
				t.Parallel()
				c, s := bulkyServer(t, wire.Format8)
				c.start(s)
				c.awaitReady()
				for _, file := range blobFiles(t, s.fs) {
					if damaged {
						spoil(t, s.fs, file)
					}
				}
				if whole := read(c, s); whole == damaged {
					t.Fatalf("damaged: %t, and read whole: %t", damaged, whole)
				}
				if damaged {
					c.await("the server to stop", func() bool { return errors.Is(s.Err(), replica.ErrDamaged) })
					_ = s.Close() // it repeats the damage
					s.Node = nil
				}
			})
		}
	}
}
