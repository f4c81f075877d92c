package link

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"northmere.example/rebound/internal/cluster/identity"
	edge "northmere.example/rebound/internal/edge/gateway"
	"northmere.example/rebound/internal/edge/gateway/gatewaytest"
	"northmere.example/rebound/internal/edge/mqtt"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func receive[T any](t *testing.T, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(time.Minute):
		t.Fatal("nothing came")
	}
	return value
}

func startGateway(t *testing.T, credentials *identity.Credentials, server *gatewaytest.Server) *edge.Gateway {
	g := must(edge.Start(edge.Config{Address: "127.0.0.1:0", TLS: credentials.PublicTLS(), Upstream: relay.Upstream{Local: server.Hub}}))
	t.Cleanup(g.Close)
	return g
}

func newDialer(t *testing.T, credentials *identity.Credentials, gateways ...string) *Dialer {
	d := must(NewDialer(Config{Gateways: gateways, TLS: &tls.Config{RootCAs: credentials.Roots()}, KeepAlive: 5 * time.Second}))
	t.Cleanup(d.Close)
	return d
}

func TestEveryDeviceIsReachedAgainAfterItsGatewayStops(t *testing.T) {
	t.Parallel()
	const devices = 60
	credentials := must(gatewaytest.NewCredentials(t.TempDir()))
	acknowledged := make(chan [2]int, 100*devices)
	server := must(gatewaytest.NewServer(credentials, gatewaytest.Owner{
		Report: func(device int, r *protocol.Report, _ bool) { acknowledged <- [2]int{device, int(r.Held)} },
	}))
	defer server.Close()
	server.OwnAll(1)
	first, second := startGateway(t, credentials, server), startGateway(t, credentials, server)
	d := newDialer(t, credentials, first.Addr(), second.Addr())
	for n := range devices {
		opened := make(chan *Link, 1)
		opened <- d.Open(gatewaytest.DeviceID(n), gatewaytest.Password(n, 0), Handler{Receive: func(payload []byte) {
			l := <-opened
			_ = l.Send(protocol.AppendReport(nil, &protocol.Report{Held: protocol.Version(must(protocol.DecodeDownlink(payload)).Recorded)}))
			opened <- l
		}})
	}
	// Like an owner, it repeats itself until each device has answered.
	reachAll := func(round int) {
		answered, giveUp := map[int]bool{}, time.After(time.Minute)
		for len(answered) < devices {
			select {
			case answer := <-acknowledged:
				if answer[1] == round {
					answered[answer[0]] = true
				}
			case <-time.After(100 * time.Millisecond):
				for n := range devices {
					if !answered[n] {
						server.Send(gatewaytest.Route(n), &protocol.Downlink{Recorded: uint32(round)})
					}
				}
				server.Flush()
			case <-giveUp:
				t.Fatalf("in round %d, only %d devices answered", round, len(answered))
			}
		}
	}
	reachAll(1)
	first.Close()
	reachAll(2)
	if got := second.Stats().Connections; got != devices {
		t.Errorf("the gateway that is left holds %d connections, want %d", got, devices)
	}
}

func TestAWrongPasswordIsReported(t *testing.T) {
	t.Parallel()
	credentials := must(gatewaytest.NewCredentials(t.TempDir()))
	server := must(gatewaytest.NewServer(credentials, gatewaytest.Owner{}))
	defer server.Close()
	causes := make(chan error, 100)
	d := newDialer(t, credentials, startGateway(t, credentials, server).Addr())
	l := d.Open(gatewaytest.DeviceID(1), "wrong", Handler{Down: func(cause error) { causes <- cause }})
	for !errors.Is(receive(t, causes), ErrRefused) { // the gateway may not have reached its server yet
	}
	if err := l.Send(nil); !errors.Is(err, ErrOffline) || l.Connected() {
		t.Errorf("a refused link sent with %v", err)
	}
}

func TestAGatewayThatStopsAnsweringIsLeft(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	credentials := must(gatewaytest.NewCredentials(t.TempDir()))
	listener := must(tls.Listen("tcp", "127.0.0.1:0", credentials.PublicTLS()))
	defer listener.Close()
	up, causes := make(chan bool, 10), make(chan error, 10)
	newDialer(t, credentials, listener.Addr().String()).Open("d", "p", Handler{Up: func() { up <- true }, Down: func(cause error) { causes <- cause }})

	conn := must(listener.Accept())
	defer conn.Close()
	must(conn.Write(mqtt.V5.AppendSuback(mqtt.V5.AppendConnack(nil, mqtt.Connack{}), mqtt.TypeSubscribe, 1, []mqtt.Reason{mqtt.Success})))
	receive(t, up)
	if cause := receive(t, causes); !errors.Is(cause, errSilent) {
		t.Errorf("the link went down with %v", cause)
	}
	if sent, _ := io.ReadAll(conn); mqtt.Type(sent[len(sent)-2]>>4) != mqtt.TypePingreq {
		t.Errorf("the link gave up without a ping: % x", sent)
	}
}

func TestRetriesSlowDownToALimit(t *testing.T) {
	for _, test := range []struct {
		failures, gateways int
		refused            bool
		want               time.Duration
	}{
		{0, 1, false, firstCeiling},
		{2, 1, false, 4 * firstCeiling},
		{2, 5, false, firstCeiling},
		{1000, 5, false, lastCeiling},
		{1000, 5, true, refusedCeiling},
	} {
		if got := retryCeiling(test.failures, test.gateways, test.refused); got != test.want {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}

func TestHurryCutsShortALongWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attempts atomic.Int64
		d := must(NewDialer(Config{Gateways: []string{"gateway:1"}, TLS: &tls.Config{}, Dial: func(context.Context, string, string) (net.Conn, error) {
			attempts.Add(1)
			return nil, errors.New("no network")
		}}))
		defer d.Close()
		l := d.Open("d", "p", Handler{})
		for range 20 {
			time.Sleep(time.Minute)
			synctest.Wait()
			before := attempts.Load()
			l.Hurry()
			time.Sleep(firstCeiling)
			if attempts.Load() == before {
				t.Fatal("no attempt followed")
			}
		}
	})
}

func TestALinkPingsWhileItsLoginIsUnanswered(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	credentials := must(gatewaytest.NewCredentials(t.TempDir()))
	listener := must(tls.Listen("tcp", "127.0.0.1:0", credentials.PublicTLS()))
	defer listener.Close()
	newDialer(t, credentials, listener.Addr().String()).Open("d", "p", Handler{})
	conn := must(listener.Accept())
	defer conn.Close()
	for _, want := range []mqtt.Type{mqtt.TypeConnect, mqtt.TypeSubscribe, mqtt.TypePingreq} {
		if p, err := mqtt.Read(conn); err != nil || p.Type != want {
			t.Fatalf("got %+v and %v, want a packet of type %d", p, err, want)
		}
	}
}
