package mqtt

import "fmt"

// Reason is a reason code. Parsers return one as their error, ready to be sent to the peer.
type Reason byte

// The reason codes in use. Those from 0x80 up are failures.
const (
	Success                    Reason = 0x00
	NoSubscriptionExisted      Reason = 0x11
	MalformedPacket            Reason = 0x81
	ProtocolError              Reason = 0x82
	UnsupportedVersion         Reason = 0x84
	BadCredentials             Reason = 0x86
	NotAuthorized              Reason = 0x87
	ServerUnavailable          Reason = 0x88
	ServerBusy                 Reason = 0x89
	ServerShuttingDown         Reason = 0x8b
	BadAuthenticationMethod    Reason = 0x8c
	KeepAliveTimeout           Reason = 0x8d
	SessionTakenOver           Reason = 0x8e
	TopicNameInvalid           Reason = 0x90
	TopicAliasInvalid          Reason = 0x94
	PacketTooLarge             Reason = 0x95
	MessageRateTooHigh         Reason = 0x96
	QuotaExceeded              Reason = 0x97
	AdministrativeAction       Reason = 0x98
	PayloadFormatInvalid       Reason = 0x99
	QoSNotSupported            Reason = 0x9b
	UseAnotherServer           Reason = 0x9c
	SubscriptionIDsUnsupported Reason = 0xa1
)

var reasonNames = map[Reason]string{
	Success:                    "success",
	NoSubscriptionExisted:      "no subscription existed",
	MalformedPacket:            "malformed packet",
	ProtocolError:              "protocol error",
	UnsupportedVersion:         "unsupported protocol version",
	BadCredentials:             "bad user name or password",
	NotAuthorized:              "not authorized",
	ServerUnavailable:          "server unavailable",
	ServerBusy:                 "server busy",
	ServerShuttingDown:         "server shutting down",
	BadAuthenticationMethod:    "bad authentication method",
	KeepAliveTimeout:           "keep alive timeout",
	SessionTakenOver:           "session taken over",
	TopicNameInvalid:           "topic name invalid",
	TopicAliasInvalid:          "topic alias invalid",
	PacketTooLarge:             "packet too large",
	MessageRateTooHigh:         "message rate too high",
	QuotaExceeded:              "quota exceeded",
	AdministrativeAction:       "administrative action",
	PayloadFormatInvalid:       "payload format invalid",
	QoSNotSupported:            "qos not supported",
	UseAnotherServer:           "use another server",
	SubscriptionIDsUnsupported: "subscription identifiers not supported",
}

// Failed reports whether r is a failure.
func (r Reason) Failed() bool { return r >= 0x80 }

// Error returns the standard's name for r.
func (r Reason) Error() string {
	if name, ok := reasonNames[r]; ok {
		return name
	}
	return fmt.Sprintf("reason code %#02x", byte(r))
}

// AppendDisconnect appends a server's DISCONNECT, which old versions lack.
func (v Version) AppendDisconnect(b []byte, reason Reason) []byte {
	if v.old() {
		return b
	}
	return appendPacket(b, TypeDisconnect, []byte{byte(reason), 0})
}

// ParseDisconnect returns the reason in a DISCONNECT.
func ParseDisconnect(p Packet) (Reason, error) {
	r, reason := reader{rest: p.Body}, Success
	if r.more() {
		reason = Reason(r.byte())
	}
	if r.more() {
		r.properties(disconnectProperties)
	}
	return reason, r.finish()
}
