package replica

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// Salvage writes a backup from the data directory of a stopped server. It uses only the configuration's Dir, Machines,
// Converter and Log. Unlike Backup's, its groups need not be of one moment, and it lacks what this server had yet to receive.
//
// The last good disk is too precious to write to, so the work is done on a copy in scratch, which must be empty or absent.
func Salvage(config Config, scratch string, w io.Writer) (err error) {
	if err := copyStopped(config.Dir, scratch); err != nil {
		return err
	}
	config.Dir, config.FS = scratch, vfs.Default
	n := &Node{config: config}
	if n.database, err = store.OpenCopy(scratch, config.Log); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.database.Close()) }()
	n.disk = store.New(n.database)
	n.disk.NewSpool = n.newSpool
	identity, err := n.convertDisk()
	if err != nil {
		return err
	}
	if identity == nil {
		return errors.New("the server holds no data")
	}
	if err := n.checkGroups(identity.Groups); err != nil {
		return err
	}
	all, err := n.disk.Load(identity.Groups)
	if err == nil {
		err = n.writeBackupHeader(w, len(all))
	}
	for group := 0; group < len(all) && err == nil; group++ {
		err = n.salvageGroup(GroupID(group), &all[group], w)
	}
	return err
}

func (n *Node) salvageGroup(group GroupID, saved *store.Saved, w io.Writer) error {
	if saved.Last().Index == 0 {
		return fmt.Errorf("the server was still joining, and had yet to be sent group %d", group)
	}
	image, err := core.Replay(n.disk, group, saved, n.config.Machines[group])
	if err != nil {
		return err
	}
	defer image.Close()
	return image.Stream(w)
}

// copyStopped keeps the database's server from starting while it copies it. The disk may be one that can only be read.
func copyStopped(dir, to string) error {
	lock, err := os.Open(filepath.Join(dir, "LOCK"))
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("there is no data in %s", dir)
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	// The lock belongs to this descriptor, or copying its file would end it.
	if err := unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		return fmt.Errorf("%s is in use; stop its server first: %w", dir, err)
	}
	return os.CopyFS(to, os.DirFS(dir))
}
