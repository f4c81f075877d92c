package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"northmere.example/rebound/internal/edge/gateway/gatewaytest"
	"northmere.example/rebound/internal/edge/mqtt"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestBadInputIsRefusedWithItsReason(t *testing.T) {
	r := newRig(t, 0)
	withFlags := func(flags byte) []byte {
		packet := publishOf(1, 1, protocol.Report{})
		packet[0] = byte(mqtt.TypePublish)<<4 | flags
		return packet
	}
	for want, input := range map[mqtt.Reason][]byte{
		mqtt.PacketTooLarge:       {0x30, 0xff, 0xff, 0xff, 0x7f}, // claims 256 MiB, and sends none of it
		mqtt.MalformedPacket:      {0x00, 0x00},
		mqtt.ProtocolError:        mqtt.AppendConnect(nil, connectOf(1, 0)),
		mqtt.QoSNotSupported:      withFlags(2 << 1),
		mqtt.PayloadFormatInvalid: mqtt.V5.AppendPublish(nil, protocol.UpTopic(gatewaytest.DeviceID(1)), 0, []byte{0xff}),
	} {
		c := r.logIn(r.Gateway, 1)
		c.write(input)
		c.expectDisconnect(want)
	}

	early := r.dial(r.Gateway, 1)
	early.write([]byte{0x10, 0xff, 0xff, 0xff, 0x7f})
	connack, err := mqtt.ParseConnack(early.read(mqtt.TypeConnack))
	early.expectReason(connack.Reason, err, mqtt.PacketTooLarge)
	if got := r.Stats().Drops["packet_too_large"]; got != 2 {
		t.Errorf("counted %d oversized packets, want 2", got)
	}
}

func TestAFloodIsCutOffAndOthersAreServed(t *testing.T) {
	r := newRig(t, 0)
	flooder, neighbour := r.logIn(r.Gateway, 1), r.logIn(r.Gateway, 2)
	burst := bytes.Repeat(publishOf(1, 0, protocol.Report{Sequence: 1}), 1000)
	var err error
	for sent := 0; err == nil; sent += len(burst) {
		if sent > 64<<20 {
			t.Fatal("the gateway took 64 MiB from one device")
		}
		_, err = flooder.conn.Write(burst)
	}
	r.awaitDrop("message_rate_too_high")
	if stats := r.Stats(); stats.Reports > 2*packetBurst || stats.Drops[DropRateLimited] == 0 {
		t.Errorf("the flood was not limited: %+v", stats)
	}
	neighbour.write(publishOf(2, 1, protocol.Report{}))
	neighbour.expectReason(mqtt.Reason(neighbour.read(mqtt.TypePuback).Body[2]), nil, mqtt.Success)
}

func TestTheRateLimitAllowsASteadyDeviceAtAnyClockSpeed(t *testing.T) {
	for _, speed := range []float64{1, 600} {
		var m meter
		for i := range 10000 {
			if now := time.Duration(float64(i) * float64(2*time.Second) / speed); m.admit(now, speed) != withinLimit {
				t.Fatalf("at speed %v, report %d was limited", speed, i)
			}
		}
	}
}

func TestADeviceThatDoesNotReadIsClosed(t *testing.T) {
	r := newRig(t, 0)
	r.listen(r.Gateway, 1)
	payload := make([]byte, protocol.MaxMessageBytes)
	for sent := 0; r.Stats().Connections > 0; sent += len(payload) {
		if sent > 1<<30 {
			t.Fatal("the gateway queued 1 GiB for one device")
		}
		r.devices.Deliver(gatewaytest.Route(1), payload)
	}
	r.awaitDrop(DropSlowDevice)
}

func TestAFullGatewaySaysItIsBusy(t *testing.T) {
	r := newRig(t, 1)
	first := r.logIn(r.Gateway, 1)
	r.dial(r.Gateway, 2).connect(connectOf(2, 0), mqtt.ServerBusy)
	first.conn.Close()
	r.eventually("there is room", func() bool { return r.Stats().Connections == 0 })
	r.logIn(r.Gateway, 2)
}

func TestAGatewayWithNoServerSaysSo(t *testing.T) {
	r := newRig(t, 0)
	for _, s := range r.servers {
		s.Close()
	}
	r.eventually("the servers are missed", func() bool { return r.Stats().Servers == 0 })
	r.dial(r.Gateway, 1).connect(connectOf(1, 0), mqtt.ServerUnavailable)
}

