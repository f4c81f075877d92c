package cli

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/internal/cluster/backup"
	"northmere.example/rebound/internal/cluster/identity"
)

// sealer encrypts a backup that is taken by hand, where the cluster's policy names no key.
// Either of two keys opens it, so that the loss of one machine does not lose the backup.
type sealer struct {
	plain bool
	// outcome tells the user what opens the backup.
	outcome string
}

func newSealer(command *cobra.Command) *sealer {
	s := &sealer{outcome: "It is encrypted to the keys of 'rebound backup policy'."}
	command.Flags().BoolVar(&s.plain, "plain", false, "do not encrypt it, though it holds the cluster's keys")
	return s
}

// recipients returns the user's own key, and the credential with which the backup is taken, which is in file.
func (s *sealer) recipients(credential backup.Credential, file string) []age.Recipient {
	if s.plain {
		s.outcome = "It is not encrypted, and holds the cluster's keys."
		return nil
	}
	path, own, err := ensureOwnKey()
	if err != nil { // a service's account may have no home
		s.outcome = fmt.Sprintf("It is encrypted, and only '--key %s' opens it, since this user can keep no key (%v). Keep a copy of that file as it is now, apart from the backup.", file, err)
		return []age.Recipient{credential}
	}
	s.outcome = fmt.Sprintf("It is encrypted. The key %s opens it, and so does %s as it is now. Keep a copy of one on another machine, apart from the backup.", path, file)
	return []age.Recipient{own, credential}
}

// ownKeyPath returns where this user's key for backups is kept.
func ownKeyPath() (string, error) {
	dir, err := os.UserConfigDir()
	if err != nil {
		return "", err
	}
	return filepath.Join(dir, "rebound", "backup.key"), nil
}

// ensureOwnKey returns the public half of this user's key, which it makes if there is none.
func ensureOwnKey() (path string, _ age.Recipient, err error) {
	if path, err = ownKeyPath(); err != nil {
		return "", nil, err
	}
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		if err := makeOwnKey(path); err != nil {
			return "", nil, err
		}
	}
	keys, err := readKeys(path)
	if err != nil {
		return "", nil, err
	}
	key, ok := keys[0].(*age.X25519Identity)
	if !ok {
		return "", nil, fmt.Errorf("%s is not a secret key from 'rebound backup keygen'", path)
	}
	return path, key.Recipient(), nil
}

// makeOwnKey never replaces a key, which a command that began at the same moment may have used already.
func makeOwnKey(path string) error {
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	draft := path + "." + rand.Text()
	defer os.Remove(draft)
	if _, err := makeBackupKey(draft); err != nil {
		return err
	}
	if err := durable.Link(draft, path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func newKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use: "keygen FILE", Short: "Make a key for backups: save its secret half in FILE, and print the public one", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if _, err := os.Lstat(args[0]); err == nil {
				return fmt.Errorf("%s exists, and may be the only key to some backups; name another file", args[0])
			}
			recipient, err := makeBackupKey(args[0])
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), recipient)
			}
			return err
		},
	}
}

// makeBackupKey saves a new secret key, and returns the public one.
func makeBackupKey(path string) (string, error) {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return "", err
	}
	return key.Recipient().String(), durable.WriteFile(path, fmt.Appendf(nil, "# public key: %s\n%s\n", key.Recipient(), key))
}

// keyFlag adds --key, and returns what reads it.
func keyFlag(command *cobra.Command) func() ([]age.Identity, error) {
	path := command.Flags().String("key", "", "the `file` that opens the backup: a secret key, or the profile, token or secrets.json with which it was taken (default: this user's own key and profile)")
	return func() ([]age.Identity, error) {
		if *path != "" {
			return readKeys(*path)
		}
		// A plain backup needs none, and an encrypted one says that it does.
		keys, _ := readKeys(ownProfilePath())
		if path, err := ownKeyPath(); err == nil {
			own, _ := readKeys(path)
			keys = append(keys, own...)
		}
		return keys, nil
	}
}

// readKeys reads secret keys, or the credential in a token's file, a profile or a server's secrets.json.
func readKeys(path string) ([]age.Identity, error) {
	text, err := readText(path, "")
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(text, identity.TokenPrefix) {
		return []age.Identity{backup.Credential(strings.TrimSpace(text))}, nil
	}
	var holder struct {
		Token   string `json:"token"`
		Devices []byte `json:"devices"`
	}
	if json.Unmarshal([]byte(text), &holder) == nil {
		return []age.Identity{append(backup.Credential(holder.Token), holder.Devices...)}, nil
	}
	keys, err := age.ParseIdentities(strings.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("%s is not a secret key from 'rebound backup keygen': %w", path, err)
	}
	return keys, nil
}
