package schema

import "time"

// ClockTrust says which of the servers' clocks can give the time when no server is keeping it.
type ClockTrust string

// The kinds of trust.
const (
	TrustHosts        ClockTrust = "hosts"
	TrustSynchronised ClockTrust = "synchronised"
)

// TimeStatus is how the answering server stands on the time.
type TimeStatus struct {
	Known     bool       `json:"known"`
	Doubt     string     `json:"doubt,omitempty" doc:"Why it is not known, and what to do."`
	ByWord    bool       `json:"by_word,omitempty" doc:"An administrator set it, and the clocks do not agree with it yet."`
	Trust     ClockTrust `json:"trust" enum:"hosts,synchronised" doc:"Which clocks can give the time after all servers restart."`
	Unchosen  bool       `json:"unchosen,omitempty" doc:"Nobody has chosen to trust the hosts, so beside plans devices must confirm their clocks."`
	UnprovenS float64    `json:"unproven_s,omitempty" doc:"How much of it no timer has counted. Settlement and retention wait for that."`
}

// TimeWord is an administrator's word on the time. It has either Now or Server.
type TimeWord struct {
	Now    time.Time `json:"now,omitzero" doc:"What the time was as the request was first sent."`
	Server string    `json:"server,omitempty" maxLength:"64" doc:"A server whose clock is right."`
	Force  bool      `json:"force,omitempty" doc:"Needed to move a known time by over a minute while plans are in force."`
}

// TimeTrust chooses which clocks are trusted.
type TimeTrust struct {
	Trust ClockTrust `json:"trust" enum:"hosts,synchronised" doc:"With hosts, a clock counts even if no time service keeps it."`
}
