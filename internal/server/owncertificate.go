package server

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// The files in a node's directory that hold the utility's own certificate for the API, with its chain, and its key.
const (
	ownCertificateFile = "api.crt"
	ownKeyFile         = "api.key"
)

// ownCertificate follows those files as they are renewed.
type ownCertificate struct {
	dir string
	log *slog.Logger

	mu       sync.Mutex
	readAt   time.Time
	pair     *tls.Certificate
	lastFail string
}

// current returns nil if there is none. The two files are not replaced at one stroke, so a pair that cannot be used leaves the last in force.
func (o *ownCertificate) current() *tls.Certificate {
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.readAt) < time.Second {
		return o.pair
	}
	o.readAt = time.Now()
	path := filepath.Join(o.dir, ownCertificateFile)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		o.pair = nil
		return nil
	}
	pair, err := tls.LoadX509KeyPair(path, filepath.Join(o.dir, ownKeyFile))
	if err == nil {
		o.pair, o.lastFail = &pair, ""
	} else if err.Error() != o.lastFail {
		o.lastFail = err.Error()
		o.log.Error("cannot use the API's own certificate", "file", path, "error", err)
	}
	return o.pair
}

// apiTLS gives the utility's certificate to callers who ask for one of its names. The node's
// own hosts keep the cluster's, so that adding it breaks no profile and no scraper.
func (n *node) apiTLS() *tls.Config {
	config := n.credentials.PublicTLS()
	usual, hosts := config.GetCertificate, n.config.Subject().Hosts
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		ours := slices.ContainsFunc(hosts, func(host string) bool { return strings.EqualFold(host, hello.ServerName) })
		if own := n.own.current(); own != nil && !ours && own.Leaf.VerifyHostname(hello.ServerName) == nil {
			return own, nil
		}
		return usual(hello)
	}
	return config
}
