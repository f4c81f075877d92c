package replica

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"

	"northmere.example/rebound/internal/cluster/replica/frame"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// backupMagic begins the first frame of a backup, and the format's version and the number of groups follow as signed
// varints. That much is the same in every release, so that any can say what it has met. Then comes each group's image.
const backupMagic = "\x1crebound backup"

var errNotABackup = errors.New("the file is not a backup")

func appendBackupHeader(b []byte, groups int) []byte {
	return binary.AppendVarint(binary.AppendVarint(append(b, backupMagic...), store.FormatVersion), int64(groups))
}

func readBackupHeader(r io.Reader) (version, groups int64, err error) {
	err = frame.ReadBytes(r, func(header []byte) error {
		rest, found := bytes.CutPrefix(header, []byte(backupMagic))
		if !found {
			return errNotABackup
		}
		numbers := bytes.NewReader(rest)
		if version, err = binary.ReadVarint(numbers); err == nil {
			groups, err = binary.ReadVarint(numbers)
		}
		return err
	})
	if err != nil {
		return 0, 0, errNotABackup
	}
	return version, groups, nil
}

// stageBackup reads Config.RestoreFrom onto the empty disk, and adds what it read to digest.
func (n *Node) stageBackup(digest hash.Hash) ([]*store.Checkpoint, error) {
	file, err := os.Open(n.config.RestoreFrom)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stream := io.TeeReader(bufio.NewReader(file), digest)
	version, groups, err := readBackupHeader(stream)
	if err != nil {
		return nil, err
	}
	if err := n.checkGroups(int(groups)); err != nil {
		return nil, err
	}
	checkpoints := make([]*store.Checkpoint, groups)
	for group := range GroupID(groups) {
		image, err := n.readImage(version, group, stream)
		if err == nil {
			checkpoints[group], err = n.disk.StageImage(group, n.rebased(group, image, digest))
		}
		if errors.Is(err, ErrFormat) {
			return nil, err
		}
		if err != nil {
			return nil, fmt.Errorf("the backup is damaged or incomplete in group %d: %w", group, err)
		}
	}
	return checkpoints, nil
}

func (n *Node) readImage(version int64, group GroupID, backup io.Reader) (*store.Image, error) {
	if version != store.FormatVersion && n.config.Converter != nil {
		return n.config.Converter.Image(version, group, backup)
	}
	if err := store.CheckFormat(version); err != nil {
		return nil, err
	}
	return store.ReadImage(backup)
}

// rebased has Config.Rebase rewrite an image's state as it is read, and adds the result to digest.
func (n *Node) rebased(group GroupID, image *store.Image, digest hash.Hash) *store.Image {
	if state := image.State; n.config.Rebase != nil {
		image.State = func(put func([]byte) error) error {
			return n.config.Rebase(group, state, func(piece []byte) error {
				digest.Write(piece)
				return put(piece)
			})
		}
	}
	return image
}
