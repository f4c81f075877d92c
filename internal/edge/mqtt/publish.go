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
func AppendPublish(b []byte, topic string, packetID uint16, payload []byte) []byte {
	start, length := len(b), 2+len(topic)+1+len(payload)
	if packetID == 0 {
		b = appendString(appendHeader(b, TypePublish, length), topic)
	} else {
		b = binary.BigEndian.AppendUint16(appendString(appendHeader(b, TypePublish, length+2), topic), packetID)
		b[start] |= 1 << 1
	}
	return append(append(b, 0), payload...)
}

// ParsePublish parses a PUBLISH without allocating.
func ParsePublish(p Packet) (Publish, error) {
	r := reader{rest: p.Body}
	duplicate, qos, retain := p.Flags&8 != 0, p.Flags>>1&3, p.Flags&1 != 0
	r.delivery(qos, retain)
	r.require(qos > 0 || !duplicate, MalformedPacket) // [MQTT-3.3.1-2]
	publish := Publish{Topic: r.topicName()}
	if qos > 0 {
		publish.PacketID = r.packetID()
	}
	r.require(!r.properties(publishProperties).present.has(topicAlias), TopicAliasInvalid)
	publish.Payload = r.take(len(r.rest))
	return publish, r.finish()
}

// delivery checks how a message or a will asks to be delivered.
func (r *reader) delivery(qos byte, retain bool) {
	r.require(qos < 3, MalformedPacket) // [MQTT-3.3.1-4]
	r.require(qos < 2, QoSNotSupported)
	r.require(!retain, RetainNotSupported)
}

func (r *reader) topicName() []byte {
	topic := r.text()
	wild := bytes.IndexByte(topic, '+') >= 0 || bytes.IndexByte(topic, '#') >= 0
	r.require(len(topic) > 0 && !wild, TopicNameInvalid) // [MQTT-4.7.3-1], [MQTT-3.3.2-2]
	return topic
}

// AppendPuback appends a PUBACK.
func AppendPuback(b []byte, packetID uint16, reason Reason) []byte {
	return append(binary.BigEndian.AppendUint16(appendHeader(b, TypePuback, 3), packetID), byte(reason))
}
