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

var errNotABackup = errors.New("the backup is damaged or incomplete where its data begins")

// writeBackupHeader gives a backup its disk's version, so that a release can restore it only if it could run on that disk.
func (n *Node) writeBackupHeader(w io.Writer, groups int) error {
	version, err := n.disk.Version()
	if err != nil {
		return err
	}
	return writeHeader(w, version, groups)
}

func writeHeader(w io.Writer, version int64, groups int) error {
	return frame.WriteBytes(w, binary.AppendVarint(binary.AppendVarint([]byte(backupMagic), version), int64(groups)))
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
	var checkpoints []*store.Checkpoint
	err = ReadBackup(io.TeeReader(file, digest), len(n.config.Machines), n.config.Converter, func(group GroupID, image *Image) error {
		staged, err := n.disk.StageImage(group, n.rebased(group, image, digest))
		checkpoints = append(checkpoints, staged)
		return err
	})
	return checkpoints, err
}

// Image is one group of a backup.
type Image = store.Image

// ReadBackup gives visit each group of a backup in turn, which must read all of its state and then all of its rows.
// If it returns nil, the backup is whole, and every byte has passed its checksum. The converter may be nil.
func ReadBackup(backup io.Reader, groups int, converter Converter, visit func(GroupID, *Image) error) error {
	stream := bufio.NewReader(backup)
	version, found, err := readBackupHeader(stream)
	if err != nil {
		return err
	}
	if found != int64(groups) {
		return fmt.Errorf("the backup has %d groups, and %d were expected", found, groups)
	}
	for group := range GroupID(groups) {
		image, err := readImage(converter, version, group, stream)
		if err == nil {
			err = visit(group, image)
		}
		if errors.Is(err, ErrFormat) {
			return err
		}
		if err != nil {
			return fmt.Errorf("the backup is damaged or incomplete in group %d: %w", group, err)
		}
	}
	if _, err := stream.ReadByte(); !errors.Is(err, io.EOF) {
		return errors.New("the backup is damaged: there is more after its end")
	}
	return nil
}

func readImage(converter Converter, version int64, group GroupID, backup io.Reader) (*store.Image, error) {
	if version < store.FormatVersion && converter != nil {
		return converter.Image(version, group, backup)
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
