package relay

import (
	"encoding/binary"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
)

// upward is one frame from a gateway: logins, or one shard's traffic. An empty one is a heartbeat.
type upward struct {
	Logins   []login
	Shard    grid.Shard
	Presence []presence
	Urgent   parcels
	Routine  parcels
}

// downward is one frame from a server. An empty one is a heartbeat.
type downward struct {
	Status    *status
	Verdicts  []verdict
	Kicks     []grid.Route
	Downlinks parcels
}

type login struct {
	Number           uint64
	Device, Password string
}

type verdict struct {
	Number  uint64 // of the login
	Outcome outcome
	Grant   Grant
}

type outcome uint8

const (
	undecided outcome = iota
	accepted
	refused
)

// presence is the latest state of one device at one gateway.
type presence struct {
	Slot      grid.Slot
	Serial    uint32
	Listening bool
}

// status is a server's whole view. Each one replaces the last.
type status struct {
	Servers []string
	Speed   float64
	Claims  []claim
}

// claim says that the sender owns a shard.
type claim struct {
	Shard grid.Shard
	Term  uint64
	// Tenure differs each time a hub takes a shard, even within a term, since it then knows no devices.
	Tenure uint64
}

func (m *upward) Code(c *wire.Codec) {
	wire.Structs(c, &m.Logins)
	wire.Int(c, &m.Shard)
	wire.Structs(c, &m.Presence)
	wire.Bytes(c, (*[]byte)(&m.Urgent))
	wire.Bytes(c, (*[]byte)(&m.Routine))
}

func (m *downward) Code(c *wire.Codec) {
	wire.Optional(c, &m.Status)
	wire.Structs(c, &m.Verdicts)
	wire.Slice(c, &m.Kicks, codeRoute)
	wire.Bytes(c, (*[]byte)(&m.Downlinks))
}

func (l *login) Code(c *wire.Codec) {
	wire.Int(c, &l.Number)
	wire.String(c, &l.Device)
	wire.String(c, &l.Password)
}

func (v *verdict) Code(c *wire.Codec) {
	wire.Int(c, &v.Number)
	wire.Int(c, &v.Outcome)
	codeRoute(c, &v.Grant.Route)
	wire.Int(c, &v.Grant.Serial)
}

func (p *presence) Code(c *wire.Codec) {
	wire.Int(c, &p.Slot)
	wire.Int(c, &p.Serial)
	wire.Bool(c, &p.Listening)
}

func (s *status) Code(c *wire.Codec) {
	wire.Slice(c, &s.Servers, wire.String)
	wire.Float64(c, &s.Speed)
	wire.Structs(c, &s.Claims)
}

func (m *claim) Code(c *wire.Codec) {
	wire.Int(c, &m.Shard)
	wire.Int(c, &m.Term)
	wire.Int(c, &m.Tenure)
}

func codeRoute(c *wire.Codec, r *grid.Route) {
	wire.Int(c, &r.Shard)
	wire.Int(c, &r.Slot)
}

// parcels is devices' payloads packed end to end, so that a batch is one allocation:
//
//	shard (2) | slot (4) | serial (4) | length (2) | payload
type parcels []byte

const parcelHeader = 12

func (p parcels) with(grant Grant, payload []byte) parcels {
	p = binary.BigEndian.AppendUint16(p, uint16(grant.Shard))
	p = binary.BigEndian.AppendUint32(p, uint32(grant.Slot))
	p = binary.BigEndian.AppendUint32(p, grant.Serial)
	p = binary.BigEndian.AppendUint16(p, uint16(len(payload)))
	return append(p, payload...)
}

func (p parcels) all(yield func(Grant, []byte) bool) {
	for len(p) >= parcelHeader {
		route := grid.Route{Shard: grid.Shard(binary.BigEndian.Uint16(p)), Slot: grid.Slot(binary.BigEndian.Uint32(p[2:]))}
		end := parcelHeader + int(binary.BigEndian.Uint16(p[10:]))
		if end > len(p) || !yield(Grant{route, binary.BigEndian.Uint32(p[6:])}, p[parcelHeader:end]) {
			return
		}
		p = p[end:]
	}
}

func (p parcels) count() (n int) {
	for range p.all {
		n++
	}
	return n
}
