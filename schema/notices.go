package schema

import (
	"time"

	"northmere.example/rebound/protocol"
)

// NoticeWebhook is where the utility's messaging system hears of the homes that events touch.
type NoticeWebhook struct {
	URL    string `json:"url,omitempty" maxLength:"2048" doc:"Absent turns it off."`
	Secret string `json:"secret,omitempty" maxLength:"100" writeOnly:"true" doc:"whsec_ and 24 to 64 random bytes in base64, as in Standard Webhooks. Absent keeps the present one. For a day, posts are signed with the former one too."`

	Failure string  `json:"failure,omitempty" readOnly:"true" doc:"Why the last post failed."`
	Version Version `json:"version,omitempty" readOnly:"true"`
}

// NoticeType says what a Notice tells of its homes.
type NoticeType string

// The types.
const (
	NoticeBooked  NoticeType = "event.booked"  // the event may hold them back
	NoticeChanged NoticeType = "event.changed" // its end has moved, or it is cancelled
	NoticeFree    NoticeType = "event.free"    // it holds them back no more, and will not again
)

// Notice is the body of a post to the NoticeWebhook.
type Notice struct {
	Type      NoticeType `json:"type"`
	Timestamp time.Time  `json:"timestamp"`
	Data      NoticeData `json:"data"`
}

// NoticeData is an event as it stands, and some of its homes.
type NoticeData struct {
	Event     protocol.EventID `json:"event"`
	Name      string           `json:"name,omitempty"`
	Start     time.Time        `json:"start"`
	End       time.Time        `json:"end"`
	Cancelled bool             `json:"cancelled,omitempty"`
	// ContinuedAs is the event that takes its place.
	ContinuedAs protocol.EventID `json:"continued_as,omitempty"`
	// Emergency marks a shed.
	Emergency bool       `json:"emergency,omitempty"`
	Homes     []Resident `json:"homes"`
}

// Resident is a home, and its account if it has one.
type Resident struct {
	Home    string `json:"home"`
	Account string `json:"account,omitempty"`
}
