package device

import "northmere.example/rebound/protocol"

// Other notes need a plan, which ends, so only power cuts could pile up without bound.
const maxPowerCutNotes = 256

// undatedNote is a note made in this boot with no clock. It is held back until its time can be worked out.
type undatedNote struct {
	number uint32
	timer  protocol.Millis
}

// note numbers and queues n. The caller saves.
func (f *Follower) note(timer protocol.Millis, n protocol.Note) {
	m := &f.memory
	m.LastNote++
	n.Number, n.Plan = m.LastNote, m.Held
	if f.clock.known {
		date(&n, f.clock.now(timer))
	} else {
		f.undated = append(f.undated, undatedNote{n.Number, timer})
	}
	m.Notes = append(m.Notes, n)
}

func date(n *protocol.Note, at protocol.Instant) {
	if n.Kind == protocol.NotePowerCut {
		n.Until = at.Minute() + 1
	} else {
		n.At = at
	}
}

func (f *Follower) dateNotes(timer protocol.Millis) {
	if len(f.undated) == 0 {
		return
	}
	notes, now := f.memory.Notes, f.clock.now(timer)
	for _, u := range f.undated {
		date(&notes[u.number-notes[0].Number], now.Add(u.timer-timer))
	}
	f.undated = nil
	f.save()
}

// reportableNotes leaves out those that are unsaved: after a reboot their numbers
// would go to other notes, which the record would take for repeats.
func (f *Follower) reportableNotes() []protocol.Note {
	if n := min(f.sendableNotes(), protocol.MaxNotes); n > 0 {
		return f.memory.Notes[:n]
	}
	return nil
}

// sendableNotes counts those that are both dated and saved.
func (f *Follower) sendableNotes() int {
	return len(f.memory.Notes) - max(len(f.undated), int(f.memory.LastNote-f.savedNote))
}

// forgetNotes does not save: a note that comes back after a reboot is only sent again.
func (f *Follower) forgetNotes(recorded uint32) {
	notes := f.memory.Notes
	if len(notes) == 0 || recorded < notes[0].Number {
		return
	}
	// A number that was never sent answers another life of this device, before a factory reset.
	if count := int(recorded-notes[0].Number) + 1; count <= f.sendableNotes() {
		f.memory.Notes = notes[count:]
	}
}
