package gateway

import (
	"crypto/tls"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/edge/gateway/gatewaytest"
	"northmere.example/rebound/internal/edge/mqtt"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/protocol"
)

// hang is how long a test waits for something that must happen before calling it lost.
const hang = 30 * time.Second

// rig is a gateway in front of two servers, of which the first owns everything.
type rig struct {
	*testing.T
	*Gateway
	dir         string
	credentials *identity.Credentials
	servers     [2]*server
}

type server struct {
	*gatewaytest.Server
	reports    chan heard
	subscribed chan int
}

type heard struct {
	device   int
	sequence uint64
	held     protocol.Version
	urgent   bool
}

func newRig(t *testing.T, maxConnections int) *rig {
	t.Parallel()
	r := &rig{T: t, dir: t.TempDir()}
	var err error
	r.credentials, err = gatewaytest.NewCredentials(r.dir)
	r.check(err)
	r.servers = [2]*server{r.newServer(), r.newServer()}
	for _, s := range r.servers {
		s.SetCluster([]string{r.servers[0].Address, r.servers[1].Address}, 0)
	}
	r.servers[0].OwnAll(1)
	r.Gateway = r.newGateway(maxConnections, nil)
	return r
}

func (r *rig) newServer() *server {
	s := &server{reports: make(chan heard, 10000), subscribed: make(chan int, 10000)}
	var err error
	s.Server, err = gatewaytest.NewServer(r.credentials, gatewaytest.Owner{
		Report: func(device int, report *protocol.Report, urgent bool) {
			s.reports <- heard{device, report.Sequence, report.Held, urgent}
		},
		Subscribed: func(device int) { s.subscribed <- device },
	})
	r.check(err)
	r.Cleanup(s.Close)
	return s
}

// newGateway names only the second server, so that the owner has to be discovered.
func (r *rig) newGateway(maxConnections int, local *relay.Hub) *Gateway {
	g, err := Start(Config{
		Address: "127.0.0.1:0", TLS: r.credentials.PublicTLS(), MaxConnections: maxConnections,
		Upstream: relay.Upstream{Servers: []string{r.servers[1].Address}, TLS: r.credentials.DialTLS(), Local: local},
	})
	r.check(err)
	r.Cleanup(g.Close)
	r.eventually("both servers are reached", func() bool { return g.Stats().Servers == 2 })
	return g
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) eventually(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(hang); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("never happened: %s", what)
		}
	}
}

func (r *rig) awaitDrop(reason relay.Drop) {
	r.Helper()
	r.eventually("a drop counted as "+string(reason), func() bool { return r.Stats().Drops[reason] > 0 })
}

func expect[T comparable](r *rig, from chan T, want T) {
	r.Helper()
	select {
	case got := <-from:
		if got != want {
			r.Fatalf("got %+v, want %+v", got, want)
		}
	case <-time.After(hang):
		r.Fatalf("never got %+v", want)
	}
}

func (s *server) push(device int, recorded uint32) {
	s.Send(gatewaytest.Route(device), &protocol.Downlink{Recorded: recorded})
	s.Flush()
}

// client speaks raw MQTT.
type client struct {
	*rig
	conn   *tls.Conn
	device int
}

func (r *rig) dial(g *Gateway, device int) *client {
	r.Helper()
	conn, err := tls.Dial("tcp", g.Addr(), &tls.Config{RootCAs: r.credentials.Roots()})
	r.check(err)
	r.Cleanup(func() { conn.Close() })
	r.check(conn.SetDeadline(time.Now().Add(hang)))
	return &client{r, conn, device}
}

func connectOf(device int, serial uint32) mqtt.Connect {
	return mqtt.Connect{UserName: gatewaytest.DeviceID(device), Password: gatewaytest.Password(device, serial)}
}

func (r *rig) logIn(g *Gateway, device int) *client {
	r.Helper()
	return r.dial(g, device).connect(connectOf(device, 0), mqtt.Success)
}

// listen logs in, subscribes, and waits until the first server knows.
func (r *rig) listen(g *Gateway, device int) *client {
	r.Helper()
	c := r.logIn(g, device)
	c.subscribe(protocol.DownTopic(gatewaytest.DeviceID(device)), mqtt.Success)
	expect(r, r.servers[0].subscribed, device)
	return c
}

func (c *client) write(b []byte) {
	c.Helper()
	_, err := c.conn.Write(b)
	c.check(err)
}

func (c *client) read(want mqtt.Type) mqtt.Packet {
	c.Helper()
	p, err := mqtt.Read(c.conn)
	if err != nil || p.Type != want {
		c.Fatalf("got packet %+v, %v; want type %d", p, err, want)
	}
	return p
}

func (c *client) expectReason(got mqtt.Reason, err error, want mqtt.Reason) {
	c.Helper()
	if err != nil || got != want {
		c.Fatalf("got %v, %v; want %v", got, err, want)
	}
}

func (c *client) connect(connect mqtt.Connect, want mqtt.Reason) *client {
	c.Helper()
	c.write(mqtt.AppendConnect(nil, connect))
	connack, err := mqtt.ParseConnack(c.read(mqtt.TypeConnack))
	c.expectReason(connack.Reason, err, want)
	return c
}

func (c *client) subscribe(filter string, want mqtt.Reason) {
	c.Helper()
	c.write(mqtt.AppendSubscribe(nil, 1, filter))
	reason, err := mqtt.ParseSuback(c.read(mqtt.TypeSuback))
	c.expectReason(reason, err, want)
}

func publishOf(device int, packetID uint16, report protocol.Report) []byte {
	return mqtt.V5.AppendPublish(nil, protocol.UpTopic(gatewaytest.DeviceID(device)), packetID, protocol.AppendReport(nil, &report))
}

func (c *client) report(report protocol.Report) { c.write(publishOf(c.device, 0, report)) }

func (c *client) expectDownlink(recorded uint32) {
	c.Helper()
	publish, err := mqtt.ParsePublish(c.read(mqtt.TypePublish))
	c.check(err)
	if d, err := protocol.DecodeDownlink(publish.Payload); err != nil || d.Recorded != recorded {
		c.Fatalf("got downlink %+v, %v; want number %d", d, err, recorded)
	}
}

func (c *client) expectDisconnect(want mqtt.Reason) {
	c.Helper()
	reason, err := mqtt.ParseDisconnect(c.read(mqtt.TypeDisconnect))
	c.expectReason(reason, err, want)
	if p, err := mqtt.Read(c.conn); err == nil {
		c.Fatalf("got %+v after a DISCONNECT", p)
	}
}
