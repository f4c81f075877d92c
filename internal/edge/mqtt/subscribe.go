package mqtt

import "encoding/binary"

// Subscribe asks for, or gives up, the messages that match some filters.
type Subscribe struct {
	PacketID uint16
	Filters  [][]byte
}

// AppendSubscribe appends a SUBSCRIBE to one filter at QoS 0.
func AppendSubscribe(b []byte, packetID uint16, filter string) []byte {
	body := append(binary.BigEndian.AppendUint16(nil, packetID), 0)
	return appendPacket(b, TypeSubscribe, append(appendString(body, filter), 0))
}

// ParseSubscribe parses a SUBSCRIBE or an UNSUBSCRIBE.
func ParseSubscribe(p Packet) (Subscribe, error) {
	r, allowed := p.reader(), propertySet(0)
	if p.Type == TypeSubscribe {
		allowed = subscribeProperties
	}
	s := Subscribe{PacketID: r.packetID()}
	r.require(!r.properties(allowed).present.has(subscriptionID), SubscriptionIDsUnsupported)
	r.require(r.more(), ProtocolError) // [MQTT-3.8.3-2], [MQTT-3.10.3-2]
	for r.more() {
		filter := r.text()
		r.require(len(filter) > 0, ProtocolError)
		s.Filters = append(s.Filters, filter)
		if p.Type == TypeSubscribe {
			options := r.byte()
			r.require(options>>6 == 0, MalformedPacket) // [MQTT-3.8.3-5]
			r.require(options&3 != 3 && options>>4 != 3, ProtocolError)
		}
	}
	return s, r.finish()
}

// AppendSuback answers a request of the given type with a SUBACK or an
// UNSUBACK, which has a reason for each filter. Success grants QoS 0.
func (v Version) AppendSuback(b []byte, request Type, packetID uint16, reasons []Reason) []byte {
	const failure = 0x80 // the only one that old versions have
	body := v.noProperties(binary.BigEndian.AppendUint16(nil, packetID))
	for _, reason := range reasons {
		switch {
		case !v.old():
			body = append(body, byte(reason))
		case request == TypeSubscribe:
			body = append(body, byte(reason)&failure)
		}
	}
	return appendPacket(b, request+1, body)
}

// ParseSuback returns the reason in the answer to a subscription with one filter.
func ParseSuback(p Packet) (Reason, error) {
	r := reader{rest: p.Body}
	r.packetID()
	r.properties(acknowledgeProperties)
	reason := Reason(r.byte())
	return reason, r.finish()
}
