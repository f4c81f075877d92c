package mqtt

// Version is a protocol level. Before 5, packets have no properties and few reason codes.
type Version byte

// The versions that a client may speak. 3.1 differs from 3.1.1 only in its name.
const (
	V31  Version = 3
	V311 Version = 4
	V5   Version = 5
)

// old is false for the zero value, so a packet of no stated version is one of MQTT 5.
func (v Version) old() bool { return v == V31 || v == V311 }

// noProperties appends an empty list of properties, if the version has them.
func (v Version) noProperties(b []byte) []byte {
	if v.old() {
		return b
	}
	return append(b, 0)
}

// returnCode gives a reason as the CONNACK of an old version has it.
func returnCode(reason Reason) byte {
	const unacceptableVersion, serverUnavailable, badCredentials, notAuthorized = 1, 3, 4, 5
	switch reason {
	case Success:
		return 0
	case UnsupportedVersion:
		return unacceptableVersion
	case ServerBusy, ServerUnavailable:
		return serverUnavailable
	case BadCredentials:
		return badCredentials
	}
	return notAuthorized
}
