package bridge

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"strings"
	"time"

	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/internal/bridge/driver"
	"northmere.example/rebound/internal/bridge/ecobee"
	"northmere.example/rebound/internal/bridge/vtn"
	"northmere.example/rebound/protocol"
)

// maker is one way to reach a maker's cloud.
type maker interface {
	// check and checkSecret say what is wrong with its own settings.
	check(*Settings) error
	checkSecret([]byte) error
	open(Folder, *Settings, host) (driver.Driver, account.Limits, error)
}

// host is what a bridge lends its drivers. Now gives the dispatcher's time, or zero.
type host struct {
	zone *time.Location
	now  func() protocol.Instant
	log  *slog.Logger
	// copied says that the account's folder is new or a copy.
	copied bool
}

// DriverNames lists the keys of makers.
const DriverNames = "ecobee or openadr"

var makers = map[string]maker{"ecobee": byEcobee{}, "openadr": byOpenADR{}}

func (s *Settings) ids() (ids []string) {
	for _, t := range s.Thermostats {
		ids = append(ids, t.ID)
	}
	return ids
}

type byEcobee struct{}

func (byEcobee) check(s *Settings) error {
	address, err := url.Parse(s.URL)
	if err != nil || address.Host == "" || address.User != nil || address.Scheme != "https" && (address.Scheme != "http" || !net.ParseIP(address.Hostname()).IsLoopback()) {
		return errors.New("--url must be the https address of ecobee's API, with no user name")
	}
	return nil
}

func (byEcobee) checkSecret(secret []byte) error {
	_, err := ecobee.ParseSecret(secret)
	return err
}

func (byEcobee) open(f Folder, s *Settings, h host) (driver.Driver, account.Limits, error) {
	limits := account.Limits{PerMinute: s.RequestsPerMin, AtOnce: cmp.Or(s.AtOnce, ecobee.AtOnce), Batch: ecobee.Batch, SurveyEvery: ecobee.SurveyEvery}
	return ecobee.Open(ecobee.Config{URL: s.URL, Set: cmp.Or(s.Set, "/"), Thermostats: s.ids(), SecretPath: f.secretPath(), Zone: h.zone, StepF: s.StepF}), limits, nil
}

type byOpenADR struct{}

func (s *Settings) digest() []byte {
	digest, _ := hex.DecodeString(strings.ReplaceAll(s.Fingerprint, ":", "")) // what is not hexadecimal comes out short
	return digest
}

func (byOpenADR) check(s *Settings) error {
	if _, _, err := net.SplitHostPort(s.Listen); err != nil {
		return errors.New("--listen must be a host:port")
	}
	if len(s.digest()) != sha256.Size {
		return errors.New("--fingerprint must be the whole SHA-256 digest of the client's certificate, as 'openssl x509 -fingerprint -sha256' gives it")
	}
	return nil
}

func (byOpenADR) checkSecret(secret []byte) error {
	if _, err := tls.X509KeyPair(secret, secret); err != nil {
		return fmt.Errorf("an OpenADR server's secret must be its certificate and its key, in PEM: %w", err)
	}
	return nil
}

func (byOpenADR) open(f Folder, s *Settings, h host) (driver.Driver, account.Limits, error) {
	limits := account.Limits{PerMinute: s.RequestsPerMin, AtOnce: 1, Batch: vtn.Batch, SurveyEvery: vtn.SurveyEvery}
	config := vtn.Config{Listen: s.Listen, Client: [sha256.Size]byte(s.digest()), Resources: s.ids(), StatePath: f.path("events.json"), Copied: h.copied, Now: h.now, Log: h.log}
	secret, err := os.ReadFile(f.secretPath())
	if err == nil {
		config.Certificate, err = tls.X509KeyPair(secret, secret)
	}
	if err != nil {
		return nil, limits, err
	}
	server, err := vtn.Open(config)
	return server, limits, err
}
