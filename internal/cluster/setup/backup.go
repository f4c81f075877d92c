package setup

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/durable"
)

const (
	restoreFile    = "restore.bin"
	backupMagic    = "rebound backup 1"
	maxHeaderBytes = 64 << 10
)

// backupHeader is the first line of a backup. The replicated data follows it.
// It holds the cluster's keys, since a restore that no device could log in to would be of little use.
type backupHeader struct {
	Magic   string  `json:"magic"`
	Cluster Cluster `json:"cluster"`
	Secrets Secrets `json:"secrets"`
}

// WriteBackupHeader begins a backup.
func WriteBackupHeader(w io.Writer, cluster Cluster, secrets Secrets) error {
	return json.NewEncoder(w).Encode(backupHeader{backupMagic, cluster, Secrets{Authority: secrets.Authority, Devices: secrets.Devices}})
}

// Restore is Found for a cluster that starts from a backup, with the same keys. Each server's directory gets a copy of the data.
func Restore(dir, backup string, founders []Founder) (client.Config, error) {
	file, err := os.Open(backup)
	if err != nil {
		return client.Config{}, err
	}
	defer file.Close()
	var header backupHeader
	line, err := bufio.NewReaderSize(file, maxHeaderBytes).ReadSlice('\n')
	if err != nil || json.Unmarshal(line, &header) != nil || header.Magic != backupMagic {
		return client.Config{}, fmt.Errorf("%s is not a backup from 'rebound cluster backup'", backup)
	}
	header.Secrets.RestoredAt = time.Now().UTC()
	return found(dir, header.Cluster, header.Secrets, founders, func(serverDir string) error {
		if err := durable.MkdirAll(serverDir); err != nil {
			return err
		}
		if _, err := file.Seek(int64(len(line)), io.SeekStart); err != nil {
			return err
		}
		data, err := os.OpenFile(filepath.Join(serverDir, restoreFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(data, file)
		return errors.Join(err, data.Sync(), data.Close())
	})
}

// PendingRestore returns the path of the data that the server in dir is to be founded from, or "".
func PendingRestore(dir string) string {
	path := filepath.Join(dir, restoreFile)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	return path
}
