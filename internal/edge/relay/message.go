package relay

import (
	"encoding/binary"
	"slices"

	"northmere.example/rebound/internal/base/build"
	"northmere.example/rebound/internal/model/grid"
)

// upward is one frame from a gateway: logins, or one shard's traffic. An empty one is a heartbeat.
type upward struct {
	Logins      []login    `wire:"1"`
	Shard       grid.Shard `wire:"2"`
	Presence    []presence `wire:"3"`
	Urgent      parcels    `wire:"4"`
	Routine     parcels    `wire:"5"`
	Certificate *term      `wire:"20"`
	// Detoured means that the stream passes through another server.
	Detoured bool `wire:"160"`
	// Build and Post are in a stream's first frame.
	Build *build.Build `wire:"900,since5"`
	Post  *Post        `wire:"1110,since5"`
}

// Post says where a gateway stands, and how many connections it has room for.
type Post struct {
	Site string `wire:"1"`
	Room int    `wire:"2"`
}

// downward is one frame from a server. An empty one is a heartbeat.
type downward struct {
	Status      *status      `wire:"1"`
	Verdicts    []verdict    `wire:"2"`
	Kicks       []grid.Route `wire:"3"`
	Downlinks   parcels      `wire:"4"`
	Certificate []byte       `wire:"20"` // in DER, to replace the gateway's
}

type login struct {
	Number   uint64 `wire:"1"`
	Device   string `wire:"2"`
	Password string `wire:"3"`
}

type verdict struct {
	Number  uint64  `wire:"1"` // of the login
	Outcome outcome `wire:"2"`
	Grant   Grant   `wire:"3"`
}

type outcome uint8

const (
	undecided outcome = iota
	accepted
	refused
)

// presence is the latest state of one device at one gateway.
type presence struct {
	Slot      grid.Slot `wire:"1"`
	Serial    uint32    `wire:"2"`
	Listening bool      `wire:"3"`
	Mark      uint64    `wire:"4"`
}

// status is a server's whole view. Each one replaces the last.
type status struct {
	Servers []string `wire:"1"`
	Speed   float64  `wire:"2"`
	Claims  []claim  `wire:"3"`
	// Unready means that the server is behind its gate, or has no majority.
	Unready bool `wire:"160"`
	// Secret changes with each step in rotating the devices' secret. It is zero until the first.
	Secret uint64 `wire:"1780,since6"`
	// Rotating means that the server notes logins with new passwords, and loses the latest if it stops.
	Rotating bool `wire:"1781,since6"`
	// Workers are the relay addresses of those that the server knows.
	Workers []string `wire:"3500,since7"`
}

func (s *status) lists(address string) bool {
	return slices.Contains(s.Servers, address) || slices.Contains(s.Workers, address)
}

// claim says that the sender owns a shard.
type claim struct {
	Shard grid.Shard `wire:"1"`
	Epoch uint64     `wire:"2"`
	// Tenure differs each time a hub takes a shard, even within an epoch, since it then knows no devices.
	Tenure uint64 `wire:"3"`
}

// parcels is devices' payloads packed end to end, so that a batch is one allocation:
//
//	shard (2) | slot (4) | serial (4) | mark (8) | length (2) | payload
type parcels []byte

const parcelHeader = 20

func (p parcels) with(grant Grant, payload []byte) parcels {
	p = binary.BigEndian.AppendUint16(p, uint16(grant.Shard))
	p = binary.BigEndian.AppendUint32(p, uint32(grant.Slot))
	p = binary.BigEndian.AppendUint32(p, grant.Serial)
	p = binary.BigEndian.AppendUint64(p, grant.Mark)
	p = binary.BigEndian.AppendUint16(p, uint16(len(payload)))
	return append(p, payload...)
}

func (p parcels) all(yield func(Grant, []byte) bool) {
	for len(p) >= parcelHeader {
		route := grid.Route{Shard: grid.Shard(binary.BigEndian.Uint16(p)), Slot: grid.Slot(binary.BigEndian.Uint32(p[2:]))}
		end := parcelHeader + int(binary.BigEndian.Uint16(p[18:]))
		if end > len(p) || !yield(Grant{route, binary.BigEndian.Uint32(p[6:]), binary.BigEndian.Uint64(p[10:])}, p[parcelHeader:end]) {
			return
		}
		p = p[end:]
	}
}

// cut splits off the first parcels that reach a size.
func (p parcels) cut(size int) (first, rest parcels) {
	n := 0
	for _, payload := range p.all {
		if n += parcelHeader + len(payload); n >= size {
			return p[:n], p[n:]
		}
	}
	return p, nil
}

func (p parcels) count() (n int) {
	for range p.all {
		n++
	}
	return n
}
