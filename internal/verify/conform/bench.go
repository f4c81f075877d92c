package conform

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/edge/gateway"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// DeviceID is the id under which the device logs in.
const DeviceID = "conform"

var route = grid.Route{Shard: 1}

// Bench is a real gateway with one enrolled device. It is the Subject for a device on the network.
type Bench struct {
	// Password stays the same for as long as the directory is kept.
	Password string

	ctx           context.Context
	hub           *relay.Hub
	gateway       *gateway.Gateway
	reports       chan *protocol.Report
	subscriptions chan struct{}
}

// Listen starts a bench at address, with a certificate for hosts. Its authority
// and password are kept in dir, so a device is set up only once. Ending ctx ends every wait.
func Listen(ctx context.Context, dir, address string, hosts []string) (*Bench, error) {
	credentials, err := credentialsIn(dir, hosts)
	if err != nil {
		return nil, err
	}
	password, err := keep(filepath.Join(dir, "password"), func() ([]byte, error) {
		return []byte(identity.NewSecret().DevicePassword(DeviceID, 0)), nil
	})
	if err != nil {
		return nil, err
	}
	b := &Bench{Password: string(password), ctx: ctx, reports: make(chan *protocol.Report, 256), subscriptions: make(chan struct{}, 1)}
	b.hub = relay.NewHub(b, "bench")
	b.hub.Own(route.Shard, 1)
	b.gateway, err = gateway.Start(gateway.Config{Address: address, TLS: credentials.PublicTLS(), Upstream: relay.Upstream{Local: b.hub}})
	return b, err
}

func credentialsIn(dir string, hosts []string) (*identity.Credentials, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	private, err := keep(filepath.Join(dir, "authority.pem"), func() ([]byte, error) {
		authority, err := identity.NewAuthority("conformance")
		if err != nil {
			return nil, err
		}
		return authority.PrivatePEM(), nil
	})
	if err != nil {
		return nil, err
	}
	authority, err := identity.ParseAuthority(private)
	if err != nil {
		return nil, err
	}
	bundle, err := authority.Issue(identity.Node{Name: "bench", Role: identity.Gateway, Hosts: hosts})
	if err != nil {
		return nil, err
	}
	if err := bundle.Save(dir); err != nil {
		return nil, err
	}
	return identity.Load(dir)
}

// keep returns a file's contents, creating them the first time.
func keep(path string, create func() ([]byte, error)) ([]byte, error) {
	data, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return data, err
	}
	if data, err = create(); err != nil {
		return nil, err
	}
	return data, durable.WriteFile(path, data)
}

// Addr returns where the device connects.
func (b *Bench) Addr() string { return b.gateway.Addr() }

// Drops returns what the gateway refused, which explains a device that was never heard.
func (b *Bench) Drops() map[relay.Drop]uint64 { return b.gateway.Stats().Drops }

// Close stops the bench, after a moment in which a last downlink can leave.
func (b *Bench) Close() {
	time.Sleep(200 * time.Millisecond)
	b.gateway.Close()
	b.hub.Close()
}

// Now implements Subject.
func (b *Bench) Now() protocol.Instant { return protocol.InstantOf(time.Now()) }

// AwaitSubscription implements Subject.
func (b *Bench) AwaitSubscription(by protocol.Instant) bool {
	_, ok := receive(b.ctx, b.subscriptions, by)
	return ok
}

// Next implements Subject.
func (b *Bench) Next(by protocol.Instant) *protocol.Report {
	report, _ := receive(b.ctx, b.reports, by)
	return report
}

func receive[T any](ctx context.Context, from chan T, by protocol.Instant) (value T, ok bool) {
	select {
	case value, ok = <-from:
	case <-time.After(time.Until(by.Time())):
	case <-ctx.Done():
	}
	return value, ok
}

// Send implements Subject.
func (b *Bench) Send(downlink *protocol.Downlink) {
	b.hub.Send(route, downlink)
	b.hub.Flush()
}

// Disconnect implements Subject.
func (b *Bench) Disconnect() {
	select {
	case <-b.subscriptions:
	default:
	}
	b.hub.Kick(route)
}

// Authenticate implements relay.Cluster.
func (b *Bench) Authenticate(device, password string) (relay.Grant, error) {
	if device != DeviceID || password != b.Password {
		return relay.Grant{}, relay.ErrRefused
	}
	return relay.Grant{Route: route}, nil
}

// Valid implements relay.Cluster.
func (b *Bench) Valid(relay.Grant) bool { return true }

// Reports implements relay.Cluster.
func (b *Bench) Reports(batch relay.Reports) bool {
	room := true
	batch.Each(b.Valid, func(_ grid.Slot, r *protocol.Report) {
		report := *r
		report.Notes = slices.Clone(r.Notes)
		select {
		case b.reports <- &report:
		default:
			room = false
		}
	})
	return room
}

// Subscribed implements relay.Cluster.
func (b *Bench) Subscribed(grid.Shard, []grid.Slot) {
	select {
	case b.subscriptions <- struct{}{}:
	default:
	}
}
