package shard

import "cmp"

// Formats of commands and snapshots. Each names a layout and the rules that go with it.
//
// A server that cannot read an entry must stop, so a shard goes on in its old format until
// every server can apply the new one. Its owner then writes a command in the new format, and
// applying that raises State.Format on every replica at the same place in the log. So a new
// field is coded under Codec.Since, and a new rule or kind of change waits for State.Format.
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
