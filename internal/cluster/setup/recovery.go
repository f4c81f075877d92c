package setup

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/cluster/identity"
)

// recoveryFile holds the hash of a token that the server takes for an admin's. The proof is being able
// to write to a running server's directory. The cluster's keys would not do: old backups hold them too.
const recoveryFile = "recovery.hash"

// BeginRecovery returns a profile that has an admin's role on the server that runs from dir, until end is called.
func BeginRecovery(dir string) (profile client.Config, end func() error, err error) {
	config, err := LoadConfig(dir)
	if err != nil {
		return profile, nil, err
	}
	authority, err := os.ReadFile(filepath.Join(dir, identity.AuthorityFile))
	if err != nil {
		return profile, nil, err
	}
	profile = client.Config{Servers: []string{"https://" + config.API}, CAPEM: string(authority), Token: identity.NewToken()}
	hash, path := identity.HashToken(profile.Token), filepath.Join(dir, recoveryFile)
	// The server's user owns the directory and root may be writing, so no link that is there may be followed.
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return profile, nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return profile, nil, err
	}
	_, err = file.Write(hash[:])
	// A hash is no secret, and the server must be able to read one that root wrote.
	return profile, func() error { return os.Remove(path) }, errors.Join(err, file.Chmod(0o644), file.Close())
}

// Recovering reports whether hash is that of the token from BeginRecovery.
func Recovering(dir string, hash identity.TokenHash) bool {
	written, err := os.ReadFile(filepath.Join(dir, recoveryFile))
	return err == nil && bytes.Equal(written, hash[:])
}
