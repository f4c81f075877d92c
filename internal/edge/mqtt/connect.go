package mqtt

import "encoding/binary"

// The connect flags, from section 3.1.2.3.
const (
	flagReserved   = 0x01
	flagCleanStart = 0x02
	flagWill       = 0x04
	flagWillQoS    = 0x18
	flagWillRetain = 0x20
	flagPassword   = 0x40
	flagUserName   = 0x80
)

// Connect opens a connection.
type Connect struct {
	ClientID, UserName, Password string
	KeepAliveSeconds             uint16
	// MaximumPacketSize is the most that the client will take, or zero for no limit.
	MaximumPacketSize uint32
	// Version is the protocol level that the client spoke. AppendConnect speaks 5.
	Version Version
}

// Takes reports whether a packet is within the client's limit.
func (c Connect) Takes(packet []byte) bool {
	return c.MaximumPacketSize == 0 || uint32(len(packet)) <= c.MaximumPacketSize
}

// AppendConnect appends a CONNECT for a clean start.
func AppendConnect(b []byte, c Connect) []byte {
	body := append(appendString(nil, "MQTT"), byte(V5), flagUserName|flagPassword|flagCleanStart)
	body = binary.BigEndian.AppendUint16(body, c.KeepAliveSeconds)
	var properties []byte
	if c.MaximumPacketSize != 0 {
		properties = binary.BigEndian.AppendUint32([]byte{maximumPacketSize}, c.MaximumPacketSize)
	}
	body = appendSized(body, properties)
	return appendPacket(b, TypeConnect, appendString(appendString(appendString(body, c.ClientID), c.UserName), c.Password))
}

// ParseConnect parses a connection's first packet. Even with an error, Version is the one in which to answer.
func ParseConnect(p Packet) (Connect, error) {
	r := reader{rest: p.Body}
	r.require(p.Type == TypeConnect, ProtocolError) // [MQTT-3.1.0-1]
	name := string(r.text())
	c := Connect{Version: Version(r.byte())}
	known := name == "MQTT" && (c.Version == V5 || c.Version == V311) || name == "MQIsdp" && c.Version == V31
	if !known && c.Version != V5 && p.Type == TypeConnect {
		c.Version = V311 // a client that tries another level first, as a bridge does, falls back only on this form of refusal [MQTT-3.1.2-2]
	}
	r.version = c.Version
	r.require(known, UnsupportedVersion)
	flags := r.byte()
	r.require(flags&flagReserved == 0, MalformedPacket) // [MQTT-3.1.2-3]
	c.KeepAliveSeconds = r.uint16()
	properties := r.properties(connectProperties)
	r.require(!properties.present.has(authenticationMethod), BadAuthenticationMethod)
	r.require(!properties.present.has(authenticationData), ProtocolError)
	c.MaximumPacketSize = properties.maximumPacketSize
	c.ClientID = string(r.text())
	r.skipWill(flags)
	if flags&flagUserName != 0 {
		c.UserName = string(r.text())
	}
	if flags&flagPassword != 0 {
		c.Password = string(r.binary())
	}
	return c, r.finish()
}

// skipWill checks a will and drops it. A report made in advance would not be true when it was sent.
func (r *reader) skipWill(flags byte) {
	if flags&flagWill == 0 {
		r.require(flags&(flagWillQoS|flagWillRetain) == 0, MalformedPacket) // [MQTT-3.1.2-11], [MQTT-3.1.2-13]
		return
	}
	r.require(flags&flagWillQoS != flagWillQoS, MalformedPacket) // [MQTT-3.1.2-12]
	r.properties(willProperties)
	r.topicName()
	r.binary()
}

// Connack answers a Connect.
type Connack struct {
	Reason Reason
	// KeepAliveSeconds, if not zero, replaces the client's.
	KeepAliveSeconds uint16
	// AssignedClientID is for a client that gave none. ParseConnack skips it.
	AssignedClientID string
}

// AppendConnack appends a CONNACK. One that accepts also declares the limits of this package:
// no sessions, QoS 2 or subscription identifiers. Wildcards and shared subscriptions
// are left to be refused one by one: to declare them missing is to close the connection of whoever asks (3.2.2.3.11).
func (v Version) AppendConnack(b []byte, c Connack) []byte {
	if v.old() {
		return appendPacket(b, TypeConnack, []byte{0, returnCode(c.Reason)})
	}
	var properties []byte
	if !c.Reason.Failed() {
		properties = binary.BigEndian.AppendUint32([]byte{
			sessionExpiry, 0, 0, 0, 0, maximumQoS, 1, subscriptionIDsAvailable, 0, maximumPacketSize,
		}, MaxPacketBytes)
	}
	if c.KeepAliveSeconds != 0 {
		properties = binary.BigEndian.AppendUint16(append(properties, serverKeepAlive), c.KeepAliveSeconds)
	}
	if c.AssignedClientID != "" {
		properties = appendString(append(properties, assignedClientID), c.AssignedClientID)
	}
	return appendPacket(b, TypeConnack, appendSized([]byte{0, byte(c.Reason)}, properties))
}

// ParseConnack parses a CONNACK.
func ParseConnack(p Packet) (Connack, error) {
	r := reader{rest: p.Body}
	r.require(r.byte() == 0, ProtocolError) // a clean start finds no session
	c := Connack{Reason: Reason(r.byte())}
	c.KeepAliveSeconds = r.properties(connackProperties).serverKeepAlive
	return c, r.finish()
}
