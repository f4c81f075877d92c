package shard

import (
	"cmp"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/protocol"
)

// Formats of commands and snapshots. Each names a layout and the rules that go with it.
// Applying the first command of a format raised State.Format, at the same place in every log.
const (
	FirstFormat = 1
	// formatNoteMarks tells the notes of a device that was reset from repeats.
	formatNoteMarks = 2
	// formatBegunMinutes keeps a running minute's headroom at what was granted in it.
	formatBegunMinutes = 2
	// Format is the newest, which this release can apply.
	Format = formatNoteMarks
)

func (command *Command) format() int { return cmp.Or(command.Format, Format) }

// upgrade brings the state to the format of the command just applied.
func (a *applier) upgrade(to int) {
	if a.Format < formatNoteMarks && to >= formatNoteMarks {
		a.assumeNoteMarks()
	}
	a.Format = max(a.Format, to)
}

// Upgrade brings the state, and the handovers that it keeps, to the newest of these formats.
func (s *State) Upgrade() {
	(&applier{State: s, at: s.Clock}).upgrade(Format)
	for i := range s.Homes {
		s.Homes[i].Handover = UpgradeHandover(s.Homes[i].Handover, s.Clock)
	}
}

// UpgradeHandover does the same for one handover, which was made no later than at.
func UpgradeHandover(encoded []byte, at protocol.Instant) []byte {
	var h Handover
	if codec.Decode(encoded, &h) != nil || h.Format == Format {
		return encoded
	}
	for i := range h.Travellers {
		t := &h.Travellers[i]
		if t.Device.Standing == Gone {
			t.Device.assumeNoteMarks(at, nil)
		} else {
			t.Device.assumeNoteMarks(at, &t.Account)
		}
	}
	h.Format = Format
	return codec.Append(nil, &h)
}