func TestIdleSocketsAreBoundedAndCannotLockDevicesOut(t *testing.T) {
	short.Skip(t)
	r := newRig(t, 0)
	const limit = 4
	r.lobby.mu.Lock()
	r.lobby.limit = limit
	r.lobby.mu.Unlock()
	var last net.Conn
	for range 3 * waitingFactor * limit {
		conn, err := net.Dial("tcp", r.Addr())
		r.check(err)
		defer conn.Close()
		last = conn
		time.Sleep(time.Millisecond) // so that it is waiting for its network when the next comes
	}
	_, _ = io.Copy(io.Discard, last)
	if stats := r.Stats(); stats.Handshakes > waitingFactor*limit || stats.Drops[DropHandshakesFull] == 0 {
		t.Fatalf("the lobby was not bounded: %+v", stats)
	}
	time.Sleep(lobbyPatience)
	r.logIn(r.Gateway, 1)
}

// Each device needs longer than anyone may stand in a full lobby, and newcomers never stop.
func TestAStormOfSlowDevicesDrains(t *testing.T) {
	short.Skip(t)
	r := newRig(t, 0)
	r.lobby.mu.Lock()
	r.lobby.limit = 2
	r.lobby.mu.Unlock()
	var conns []net.Conn
	for began := time.Now(); time.Since(began) < lobbyPatience+time.Second; time.Sleep(20 * time.Millisecond) {
		conn, err := net.Dial("tcp", r.Addr())
		r.check(err)
		defer conn.Close()
		conns = append(conns, conn)
	}
	// A refusal shows that the handshake was seen through, as this client trusts no authority.
	err := tls.Client(conns[0], &tls.Config{ServerName: "any"}).HandshakeContext(t.Context())
	if _, answered := errors.AsType[*tls.CertificateVerificationError](err); !answered {
		t.Errorf("the first to come was not let finish: %v", err)
	}
}

func TestStrandedDevicesAreSentAwayGradually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gateway{relay: relay.Dial(relay.Upstream{}, nil, new(relay.Drops))}
		defer g.relay.Close()
		g.relay.Announce(relay.Grant{}, true)
		began, devices := time.Now(), 640
		for _, step := range []struct {
			wait        time.Duration
			least, most int
		}{{strandedAfter, 0, 0}, {strandedSpread / 2, devices / 3, devices * 2 / 3}, {strandedSpread / 2, devices, devices}} {
			time.Sleep(step.wait)
			stranded := 0
			for slot := range grid.Slot(devices) {
				if s := (&session{gateway: g, grant: relay.Grant{Route: grid.Route{Slot: slot}}}); s.grace(time.Since(began)) < 0 {
					stranded++
				}
			}
			if stranded < step.least || stranded > step.most {
				t.Errorf("after %v, %d of %d devices are sent away", time.Since(began), stranded, devices)
			}
		}
	})
}

func TestAGatewayThatIsCutOffSendsItsDevicesAwaySoon(t *testing.T) {
	for name, c := range map[string]struct {
		silent int
		away   bool
	}{"most servers give no sign": {2, true}, "most are merely down": {1, false}} {
		synctest.Test(t, func(t *testing.T) {
			servers := []string{"a", "b", "c"}
			g := &Gateway{relay: relay.Dial(relay.Upstream{Servers: servers, Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
				if slices.Index(servers, address) >= c.silent {
					return nil, syscall.ECONNREFUSED
				}
				<-ctx.Done()
				return nil, ctx.Err()
			}}, nil, new(relay.Drops))}
			defer g.relay.Close()
			g.relay.Announce(relay.Grant{}, true)
			time.Sleep(30 * time.Second)
			last := &session{gateway: g, grant: relay.Grant{Route: grid.Route{Slot: 63}}}
			if away := last.grace(30*time.Second) < 0; away != c.away {
				t.Errorf("%s: the last device is sent away: %t", name, away)
			}
		})
	}
}

func TestADroppedReportIsNotAcknowledgedBeforeMQTT5(t *testing.T) {
	r := newRig(t, 0)
	s := &session{gateway: r.Gateway, version: mqtt.V311, upTopic: "up"}
	p, err := mqtt.Read(bytes.NewReader(mqtt.V311.AppendPublish(nil, "up", 1, nil)))
	r.check(err)
	p.Version = mqtt.V311
	// It has no connection, so a PUBACK would panic.
	if r.check(s.publish(p, overLimit)); s.closing == nil || !s.closing.Stop() {
		t.Error("the connection is left open")
	}
}

// A client with a keep-alive of one second pings twice a second.
func TestPingsDoNotUseUpADevicesReports(t *testing.T) {
	r := newRig(t, 0)
	device := r.logIn(r.Gateway, 1)
	for range 2 * packetBurst {
		device.write(mqtt.AppendEmpty(nil, mqtt.TypePingreq))
		device.read(mqtt.TypePingresp)
	}
	device.write(publishOf(1, 1, protocol.Report{}))
	device.expectReason(mqtt.Reason(device.read(mqtt.TypePuback).Body[2]), nil, mqtt.Success)
}
