// Package link keeps a device connected to its dispatcher. It speaks MQTT 5
// over TLS to one of several gateways, and moves on to another, after a random
// wait, whenever the connection fails. It carries payloads and knows nothing of
// plans: package protocol codes them, and package device follows them.
//
// A connected link has no goroutine, so one process can hold tens of thousands.
package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"northmere.example/rebound/internal/edge/poll"
	"northmere.example/rebound/protocol"
)

const (
	defaultKeepAlive = 75 * time.Second
	// A gateway admits only so many handshakes, so a process with many links takes them in turn.
	maxDials = 128
)

// Config says how to reach a dispatcher.
type Config struct {
	// Gateways are host:port addresses. Each link starts at a random one.
	Gateways []string
	// TLS must trust the cluster's certificate authority. Without a ServerName, the gateway's host is expected.
	// A clock that is behind fails no certificate, since the device connects to learn the time. If the
	// clock may be over a year ahead, set Time to return the last time that the dispatcher gave.
	TLS *tls.Config
	// KeepAlive is the silence after which a link tests its connection, which then has half as long
	// to answer, and at most 15 seconds. Zero means 75 seconds.
	KeepAlive time.Duration
	// Dial, if set, replaces the plain TCP dial, for example with DialFrom.
	// The connection must have a file descriptor, as a *net.TCPConn does.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Dialer opens links. All the links of a process should share one.
type Dialer struct {
	config   Config
	gateways []gateway
	poller   *poll.Poller
	ctx      context.Context
	cancel   context.CancelFunc

	// attempts is held for reading by each attempt to connect, so that Close can wait for them.
	attempts sync.RWMutex
}

type gateway struct {
	address string
	tls     *tls.Config
	dials   chan struct{} // its share of maxDials
}

// NewDialer checks a configuration. It makes no connection.
func NewDialer(config Config) (*Dialer, error) {
	if len(config.Gateways) == 0 || config.TLS == nil {
		return nil, errors.New("link: give at least one gateway address, and a TLS configuration that trusts the cluster")
	}
	if config.KeepAlive == 0 {
		config.KeepAlive = defaultKeepAlive
	}
	if config.KeepAlive < 5*time.Second || config.KeepAlive > time.Hour {
		return nil, fmt.Errorf("link: a keep-alive of %v is not between five seconds and an hour", config.KeepAlive)
	}
	if config.Dial == nil {
		config.Dial = DialFrom(nil)
	}
	d := &Dialer{config: config, poller: poll.New(nil)}
	for _, address := range config.Gateways {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, fmt.Errorf("link: a gateway is given as host:port: %w", err)
		}
		d.gateways = append(d.gateways, gateway{address, tlsFor(host, config.TLS), make(chan struct{}, max(maxDials/len(config.Gateways), 1))})
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	return d, nil
}

// DialFrom returns a Config.Dial that connects from a local address, or from any if it is nil.
// An address has ports for about 28,000 links to one gateway. Simulators should
// not use the address that servers listen on, as they would leave it no free port.
func DialFrom(source net.IP) func(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := &net.Dialer{KeepAlive: -1, Control: sharePorts} // MQTT has a keep-alive of its own
	if source != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: source}
	}
	return dialer.DialContext
}

func tlsFor(host string, base *tls.Config) *tls.Config {
	config := base.Clone()
	if config.ServerName == "" {
		config.ServerName = host
	}
	if config.CurvePreferences == nil {
		// A post-quantum key share would add 2 KB to each handshake on a metered link, and X25519 costs both ends more.
		config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	}
	allowSlowClock(config)
	return config
}

// Open returns a link for one device, and starts connecting it in the background.
// The handler may be called before Open returns.
func (d *Dialer) Open(device, password string, handler Handler) *Link {
	l := &Link{
		dialer: d, device: device, password: password, upTopic: protocol.UpTopic(device),
		handler: handler, gateway: rand.IntN(len(d.gateways)),
	}
	go l.connect()
	return l
}

// Close ends every link. No handler is called after it returns, so a handler must not call it.
func (d *Dialer) Close() {
	d.cancel()
	d.attempts.Lock()
	defer d.attempts.Unlock()
	d.poller.Close()
}
