package schema

// Version names one state of a home, a transformer, the freeze, the settings, an operator or a device's
// credential. It starts at 1 and rises, in steps of any size, with each change. An event's version is its Revision.
type Version uint64

// AgeHeader gives the milliseconds since a changing request was first sent, so that a retry undoes nothing that has changed since.
const AgeHeader = "Request-Age-Ms"

// Conditions make a changing request safe to repeat and to delay. They are query parameters.
type Conditions struct {
	// RequestID makes a repeat change nothing, and have the first answer.
	RequestID string
	// ExpectedVersion, unless zero, has the request refused with Conflict if what it changes has another version.
	ExpectedVersion Version
}
