package gateway

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"time"

	"northmere.example/rebound/internal/edge/mqtt"
	"northmere.example/rebound/internal/edge/poll"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/protocol"
)

const (
	// A device that asks for no keep-alive, or a longer one, is given this.
	maxKeepAliveSeconds = 300
	// Before MQTT 5 a client cannot be told so, and keeps its own up to this.
	maxOldKeepAliveSeconds = 3600
	// With no server in reach, only one caller in this long is given a handshake and told so.
	// Otherwise a whole fleet's retries would take the processors just as the servers come back.
	apologyInterval = 100 * time.Millisecond
	acceptPause     = 50 * time.Millisecond
)

func (g *Gateway) accept() {
	var apologised time.Time
	for {
		conn, err := g.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			g.drops.Add(DropAcceptFailed, 1)
			time.Sleep(acceptPause)
			continue
		}
		if g.unavailable() {
			if time.Since(apologised) < apologyInterval {
				g.count(mqtt.ServerUnavailable)
				conn.Close()
				continue
			}
			apologised = time.Now()
		}
		if v := g.lobby.enter(conn, g.devices.limit-g.devices.size()); v != nil {
			g.running.Go(func() { g.welcome(v) })
		} else {
			// Saying "server busy" would take the very handshake that there is no room for.
			g.drops.Add(DropHandshakesFull, 1)
			conn.Close()
		}
	}
}

// welcome takes a connection from its first byte to the poller, or refuses it.
func (g *Gateway) welcome(v *visitor) {
	defer v.leave()
	growStack()
	conn := poll.NewConn(v, tls.Server, g.tls)
	packet, err := mqtt.Read(conn)
	v.yield()
	var connect mqtt.Connect
	if err == nil {
		connect, err = mqtt.ParseConnect(packet)
	}
	if err == nil {
		err = g.logIn(conn, connect)
	}
	if err == nil {
		return
	}
	if reason, ok := errors.AsType[mqtt.Reason](err); ok {
		g.count(reason)
		if refusal := connect.Version.AppendConnack(nil, mqtt.Connack{Reason: reason}); connect.Takes(refusal) {
			_ = conn.Send(refusal) // it is closed either way
		}
	} else {
		g.drops.Add(DropHandshakeFailed, 1)
	}
	conn.Close(err)
}

// growStack gives a new goroutine the stack that a handshake needs. Left to itself, it would be copied at each doubling.
//
//go:noinline
func growStack() {
	var room [12 << 10]byte
	runtime.KeepAlive(&room)
}

// logIn starts a session, or returns the mqtt.Reason for not doing so.
func (g *Gateway) logIn(conn *poll.Conn, connect mqtt.Connect) error {
	if g.unavailable() {
		return mqtt.ServerUnavailable
	}
	grant, err := g.relay.Authenticate(connect.UserName, connect.Password)
	switch {
	case errors.Is(err, relay.ErrRefused):
		return mqtt.BadCredentials
	case errors.Is(err, relay.ErrBusy):
		return mqtt.ServerBusy
	case err != nil:
		return mqtt.ServerUnavailable
	}
	var longest uint16 = maxKeepAliveSeconds
	if connect.Version != mqtt.V5 {
		longest = maxOldKeepAliveSeconds
	}
	connack := mqtt.Connack{KeepAliveSeconds: min(cmp.Or(connect.KeepAliveSeconds, longest), longest)}
	if connect.ClientID == "" {
		connack.AssignedClientID = rand.Text()
	}
	if !connect.Takes(connect.Version.AppendConnack(nil, connack)) { // [MQTT-3.1.2-24]
		return mqtt.PacketTooLarge
	}
	s := &session{
		gateway: g, conn: conn, grant: grant, version: connect.Version, clientID: connect.ClientID, user: connect.UserName, password: connect.Password,
		upTopic: protocol.UpTopic(connect.UserName), downTopic: protocol.DownTopic(connect.UserName),
		maxPacketBytes: connect.MaximumPacketSize,
		patience:       time.Duration(connack.KeepAliveSeconds) * time.Second * 3 / 2, // [MQTT-3.1.2-22]
		began:          time.Now(),
	}
	if err := s.open(connack); err != nil {
		return err
	}
	g.logins.Add(1)
	g.expectAnswer()
	g.poller.Attach(conn, s) // the owner is told after the loop's next turn
	return nil
}

// unavailable reports whether a device would be better off anywhere else.
func (g *Gateway) unavailable() bool { return g.relay.Servers() == 0 || g.relay.CutOff() > 0 }
