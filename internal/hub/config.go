// Package hub runs in a home, and speaks the dispatcher's protocol for devices that cannot.
// Each paired device has a steward, which decides, a port of some driver, which reaches it, and a link of its own.
package hub

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"northmere.example/rebound/device/link"
	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/hub/homeassistant"
	"northmere.example/rebound/internal/hub/ocpp"
	"northmere.example/rebound/internal/hub/steward"
	"northmere.example/rebound/internal/hub/zigbee"
)

// MaxDevices is as many as a home may enrol.
const MaxDevices = 64

// Config is a hub's settings.
type Config struct {
	Gateways []string `json:"gateways"`
	// Authority is the cluster's ca.pem.
	Authority string `json:"authority"`

	Zigbee        zigbee.Settings        `json:"zigbee2mqtt,omitzero"`
	OCPP          ocpp.Settings          `json:"ocpp,omitzero"`
	SunSpec       string                 `json:"sunspec,omitempty"`
	HomeAssistant homeassistant.Settings `json:"home_assistant,omitzero"`

	Devices []Pairing `json:"devices"`
}

// Pairing ties a device in the home to its enrolment.
type Pairing struct {
	ID       string `json:"id"`
	Password string `json:"password"`
	Driver   string `json:"driver"`
	// Name is what the device was called when it was paired.
	Name string `json:"name"`
	driver.Target
	steward.Spec
}

// Dialer checks the settings that name the dispatcher.
func (c *Config) Dialer() (*link.Dialer, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(c.Authority)) {
		return nil, errors.New("--ca must name the cluster's ca.pem, which holds a certificate")
	}
	dialer, err := link.NewDialer(link.Config{Gateways: c.Gateways, TLS: &tls.Config{RootCAs: roots}})
	if err != nil {
		return nil, fmt.Errorf("--gateways: %w", err)
	}
	return dialer, nil
}

// Dir is the folder in which a hub keeps everything.
type Dir string

// ErrNoHub means that a folder has no settings.
var ErrNoHub = errors.New("no hub is set up there; run init, or give --dir")

func (d Dir) path(names ...string) string { return filepath.Join(string(d), filepath.Join(names...)) }

func (d Dir) configPath() string { return d.path("hub.json") }

func (d Dir) devicePath(id, suffix string) string {
	return d.path("devices", url.PathEscape(id)+suffix)
}

// Load reads the settings.
func (d Dir) Load() (config Config, err error) {
	// Files that root wrote here would lock out the service.
	if info, err := os.Stat(string(d)); err == nil {
		if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != os.Geteuid() {
			return config, fmt.Errorf("%s belongs to user %d; run this as that user, as with sudo -u '#%[2]d'", d, owner)
		}
	}
	if err = readJSON(d.configPath(), &config); errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s: %w", d, ErrNoHub)
	}
	return config, err
}

// Edit keeps other commands from changing the settings until done is called, and waits for any that is doing so.
func (d Dir) Edit() (config Config, done func(), err error) {
	folder, err := os.Open(string(d))
	if err == nil {
		err = unix.Flock(int(folder.Fd()), unix.LOCK_EX)
	}
	config, loadErr := d.Load() // which explains a missing folder better
	return config, func() { _ = folder.Close() }, cmp.Or(loadErr, err)
}

// Save replaces the settings that Edit returned. A running hub takes them up by itself.
func (d Dir) Save(config *Config) error {
	if err := durable.MkdirAll(d.path("devices")); err != nil {
		return err
	}
	return durable.WriteJSON(d.configPath(), config)
}

// SecureChargers sets the hub up to serve wss. It returns the file that chargers must trust, or nothing if it was given a certificate.
func (d Dir) SecureChargers(config *Config) (path string, err error) {
	if err := config.OCPP.Secure(); err != nil || config.OCPP.Certificate != "" {
		return "", err
	}
	path = d.path("chargers-ca.pem")
	return path, durable.WriteFile(path, []byte(config.OCPP.Authority))
}

// kept returns what was stored for a device, or nothing if it is new.
func (d Dir) kept(id string) (kept steward.Kept, err error) {
	if err = readJSON(d.devicePath(id, ".kept"), &kept); errors.Is(err, fs.ErrNotExist) {
		err = nil
	} else if err != nil {
		kept = steward.Kept{}
	}
	return kept, err
}

// Attach forgets what was learned of any earlier equipment behind an id. Its plans and totals stay, as the dispatcher remembers them.
func (d Dir) Attach(p *Pairing) error {
	kept, _ := d.kept(p.ID) // a damaged file is replaced
	kept.Attach(p.equipment())
	return durable.WriteTwice(d.devicePath(p.ID, ".kept"), &kept)
}

func (p *Pairing) equipment() string { return p.Driver + " " + p.Address }

func readJSON(path string, into any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(durable.SoundCopy(data), into); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}
