package setup

import (
	"cmp"
	"errors"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"northmere.example/rebound/internal/cluster/identity"
)

// rejoin gives the gateway or worker in dir a new key. What its administrator chose stays: its site, where it listens, and whose its files are.
func (n Node) rejoin(dir string, old Config) error {
	n.Config.Site = cmp.Or(n.Config.Site, old.Site)
	if n.Config.ListenHost == "" {
		n.Config.ListenHost = old.ListenHost
	}
	if sameHost(old.API, n.Config.API) || sameHost(old.MQTT, n.Config.MQTT) {
		n.Config.Addresses = old.Addresses
	}
	before, err := os.Lstat(filepath.Join(dir, configFile))
	if err != nil {
		return err
	}
	err = n.Save(dir)
	if owner := before.Sys().(*syscall.Stat_t); int(owner.Uid) != os.Geteuid() {
		for _, name := range []string{identity.AuthorityFile, identity.NodeFile, configFile} {
			err = errors.Join(err, os.Lchown(filepath.Join(dir, name), int(owner.Uid), int(owner.Gid)))
		}
	}
	return err
}

func sameHost(a, b string) bool {
	first, _, _ := net.SplitHostPort(a)
	second, _, _ := net.SplitHostPort(b)
	return first != "" && first == second
}
