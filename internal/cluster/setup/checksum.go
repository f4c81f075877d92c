package setup

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/internal/cluster/identity"
)

// checksum covers a value and not its text, so a file may be laid out anew, or have its line ends changed.
// A field that is added to such a value must be left out of its JSON while zero, or older files would fail.
type checksum string

func checksumOf(value any) checksum {
	data, _ := json.Marshal(value) // these types always marshal
	sum := sha256.Sum256(data)
	return checksum(hex.EncodeToString(sum[:8]))
}

// admits passes a file with no checksum, as earlier releases wrote. Damage to the field's name leaves an unknown field, which is refused.
func (stored checksum) admits(found checksum) bool { return stored == "" || stored == found }

// sum leaves out the addresses, which an administrator may edit, and the setting of a simulation's clock.
func (c Config) sum() checksum {
	return checksumOf([]any{c.Name, c.Role, c.Invitation, c.Cluster.Shards, c.Cluster.TimeZone, c.Cluster.Clock.Simulated()})
}

func (s Secrets) sum() checksum {
	s.Checksum = ""
	return checksumOf(s)
}

func (n Node) sum() checksum {
	n.Checksum = ""
	return checksumOf(n)
}

// sound makes the checks that need no checksum.
func (s Secrets) sound() bool {
	_, err := identity.ParseAuthority(s.Authority)
	return err == nil && len(s.Devices) == len(identity.Secret{})
}

func saveConfig(dir string, config Config) error {
	config.Checksum = config.sum()
	return durable.WriteJSON(filepath.Join(dir, configFile), config)
}

func saveSecrets(dir string, secrets Secrets) error {
	secrets.Checksum = secrets.sum()
	return durable.WriteJSON(filepath.Join(dir, secretsFile), secrets)
}

// ReplaceKeys gives the server in dir the authority and the devices' secret that are now in use.
func ReplaceKeys(dir string, present Secrets) error {
	secretsMu.Lock()
	defer secretsMu.Unlock()
	secrets, err := LoadSecrets(dir)
	if err != nil {
		return err
	}
	secrets.Authority, secrets.Devices = present.Authority, present.Devices
	return saveSecrets(dir, secrets)
}

// secretsMu keeps a server's two changes to its secrets from undoing each other.
var secretsMu sync.Mutex

// Settle records that the server in dir has become part of a cluster, after which it never founds another.
// It removes a restore's data, and gives checksums to the files of an earlier release.
func Settle(dir string, cluster uint64) error {
	secretsMu.Lock()
	defer secretsMu.Unlock()
	config, err := LoadConfig(dir)
	if err == nil && config.Checksum == "" {
		err = saveConfig(dir, config)
	}
	if err != nil {
		return err
	}
	secrets, err := LoadSecrets(dir)
	if err == nil && secrets.MemberOf != cluster {
		secrets.MemberOf = cluster
		err = saveSecrets(dir, secrets)
	}
	if err != nil {
		return err
	}
	if err := os.Remove(filepath.Join(dir, restoreFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// CheckAuthority fails if the authority's certificate in dir is damaged. Its own signature is its checksum, which TLS never checks.
func CheckAuthority(dir string) error {
	path := filepath.Join(dir, identity.AuthorityFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if all, err := identity.ParseCertificates(data); err == nil && !slices.ContainsFunc(all, func(c *x509.Certificate) bool { return c.CheckSignatureFrom(c) != nil }) {
		return nil
	}
	return fmt.Errorf("%s is damaged; copy it from another node", path)
}

// CheckAgainst fails unless the secrets are those of the cluster whose authority dir trusts.
func (s Secrets) CheckAgainst(dir string) error {
	trusted, err := os.ReadFile(filepath.Join(dir, identity.AuthorityFile))
	if err != nil {
		return err
	}
	authority, err := identity.ParseAuthority(s.Authority)
	if err != nil {
		return err
	}
	if !authority.Is(trusted) {
		return fmt.Errorf("%s belongs to another cluster than this server's certificates do; copy it from a server of this one, and leave store/ as it is", filepath.Join(dir, secretsFile))
	}
	return nil
}
