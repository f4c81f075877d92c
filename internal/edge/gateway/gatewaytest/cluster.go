// Package gatewaytest stands in for a cluster, so that the real relay, gateway
// and link can be tested and measured without Raft or a ledger.
package gatewaytest

import (
	"crypto/tls"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Shards is how many shards the devices are dealt among.
const Shards = 32

// DeviceID returns the id of device number n. Every such device is enrolled.
func DeviceID(n int) string { return "device-" + strconv.Itoa(n) }

// Password returns a device's password at a serial. The secret is all zeros.
func Password(n int, serial uint32) string {
	return identity.Secret{}.DevicePassword(DeviceID(n), uint64(serial))
}

// Route returns where device number n lives.
func Route(n int) grid.Route {
	return grid.Route{Shard: grid.Shard(1 + n%Shards), Slot: grid.Slot(n / Shards)}
}

// Owner hears what a shard's owner would. Either function may be nil, and is called from many goroutines.
type Owner struct {
	Report     func(device int, report *protocol.Report, urgent bool)
	Subscribed func(device int)
}

// Server is a hub, and the replica behind it. It owns no shard until it is told to.
type Server struct {
	*relay.Hub
	Address string
	owner   Owner
	// Doubts is how many more logins it will be unable to judge.
	Doubts  atomic.Int32
	serials sync.Map // by route; zero if absent
}

// NewServer listens for gateways on a free loopback port.
func NewServer(credentials *identity.Credentials, owner Owner) (*Server, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	s := &Server{Address: listener.Addr().String(), owner: owner}
	s.Hub = relay.NewHub(s, s.Address)
	go s.Serve(tls.NewListener(listener, credentials.ListenTLS(identity.Server, identity.Gateway)))
	return s, nil
}

// OwnAll claims every shard.
func (s *Server) OwnAll(term uint64) {
	for n := range Shards {
		s.Own(Route(n).Shard, term)
	}
}

// SetSerial changes a device's serial on this server alone, and kicks nobody.
func (s *Server) SetSerial(device int, serial uint32) { s.serials.Store(Route(device), serial) }

func (s *Server) serial(route grid.Route) uint32 {
	value, _ := s.serials.Load(route)
	serial, _ := value.(uint32)
	return serial
}

// Authenticate implements relay.Cluster.
func (s *Server) Authenticate(device, password string) (relay.Grant, error) {
	if s.Doubts.Load() > 0 && s.Doubts.Add(-1) >= 0 {
		return relay.Grant{}, relay.ErrUnavailable
	}
	n, _ := strconv.Atoi(strings.TrimPrefix(device, "device-"))
	grant := relay.Grant{Route: Route(n), Serial: s.serial(Route(n))}
	if device != DeviceID(n) || password != Password(n, grant.Serial) {
		return relay.Grant{}, relay.ErrRefused
	}
	return grant, nil
}

// Valid implements relay.Cluster.
func (s *Server) Valid(grant relay.Grant) bool { return grant.Serial == s.serial(grant.Route) }

// Reports implements relay.Cluster.
func (s *Server) Reports(batch relay.Reports) bool {
	if s.owner.Report != nil {
		batch.Each(s.Valid, func(slot grid.Slot, r *protocol.Report) { s.owner.Report(number(batch.Shard, slot), r, batch.Urgent) })
	}
	return true
}

// Subscribed implements relay.Cluster.
func (s *Server) Subscribed(shard grid.Shard, slots []grid.Slot) {
	if s.owner.Subscribed != nil {
		for _, slot := range slots {
			s.owner.Subscribed(number(shard, slot))
		}
	}
}

func number(shard grid.Shard, slot grid.Slot) int { return int(slot)*Shards + int(shard) - 1 }

// NewCredentials makes an authority and a server's certificate for 127.0.0.1, saved in dir.
func NewCredentials(dir string) (*identity.Credentials, error) {
	authority, err := identity.NewAuthority("test")
	if err != nil {
		return nil, err
	}
	bundle, err := authority.Issue(identity.Node{Name: "test", Role: identity.Server, Hosts: []string{"127.0.0.1"}})
	if err != nil {
		return nil, err
	}
	if err := bundle.Save(dir); err != nil {
		return nil, err
	}
	return identity.Load(dir)
}
