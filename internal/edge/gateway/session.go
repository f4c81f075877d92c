package gateway

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/edge/mqtt"
	"northmere.example/rebound/internal/edge/poll"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/protocol"
)

// A gateway that cannot reach a device's owner may be the one that is cut off,
// so it sends the device elsewhere: after a wait that outlasts any election,
// and spread out, in case the owner is gone for everyone. One that has
// signs of being cut off does so sooner, as fast as the others take a surge.
const (
	cutOffAfter    = 3 * time.Second
	cutOffSpread   = 20 * time.Second
	strandedAfter  = 15 * time.Second
	strandedSpread = 105 * time.Second
)

// lingering lets a device read the acknowledgements that it has been sent. Closing in the middle of its burst would reset the connection, and discard them.
const lingering = 2 * time.Second

// session is one connection of a device that has logged in. It implements poll.Handler.
type session struct {
	user, password string // to be tried again after a rotation

	gateway            *Gateway
	conn               *poll.Conn
	device             *device
	grant              relay.Grant
	version            mqtt.Version
	clientID           string
	upTopic, downTopic string
	maxPacketBytes     uint32 // zero for no limit
	began              time.Time
	patience           time.Duration // for silence

	heard     time.Duration // after began
	closing   *time.Timer   // set once a report could not be acknowledged
	listening atomic.Bool
	// farewell keeps a DISCONNECT from going ahead of the CONNACK [MQTT-3.14.0-1], or out twice.
	farewell sync.Mutex
	ended    bool
}

// open registers the session and accepts its connection.
func (s *session) open(connack mqtt.Connack) error {
	s.farewell.Lock()
	displaced, err := s.gateway.devices.add(s)
	if err == nil {
		s.send(s.version.AppendConnack(nil, connack))
	}
	s.farewell.Unlock()
	for _, other := range displaced {
		other.end(mqtt.SessionTakenOver)
	}
	return err
}

// send ignores failure, which closes the connection and comes back through Closed.
func (s *session) send(packet []byte) { _ = s.conn.Send(packet) }

// end says why, and closes the connection. It may be called from any goroutine.
func (s *session) end(reason mqtt.Reason) {
	s.farewell.Lock()
	defer s.farewell.Unlock()
	if !s.ended {
		s.ended = true
		s.gateway.count(reason)
		if farewell := s.version.AppendDisconnect(nil, reason); farewell != nil {
			s.send(farewell)
		}
		s.conn.Close(reason)
	}
}

// Receive implements poll.Handler.
func (s *session) Receive(data []byte, now time.Time) (int, error) {
	used, err := mqtt.Each(data, func(p mqtt.Packet) error { return s.handle(p, now) })
	if reason, ok := errors.AsType[mqtt.Reason](err); ok {
		s.end(reason)
	}
	return used, err
}

func (s *session) handle(p mqtt.Packet, now time.Time) error {
	s.heard, p.Version = now.Sub(s.began), s.version
	speed := s.gateway.relay.Speed()
	if p.Type == mqtt.TypePingreq {
		speed *= pingsPerPacket
	}
	pace := s.device.meter.admit(now.Sub(s.gateway.started), speed)
	switch {
	case pace == flooding:
		return mqtt.MessageRateTooHigh
	case p.Type == mqtt.TypePublish:
		return s.publish(p, pace)
	case p.Type == mqtt.TypeSubscribe, p.Type == mqtt.TypeUnsubscribe:
		return s.subscribe(p)
	case p.Type == mqtt.TypePingreq && len(p.Body) == 0:
		s.send(mqtt.AppendEmpty(nil, mqtt.TypePingresp))
		return nil
	case p.Type == mqtt.TypeDisconnect:
		return io.EOF
	}
	return mqtt.ProtocolError
}

