package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/cluster/identity"
)

// Bounds and defaults of a new cluster.
const (
	DefaultShards = 32
	maxShards     = 1024
	maxFounders   = 9
)

// ProfileFile is the name of the first administrator's profile in a cluster's directory.
const ProfileFile = "admin.json"

// validName admits node names and host names. Both end up in certificates, and the first in paths.
var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)

// Founder is one of a new cluster's servers.
type Founder struct {
	Name string
	Addresses
	ListenHost, Site string
	// Invitation is the number in its certificate. It is zero unless a restore gives it a name that was revoked.
	Invitation uint64
}

// Found makes a cluster in dir, which must be empty: a directory for each
// server, named after it, and the first administrator's profile, which it also returns.
func Found(dir string, cluster Cluster, founders []Founder) (client.Config, error) {
	if _, err := localtime.NewZone(cluster.TimeZone); err != nil {
		return client.Config{}, err
	}
	authority, err := identity.NewAuthority("rebound")
	if err != nil {
		return client.Config{}, err
	}
	devices := identity.NewSecret()
	return found(dir, cluster, Secrets{Authority: authority.PrivatePEM(), Devices: devices[:]}, founders, func(string) error { return nil })
}

// found calls furnish with each server's directory. The profile goes last, so a cluster that has one is complete.
func found(dir string, cluster Cluster, secrets Secrets, founders []Founder, furnish func(serverDir string) error) (_ client.Config, err error) {
	if err := checkFounding(dir, cluster, founders); err != nil {
		return client.Config{}, err
	}
	var made []string
	defer func() { // half a cluster would block the next attempt
		for i := 0; err != nil && i < len(made); i++ {
			err = errors.Join(err, os.RemoveAll(made[i]))
		}
	}()
	if err := durable.MkdirAll(dir); err != nil {
		return client.Config{}, err
	}
	for _, f := range founders {
		// This fails if another founding has come first, whose files are then left alone.
		if err := os.Mkdir(filepath.Join(dir, f.Name), 0o700); err != nil {
			return client.Config{}, err
		}
		made = append(made, filepath.Join(dir, f.Name))
	}
	made = append(made, filepath.Join(dir, identity.AuthorityFile))
	profile := client.Config{Token: identity.NewToken()}
	firstAdmin := identity.HashToken(profile.Token)
	secrets.FirstAdmin = firstAdmin[:]
	var contacts []Contact
	for _, f := range founders {
		contacts = append(contacts, Contact{f.Name, f.Peer, f.Relay})
		profile.Servers = append(profile.Servers, "https://"+f.API)
	}
	for _, f := range founders {
		node, err := secrets.Issue(Config{Name: f.Name, Invitation: f.Invitation, Role: identity.Server, Addresses: f.Addresses, ListenHost: f.ListenHost, Site: f.Site, Servers: contacts, Cluster: cluster})
		if err != nil {
			return client.Config{}, err
		}
		node.Secrets, profile.CAPEM = &secrets, string(node.Bundle.Authority)
		// Saving comes second, because it syncs the directory and marks it as complete.
		if err := furnish(filepath.Join(dir, f.Name)); err != nil {
			return client.Config{}, err
		}
		if err := node.Save(filepath.Join(dir, f.Name)); err != nil {
			return client.Config{}, err
		}
	}
	if err := durable.WriteFile(filepath.Join(dir, identity.AuthorityFile), []byte(profile.CAPEM)); err != nil {
		return client.Config{}, err
	}
	return profile, profile.Save(filepath.Join(dir, ProfileFile))
}

func checkFounding(dir string, cluster Cluster, founders []Founder) error {
	// A fresh volume has lost+found.
	if entries, _ := os.ReadDir(dir); slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != "lost+found" }) {
		return fmt.Errorf("%s is not empty, and a new cluster would replace its keys; name another directory", dir)
	}
	if cluster.Shards < 1 || cluster.Shards > maxShards {
		return fmt.Errorf("a cluster has 1 to %d shards, not %d", maxShards, cluster.Shards)
	}
	if len(founders) < 1 || len(founders) > maxFounders {
		return fmt.Errorf("a cluster is founded with 1 to %d servers, not %d", maxFounders, len(founders))
	}
	if _, err := localtime.Zone(cluster.TimeZone); err != nil {
		return err
	}
	taken := map[string]bool{}
	for _, f := range founders {
		if err := errors.Join(checkName(f.Name), CheckSite(f.Site)); err != nil {
			return err
		}
		for _, unique := range []string{f.Name, f.Peer, f.Relay, f.API, f.MQTT} {
			if taken[unique] {
				return fmt.Errorf("%s is used twice; each server needs its own name and four ports of its own", unique)
			}
			taken[unique] = true
		}
	}
	return nil
}

func checkName(name string) error {
	if !validName.MatchString(name) {
		return errors.New("a node's name has only letters, digits, dots, hyphens and underscores, and starts with a letter or digit")
	}
	return nil
}

// Issue makes the files of a node of this cluster, with a fresh key.
func (s Secrets) Issue(config Config) (Node, error) {
	if err := checkName(config.Name); err != nil {
		return Node{}, err
	}
	authority, err := identity.ParseAuthority(s.Authority)
	if err != nil {
		return Node{}, err
	}
	node := Node{Config: config}
	if config.Role == identity.Server {
		node.Secrets = &Secrets{Authority: s.Authority, Devices: s.Devices}
	}
	node.Bundle, err = authority.Issue(config.Subject())
	return node, err
}
