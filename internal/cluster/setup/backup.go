package setup

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"filippo.io/age"

	"northmere.example/rebound/client"
	"northmere.example/rebound/protocol"
)

const (
	restoreFile    = "restore.bin"
	backupMagic    = "rebound backup 1"
	encryptedMagic = "age-encryption.org/"
	maxHeaderBytes = 64 << 10
	giveKey        = "give the file of its secret key with --key, or for one taken by hand, the profile, token or secrets.json that it was taken with"
)

// BackupHeader is the first line of a backup. The replicated data follows it.
// It holds the cluster's keys, since a restore that no device could log in to would be of little use.
type BackupHeader struct {
	Magic   string  `json:"magic"`
	Cluster Cluster `json:"cluster"`
	Secrets Secrets `json:"secrets"`
	// Taken is the real time, if it is known.
	Taken time.Time `json:"taken,omitzero"`
	// Salvaged means that it was made from one server's disk.
	Salvaged bool     `json:"salvaged,omitempty"`
	Checksum checksum `json:"checksum,omitempty"`
}

func (h BackupHeader) sum() checksum {
	h.Checksum = ""
	return checksumOf(h)
}

// WriteBackupHeader begins a backup.
func WriteBackupHeader(w io.Writer, header BackupHeader) error {
	header.Magic, header.Secrets = backupMagic, Secrets{Authority: header.Secrets.Authority, Devices: header.Secrets.Devices}
	header.Checksum = header.sum()
	return json.NewEncoder(w).Encode(header)
}

// BackupData reads what follows a backup's header.
type BackupData struct {
	io.Reader
	file *os.File
}

// Close closes the backup.
func (d *BackupData) Close() error { return d.file.Close() }

// OpenBackup checks a backup's header, and returns it with the data. It may be a pipe. One that is encrypted needs one of its keys.
func OpenBackup(path string, keys ...age.Identity) (header BackupHeader, data *BackupData, err error) {
	file, err := os.Open(path)
	if err != nil {
		return header, nil, err
	}
	rest, err := decrypt(file, keys)
	if err != nil {
		return header, nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	line, err := rest.ReadSlice('\n')
	switch {
	case err != nil && err != io.EOF && !errors.Is(err, bufio.ErrBufferFull): //nolint:errorlint // age wraps the io.EOF of a backup that was cut short
		err = fmt.Errorf("%s: the backup is damaged (%w); use another copy of it, or an earlier backup", path, err)
	case !bytes.Contains(line, []byte(backupMagic)) && !bytes.Contains(line, []byte(`"secrets"`)):
		err = fmt.Errorf("%s is not a backup from 'rebound cluster backup'", path)
	case err != nil || decodeJSON(line, &header) != nil || header.Magic != backupMagic || !header.Checksum.admits(header.sum()) || !header.Secrets.sound():
		err = fmt.Errorf("%s: the backup is damaged in its header, which holds the cluster's keys; use another copy of it, or an earlier backup", path)
	}
	if err != nil {
		return header, nil, errors.Join(err, file.Close())
	}
	return header, &BackupData{rest, file}, nil
}

// Encrypted reports whether the backup that is about to be read is encrypted.
func Encrypted(backup *bufio.Reader) bool {
	start, _ := backup.Peek(len(encryptedMagic)) // a short one fails as its header is read
	return string(start) == encryptedMagic
}

func decrypt(file io.Reader, keys []age.Identity) (*bufio.Reader, error) {
	stored := bufio.NewReaderSize(file, maxHeaderBytes)
	if !Encrypted(stored) {
		return stored, nil
	}
	if len(keys) == 0 {
		return nil, errors.New("the backup is encrypted; " + giveKey)
	}
	plain, err := age.Decrypt(stored, keys...)
	if err != nil {
		return nil, fmt.Errorf("the backup is damaged, or that is not its key (%w); %s", err, giveKey)
	}
	return bufio.NewReaderSize(plain, maxHeaderBytes), nil
}

// BackupsDir returns where the server in dir puts scheduled backups.
func BackupsDir(dir string) string { return filepath.Join(dir, "backups") }

// Restore is Found for a cluster that starts from a backup, with the same keys. Each server's directory gets a copy of the data.
// Only the header is checked here. latest is the latest time in any of its shards.
func Restore(dir, backup string, latest protocol.Instant, founders []Founder, keys ...age.Identity) (client.Config, error) {
	if info, err := os.Stat(backup); err == nil && !info.Mode().IsRegular() {
		return client.Config{}, fmt.Errorf("%s is not a plain file, and a restore reads it several times; save it first", backup)
	}
	header, source, err := OpenBackup(backup, keys...)
	if err != nil {
		return client.Config{}, err
	}
	defer source.Close()
	secrets := header.Secrets
	secrets.RestoredAt, secrets.BackupTaken, secrets.Salvaged = time.Now().UTC(), header.Taken, header.Salvaged
	secrets.BackupLatest = latest
	return found(dir, header.Cluster, secrets, founders, func(serverDir string) error {
		_, again, err := OpenBackup(backup, keys...)
		if err != nil {
			return err
		}
		defer again.Close()
		data, err := os.OpenFile(filepath.Join(serverDir, restoreFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(data, again)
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