func (s *session) publish(p mqtt.Packet, pace pace) error {
	publish, err := mqtt.ParsePublish(p)
	if err != nil {
		return err
	}
	outcome := s.report(publish, pace)
	if outcome == mqtt.NotAuthorized || outcome == mqtt.PayloadFormatInvalid {
		if publish.PacketID == 0 || s.version != mqtt.V5 {
			return outcome // closing is the only way to tell the sender
		}
		s.gateway.count(outcome)
	}
	if outcome != mqtt.Success && publish.PacketID != 0 && s.version != mqtt.V5 && s.closing == nil {
		// Its PUBACK cannot refuse, and those that are withheld would fill the sender's window for good.
		s.closing = time.AfterFunc(lingering, func() { s.end(outcome) })
	}
	if publish.PacketID != 0 && s.closing == nil {
		s.send(s.version.AppendPuback(nil, publish.PacketID, outcome))
	}
	return nil
}

// report passes a message to the relay. Success means that it is queued, not that the owner has it.
func (s *session) report(publish mqtt.Publish, pace pace) mqtt.Reason {
	var report protocol.Report
	switch {
	case string(publish.Topic) != s.upTopic:
		return mqtt.NotAuthorized
	case pace == overLimit:
		s.gateway.drops.Add(DropRateLimited, 1)
		return mqtt.QuotaExceeded
	case protocol.DecodeReport(publish.Payload, &report) != nil:
		return mqtt.PayloadFormatInvalid
	case !s.gateway.relay.Report(s.grant, publish.Payload, s.device.meter.urgent(&report)):
		return mqtt.QuotaExceeded
	}
	s.gateway.reports.Add(1)
	return mqtt.Success
}

// subscribe serves a SUBSCRIBE or an UNSUBSCRIBE. Downlinks go at QoS 0, since the owner repeats them.
func (s *session) subscribe(p mqtt.Packet) error {
	request, err := mqtt.ParseSubscribe(p)
	if err != nil {
		return err
	}
	reasons, own := make([]mqtt.Reason, len(request.Filters)), false
	for i, filter := range request.Filters {
		switch mine := string(filter) == s.downTopic; {
		case p.Type == mqtt.TypeUnsubscribe && (!mine || !s.listening.Load()):
			reasons[i] = mqtt.NoSubscriptionExisted
		case !mine:
			reasons[i] = mqtt.NotAuthorized
			s.gateway.count(mqtt.NotAuthorized)
		default:
			own = true
		}
	}
	s.send(s.version.AppendSuback(nil, p.Type, request.PacketID, reasons))
	if own {
		s.gateway.devices.setListening(s, p.Type == mqtt.TypeSubscribe)
	}
	return nil
}

var packetBuffers = sync.Pool{New: func() any { return new([mqtt.MaxPacketBytes]byte) }}

func (s *session) deliver(payload []byte) {
	room := packetBuffers.Get().(*[mqtt.MaxPacketBytes]byte)
	defer packetBuffers.Put(room)
	packet := s.version.AppendPublish(room[:0], s.downTopic, 0, payload)
	if s.maxPacketBytes != 0 && uint32(len(packet)) > s.maxPacketBytes { // [MQTT-3.1.2-24]
		s.gateway.drops.Add(DropDownlinkTooBig, 1)
		return
	}
	if s.device.meter.prompt(); protocol.HasPlan(payload) {
		s.gateway.expectAnswerToPlan()
	}
	s.gateway.downlinks.Add(1)
	s.send(packet)
}

// Flight implements path.
func (s *session) Flight() (bool, time.Duration) { return s.conn.Flight() }

// Tick implements poll.Handler.
func (s *session) Tick(now time.Time) time.Duration {
	age := now.Sub(s.began)
	left := s.heard + s.patience - age
	grace := s.grace(age)
	switch {
	case left < 0:
		s.end(mqtt.KeepAliveTimeout)
	case grace < 0:
		s.end(mqtt.UseAnotherServer)
	}
	return min(left, grace)
}

// grace returns the least time until the device is stranded, which is negative if it is.
func (s *session) grace(age time.Duration) time.Duration {
	place, relay := time.Duration(s.grant.Slot%64), s.gateway.relay
	return min(strandedAfter+strandedSpread*place/64-min(age, relay.Ownerless(s.grant.Shard)), cutOffAfter+cutOffSpread*place/64-relay.CutOff())
}

// Closed implements poll.Handler.
func (s *session) Closed(cause error) {
	if errors.Is(cause, poll.ErrSlowPeer) {
		s.gateway.drops.Add(DropSlowDevice, 1)
	}
	s.gateway.devices.remove(s)
}
