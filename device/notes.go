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

// reportableNotes returns none while any is unsaved: after a reboot its number
// would go to another note, which the record would take for a repeat.
func (f *Follower) reportableNotes() []protocol.Note {
	if f.unsaved || len(f.memory.Notes) == 0 {
		return nil
	}
	return f.memory.Notes[:min(f.datedNotes(), protocol.MaxNotes)]
}

func (f *Follower) datedNotes() int { return len(f.memory.Notes) - len(f.undated) }

// forgetNotes does not save: a note that comes back after a reboot is only sent again.
func (f *Follower) forgetNotes(recorded uint32) {
	notes := f.memory.Notes
	if len(notes) == 0 || recorded < notes[0].Number {
		return
	}
	// A number that was never sent answers another life of this device, before a factory reset.
	if count := int(recorded-notes[0].Number) + 1; count <= f.datedNotes() {
		f.memory.Notes = notes[count:]
	}
}
