package gateway

import (
	"crypto/tls"
	"testing"

	"northmere.example/rebound/internal/edge/gateway/gatewaytest"
	"northmere.example/rebound/internal/edge/mqtt"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/protocol"
)

func TestWhatTheOwnerWaitsForIsUrgent(t *testing.T) {
	r := newRig(t, 0)
	c := r.listen(r.Gateway, 7)
	for i, step := range []struct {
		report         protocol.Report
		pushed, urgent bool
	}{
		{},
		{report: protocol.Report{Held: 4}, urgent: true},
		{report: protocol.Report{Held: 4}},
		{report: protocol.Report{Held: 4}, pushed: true, urgent: true},
		{report: protocol.Report{Held: 4, Declined: 5}, urgent: true},
		{report: protocol.Report{Held: 4, Declined: 5, AskTime: 1}, urgent: true},
		{report: protocol.Report{Held: 4, Declined: 5, Notes: []protocol.Note{{Number: 1}}}, urgent: true},
		{report: protocol.Report{Held: 4, Declined: 5}},
	} {
		if step.pushed {
			r.servers[0].push(7, 1)
			c.expectDownlink(1)
		}
		step.report.Sequence = uint64(i)
		c.report(step.report)
		expect(r, r.servers[0].reports, heard{7, uint64(i), step.report.Held, step.urgent})
	}
}

func TestADeviceHasOnlyItsOwnTopics(t *testing.T) {
	r := newRig(t, 0)
	r.dial(r.Gateway, 1).connect(mqtt.Connect{UserName: gatewaytest.DeviceID(1), Password: gatewaytest.Password(2, 0)}, mqtt.BadCredentials)

	other := r.logIn(r.Gateway, 2)
	for _, filter := range []string{protocol.DownTopic(gatewaytest.DeviceID(1)), "#", "v1/+/down", protocol.UpTopic(gatewaytest.DeviceID(2))} {
		other.subscribe(filter, mqtt.NotAuthorized)
	}
	other.write(publishOf(1, 9, protocol.Report{Held: 1}))
	other.expectReason(mqtt.Reason(other.read(mqtt.TypePuback).Body[2]), nil, mqtt.NotAuthorized)
	other.write(publishOf(1, 0, protocol.Report{Held: 1}))
	other.expectDisconnect(mqtt.NotAuthorized)

	r.logIn(r.Gateway, 1).report(protocol.Report{Held: 2})
	expect(r, r.servers[0].reports, heard{device: 1, held: 2, urgent: true})
}

func TestEveryListeningConnectionGetsTheDownlink(t *testing.T) {
	r := newRig(t, 0)
	builtIn := r.newGateway(0, r.servers[0].Hub)
	first, second, third := r.listen(r.Gateway, 3), r.listen(r.Gateway, 3), r.listen(builtIn, 3)
	r.servers[0].push(3, 1)
	for _, c := range []*client{first, second, third} {
		c.expectDownlink(1)
	}

	first.conn.Close()
	expect(r, r.servers[0].subscribed, 3)
	r.servers[0].push(3, 2)
	second.expectDownlink(2)
	third.expectDownlink(2)
}

func TestANewOwnerCanPushBeforeTheDeviceSpeaks(t *testing.T) {
	r := newRig(t, 0)
	c := r.listen(r.Gateway, 5)
	next := r.servers[1]
	next.OwnAll(2) // the old owner does not know that it is deposed
	expect(r, next.subscribed, 5)
	next.push(5, 1)
	c.expectDownlink(1)
	c.report(protocol.Report{Held: 1})
	expect(r, next.reports, heard{device: 5, held: 1, urgent: true})
}

func TestAnAcknowledgementWaitsOutAnElection(t *testing.T) {
	r := newRig(t, 0)
	c := r.listen(r.Gateway, 5)
	r.servers[0].Close()
	r.eventually("the owner is missed", func() bool { return r.Stats().Servers == 1 })
	c.write(publishOf(5, 1, protocol.Report{Held: 3}))
	c.read(mqtt.TypePuback)
	r.servers[1].OwnAll(2)
	expect(r, r.servers[1].reports, heard{device: 5, held: 3, urgent: true})
}

func TestTheNextOwnerGetsAnAcknowledgementThatTheLastMayNotHaveCommitted(t *testing.T) {
	r := newRig(t, 0)
	c := r.listen(r.Gateway, 5)
	c.report(protocol.Report{Held: 3})
	expect(r, r.servers[0].reports, heard{device: 5, held: 3, urgent: true})
	r.servers[0].Close()
	r.servers[1].OwnAll(2)
	expect(r, r.servers[1].reports, heard{device: 5, held: 3, urgent: true})
}

