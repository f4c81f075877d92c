package mqtt

// The identifiers of properties, from section 2.2.2.2.
const (
	payloadFormat            = 0x01
	messageExpiry            = 0x02
	contentType              = 0x03
	responseTopic            = 0x08
	correlationData          = 0x09
	subscriptionID           = 0x0b
	sessionExpiry            = 0x11
	assignedClientID         = 0x12
	serverKeepAlive          = 0x13
	authenticationMethod     = 0x15
	authenticationData       = 0x16
	requestProblemInfo       = 0x17
	willDelay                = 0x18
	requestResponseInfo      = 0x19
	responseInfo             = 0x1a
	serverReference          = 0x1c
	reasonString             = 0x1f
	receiveMaximum           = 0x21
	topicAliasMaximum        = 0x22
	topicAlias               = 0x23
	maximumQoS               = 0x24
	retainAvailable          = 0x25
	userProperty             = 0x26
	maximumPacketSize        = 0x27
	wildcardsAvailable       = 0x28
	subscriptionIDsAvailable = 0x29
	sharingAvailable         = 0x2a
)

// propertySet has one bit for each identifier.
type propertySet uint64

func (s propertySet) has(id byte) bool { return s>>id&1 != 0 }

// The properties that each packet may carry, besides user properties.
const (
	connectProperties propertySet = 1<<sessionExpiry | 1<<receiveMaximum | 1<<maximumPacketSize | 1<<topicAliasMaximum |
		1<<requestResponseInfo | 1<<requestProblemInfo | 1<<authenticationMethod | 1<<authenticationData
	connackProperties propertySet = 1<<sessionExpiry | 1<<receiveMaximum | 1<<maximumQoS | 1<<retainAvailable |
		1<<maximumPacketSize | 1<<assignedClientID | 1<<topicAliasMaximum | 1<<reasonString | 1<<wildcardsAvailable |
		1<<subscriptionIDsAvailable | 1<<sharingAvailable | 1<<serverKeepAlive | 1<<responseInfo | 1<<serverReference |
		1<<authenticationMethod | 1<<authenticationData
	messageProperties     propertySet = 1<<payloadFormat | 1<<messageExpiry | 1<<contentType | 1<<responseTopic | 1<<correlationData
	willProperties                    = messageProperties | 1<<willDelay
	publishProperties                 = messageProperties | 1<<topicAlias
	subscribeProperties   propertySet = 1 << subscriptionID
	acknowledgeProperties propertySet = 1 << reasonString
	disconnectProperties  propertySet = 1<<sessionExpiry | 1<<reasonString | 1<<serverReference
)

// properties is what a packet carried: which were present, and the few values that matter here.
type properties struct {
	present           propertySet
	maximumPacketSize uint32
	serverKeepAlive   uint16
}

func (r *reader) properties(allowed propertySet) (p properties) {
	if r.version.old() {
		return p
	}
	list := reader{rest: r.take(r.varint())}
	for list.more() {
		id := list.byte()
		if id != userProperty {
			list.require(allowed.has(id), MalformedPacket)
			list.require(!p.present.has(id), ProtocolError)
			p.present |= 1 << id
		}
		switch value := list.propertyValue(id); id {
		case maximumPacketSize:
			p.maximumPacketSize = value
		case serverKeepAlive:
			p.serverKeepAlive = uint16(value)
		}
	}
	r.require(list.failure == Success, list.failure)
	return p
}

// propertyValue checks one value, and returns it if it is a number.
func (r *reader) propertyValue(id byte) (value uint32) {
	switch id {
	case contentType, responseTopic, assignedClientID, authenticationMethod, responseInfo, serverReference, reasonString:
		r.text()
	case userProperty:
		r.text()
		r.text()
	case correlationData, authenticationData:
		r.binary()
	case subscriptionID:
		value = uint32(r.varint())
	case serverKeepAlive, receiveMaximum, topicAliasMaximum, topicAlias:
		value = r.integer(2)
	case messageExpiry, sessionExpiry, willDelay, maximumPacketSize:
		value = r.integer(4)
	default:
		value = r.integer(1)
		r.require(value <= 1, ProtocolError)
	}
	if id == subscriptionID || id == receiveMaximum || id == maximumPacketSize {
		r.require(value != 0, ProtocolError)
	}
	return value
}
