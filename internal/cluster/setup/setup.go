// Package setup founds clusters, and reads and writes the directory that a node runs from:
//
//	config.json    who the node is and where it listens; an administrator may edit the addresses
//	secrets.json   the authority's key and the devices' secret; servers only
//	ca.pem         the authority's certificate
//	node.pem       the node's certificate and key
//	restore.bin    a backup's data, until the cluster has been founded from it
//	recovery.hash  only while an admin's access is being recovered
//	api.crt        the utility's own certificate for the API, if it has one, with its key in api.key
//	backups/       those that this server has taken on schedule
//	store/         the replicated data; servers only
package setup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/protocol"
)

const (
	configFile  = "config.json"
	secretsFile = "secrets.json"
)

// StoreDir returns where the server in dir keeps its replicated data.
func StoreDir(dir string) string { return filepath.Join(dir, "store") }

// SecretsPath returns where the server in dir keeps the cluster's keys.
func SecretsPath(dir string) string { return filepath.Join(dir, secretsFile) }

// Config describes one node.
type Config struct {
	Name string            `json:"name"`
	Role identity.NodeRole `json:"role"`
	// Invitation is the number of the one with which it joined, by which its certificates are revoked.
	Invitation uint64 `json:"invitation,omitempty"`
	Addresses
	// Site names the data centre that it is in, if the cluster spans several.
	Site string `json:"site,omitempty"`
	// ListenHost, if set, is bound in place of each address's own host: 0.0.0.0 behind a NAT, for example.
	ListenHost string `json:"listen_host,omitempty"`
	// Servers are the founders, or the members when this node was invited. It learns of the rest from them.
	Servers  []Contact `json:"servers"`
	Cluster  Cluster   `json:"cluster"`
	Checksum checksum  `json:"checksum,omitempty"`
}

// Addresses says at which host:port a node is reached. A gateway has only MQTT, and API for its health and metrics. A worker has all but MQTT.
type Addresses struct {
	Peer  string `json:"peer,omitempty"`  // by servers
	Relay string `json:"relay,omitempty"` // by gateways
	API   string `json:"api,omitempty"`   // by operators
	MQTT  string `json:"mqtt"`            // by devices
}

// Contact is how other nodes find a server.
type Contact struct {
	Name  string `json:"name"`
	Peer  string `json:"peer"`
	Relay string `json:"relay,omitempty"`
}

// Cluster is what is fixed when a cluster is founded.
type Cluster struct {
	Shards int `json:"shards"`
	// TimeZone is only the first value of the setting.
	TimeZone string `json:"time_zone"`
	// Clock is simulated only in a cluster founded for simulation, which also accepts injected faults.
	Clock clock.Clock `json:"clock,omitzero"`
	// Sites counts only in such a cluster.
	Sites *SimulatedSites `json:"simulated_sites,omitempty"`
}

// Secrets is what every server holds, and no gateway or worker.
type Secrets struct {
	Authority []byte `json:"authority"`
	Devices   []byte `json:"devices"`
	// FirstAdmin is the hash of the token that a new cluster starts with. Only founders have it.
	FirstAdmin []byte `json:"first_admin,omitempty"`
	// RestoredAt is when the founders were made from a backup, if they were.
	RestoredAt time.Time `json:"restored_at,omitzero"`
	// BackupTaken and Salvaged are from that backup's header.
	BackupTaken time.Time `json:"backup_taken,omitzero"`
	Salvaged    bool      `json:"salvaged,omitempty"`
	// BackupLatest is the latest time in any of its shards.
	BackupLatest protocol.Instant `json:"backup_latest,omitempty"`
	// MemberOf names the cluster once this server has been part of it. It is kept here so that it outlasts store/.
	MemberOf uint64   `json:"member_of,omitempty,string"`
	Checksum checksum `json:"checksum,omitempty"`
}

// Node is everything in a node's directory but its store.
type Node struct {
	Config  Config          `json:"config"`
	Secrets *Secrets        `json:"secrets,omitempty"`
	Bundle  identity.Bundle `json:"bundle"`
	// Checksum is set only in an invitation.
	Checksum checksum `json:"checksum,omitempty"`
}

// DefaultPort is the first of the four ports that a node takes unless told otherwise.
const DefaultPort = 7400

// AddressesFrom lays out a node's four ports, starting at the one in "host:port", or at DefaultPort for "host".
func AddressesFrom(address string) (Addresses, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		host, portText = address, strconv.Itoa(DefaultPort)
	}
	port, err := strconv.Atoi(portText)
	if ip := net.ParseIP(host); err != nil || port < 1 || port > 65532 || ip.IsUnspecified() || ip == nil && !validName.MatchString(host) {
		return Addresses{}, fmt.Errorf("%q is not an address that others can reach; write it as host or host:port", address)
	}
	at := func(offset int) string { return net.JoinHostPort(host, strconv.Itoa(port+offset)) }
	return Addresses{Peer: at(0), Relay: at(1), API: at(2), MQTT: at(3)}, nil
}

// Bind returns the address to listen on for one of the node's addresses.
func (c Config) Bind(address string) string {
	if _, port, err := net.SplitHostPort(address); err == nil && c.ListenHost != "" {
		return net.JoinHostPort(c.ListenHost, port)
	}
	return address
}

// Subject returns what the node's certificate should say.
func (c Config) Subject() identity.Node {
	node := identity.Node{Name: c.Name, Role: c.Role, Invitation: c.Invitation}
	for _, address := range []string{c.API, c.MQTT} {
		if host, _, err := net.SplitHostPort(address); err == nil && !slices.Contains(node.Hosts, host) {
			node.Hosts = append(node.Hosts, host)
		}
	}
	return node
}

// Save writes the node's files into dir. The configuration goes last, so a directory that has one is complete.
func (n Node) Save(dir string) error {
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	if err := n.Bundle.Save(dir); err != nil {
		return err
	}
	if n.Secrets != nil {
		if err := saveSecrets(dir, *n.Secrets); err != nil {
			return err
		}
	}
	return saveConfig(dir, n.Config)
}

// LoadConfig reads the configuration in dir. Its error is fs.ErrNotExist if dir holds no node.
func LoadConfig(dir string) (config Config, err error) {
	path := filepath.Join(dir, configFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s is not a node's directory; make one with 'rebound init' or 'rebound join': %w", dir, err)
	}
	if err != nil {
		return config, err
	}
	if err = decodeJSON(data, &config); err == nil && !config.Checksum.admits(config.sum()) {
		err = errors.New("its name, role, invitation or cluster has changed, and only its addresses and site may")
	}
	if err == nil {
		err = CheckSite(config.Site)
	}
	if err != nil {
		return config, fmt.Errorf("%s is damaged: %w; put it right, or replace the node with 'rebound cluster add'", path, err)
	}
	return config, nil
}

// LoadSecrets reads the secrets of the server in dir.
func LoadSecrets(dir string) (secrets Secrets, err error) {
	path := SecretsPath(dir)
	data, err := os.ReadFile(path)
	if err == nil && (decodeJSON(data, &secrets) != nil || !secrets.Checksum.admits(secrets.sum()) || !secrets.sound()) {
		err = fmt.Errorf("%s is damaged; copy it from another server", path)
	}
	return secrets, err
}

func decodeJSON(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}
