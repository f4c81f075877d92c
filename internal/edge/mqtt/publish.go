package mqtt

import (
	"bytes"
	"encoding/binary"
)

// Publish carries one message.
type Publish struct {
	Topic []byte
	// PacketID is zero at QoS 0. Otherwise the QoS is 1, and a PUBACK is due.
	PacketID uint16
	Payload  []byte
}

// AppendPublish appends a PUBLISH, at QoS 0 if packetID is zero and otherwise at QoS 1.
func (v Version) AppendPublish(b []byte, topic string, packetID uint16, payload []byte) []byte {
	var room [3]byte
	start, heading := len(b), room[:0]
	if packetID != 0 {
		heading = binary.BigEndian.AppendUint16(heading, packetID)
	}
	heading = v.noProperties(heading)
	b = appendString(appendHeader(b, TypePublish, 2+len(topic)+len(heading)+len(payload)), topic)
	if packetID != 0 {
		b[start] |= 1 << 1
	}
	return append(append(b, heading...), payload...)
}

// ParsePublish parses a PUBLISH without allocating. Nobody subscribes to reports, so the retain flag means nothing.
func ParsePublish(p Packet) (Publish, error) {
	r := p.reader()
	duplicate, qos := p.Flags&8 != 0, p.Flags>>1&3
	r.require(qos < 3, MalformedPacket) // [MQTT-3.3.1-4]
	r.require(qos < 2, QoSNotSupported)
	r.require(qos > 0 || !duplicate, MalformedPacket) // [MQTT-3.3.1-2]
	publish := Publish{Topic: r.topicName()}
	if qos > 0 {
		publish.PacketID = r.packetID()
	}
	r.require(!r.properties(publishProperties).present.has(topicAlias), TopicAliasInvalid)
	publish.Payload = r.take(len(r.rest))
	return publish, r.finish()
}

func (r *reader) topicName() []byte {
	topic := r.text()
	wild := bytes.IndexByte(topic, '+') >= 0 || bytes.IndexByte(topic, '#') >= 0
	r.require(len(topic) > 0 && !wild, TopicNameInvalid) // [MQTT-4.7.3-1], [MQTT-3.3.2-2]
	return topic
}

// AppendPuback appends a PUBACK.
func (v Version) AppendPuback(b []byte, packetID uint16, reason Reason) []byte {
	if v.old() {
		return binary.BigEndian.AppendUint16(appendHeader(b, TypePuback, 2), packetID)
	}
	return append(binary.BigEndian.AppendUint16(appendHeader(b, TypePuback, 3), packetID), byte(reason))
}