func TestRevocationClosesEveryConnection(t *testing.T) {
	r := newRig(t, 0)
	talker, listener := r.logIn(r.newGateway(0, nil), 4), r.listen(r.Gateway, 4)
	for _, s := range r.servers {
		s.SetSerial(4, 1)
	}
	r.servers[0].Kick(gatewaytest.Route(4))
	listener.expectDisconnect(mqtt.AdministrativeAction)
	talker.expectDisconnect(mqtt.AdministrativeAction)
	r.dial(r.Gateway, 4).connect(connectOf(4, 0), mqtt.BadCredentials)
	r.dial(r.Gateway, 4).connect(connectOf(4, 1), mqtt.Success)
}

func TestTheOwnerHasTheLastWordOnARevokedPassword(t *testing.T) {
	r := newRig(t, 0)
	revoked, honest := r.listen(r.Gateway, 4), r.listen(r.Gateway, 4+gatewaytest.Shards)
	r.servers[0].SetSerial(4, 1) // and the kick is lost
	revoked.write(publishOf(4, 1, protocol.Report{Held: 1}))
	revoked.read(mqtt.TypePuback)
	honest.report(protocol.Report{Held: 2})
	expect(r, r.servers[0].reports, heard{device: honest.device, held: 2, urgent: true})

	r.servers[0].OwnAll(2)
	revoked.expectDisconnect(mqtt.AdministrativeAction)
}

func TestOldConnectionsGiveWay(t *testing.T) {
	r := newRig(t, 0)
	named := connectOf(1, 0)
	named.ClientID = "thermostat"
	first := r.dial(r.Gateway, 1).connect(named, mqtt.Success)
	second := r.dial(r.Gateway, 1).connect(named, mqtt.Success)
	first.expectDisconnect(mqtt.SessionTakenOver)

	stranger := connectOf(2, 0)
	stranger.ClientID = named.ClientID
	r.dial(r.Gateway, 2).connect(stranger, mqtt.Success)
	second.write(mqtt.AppendEmpty(nil, mqtt.TypePingreq))
	second.read(mqtt.TypePingresp)

	for range maxSessionsPerDevice {
		r.logIn(r.Gateway, 1)
	}
	second.expectDisconnect(mqtt.SessionTakenOver)
}

func TestPacketsMayArriveInAnyPieces(t *testing.T) {
	r := newRig(t, 0)
	c := r.dial(r.Gateway, 1)
	c.write(append(mqtt.AppendConnect(nil, connectOf(1, 0)), publishOf(1, 0, protocol.Report{Held: 1})...))
	expect(r, r.servers[0].reports, heard{device: 1, held: 1, urgent: true})
	for _, b := range publishOf(1, 0, protocol.Report{Held: 2}) {
		c.write([]byte{b})
	}
	expect(r, r.servers[0].reports, heard{device: 1, held: 2, urgent: true})
}

func TestASilentDeviceIsClosed(t *testing.T) {
	r := newRig(t, 0)
	connect := connectOf(1, 0)
	connect.KeepAliveSeconds = 1
	r.dial(r.Gateway, 1).connect(connect, mqtt.Success).expectDisconnect(mqtt.KeepAliveTimeout)
	r.eventually("it is forgotten", func() bool { return r.Stats().Connections == 0 })
}

func TestClosingTellsDevices(t *testing.T) {
	r := newRig(t, 0)
	c := r.listen(r.Gateway, 1)
	r.Close()
	c.expectDisconnect(mqtt.ServerShuttingDown)
}

// A device whose first key share is of no use is asked for another, and must then repeat its hello unchanged.
func TestADeviceThatIsAskedForAnotherKeyShareLogsIn(t *testing.T) {
	r := newRig(t, 0)
	public := r.credentials.PublicTLS()
	public.CurvePreferences = []tls.CurveID{tls.CurveP384}
	g, err := Start(Config{Address: "127.0.0.1:0", TLS: public, Upstream: relay.Upstream{Servers: []string{r.servers[0].Address}, TLS: r.credentials.DialTLS()}})
	r.check(err)
	defer g.Close()
	r.eventually("both servers are reached", func() bool { return g.Stats().Servers == 2 })
	if !r.logIn(g, 1).conn.ConnectionState().HelloRetryRequest {
		t.Error("it was not asked, so this tests nothing")
	}
}

func TestAClientThatCouldNotTakeItsConnackIsRefused(t *testing.T) {
	r := newRig(t, 0)
	connect := connectOf(1, 0)
	connect.MaximumPacketSize = 10
	r.dial(r.Gateway, 1).connect(connect, mqtt.PacketTooLarge)
}
