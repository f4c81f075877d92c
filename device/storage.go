package device

import "northmere.example/rebound/protocol"

// fullFor is how long a store that had no room for a plan is reported as faulty. No device with a fault is sent a new plan to try with.
const fullFor = 24 * protocol.Hour

// save stores the memory, but never over one that could not be read. A failure must not stop the heating, so the next Step tries again.
func (f *Follower) save() {
	if f.unsaved = f.memory.Unread || f.store.Save(&f.memory) != nil; !f.unsaved {
		f.savedNote = f.memory.LastNote
	}
}

// Flush stores what an earlier save failed to, for a host that cannot wait for the next Step.
func (f *Follower) Flush() {
	if f.unsaved {
		f.save()
	}
}

// refuse follows a failure to store a plan, and reports whether the dispatcher has yet to be told that the store is full.
func (f *Follower) refuse(timer protocol.Millis) (news bool) {
	if f.save(); f.unsaved {
		return false
	}
	news, f.fullUntil = f.fullUntil == 0, timer+fullFor
	return news
}

// mendStorage tries again whatever the store has failed to do.
func (f *Follower) mendStorage(timer protocol.Millis) {
	if f.unread != nil {
		f.readAgain(timer)
	} else {
		f.Flush()
	}
	if timer >= f.fullUntil {
		f.fullUntil = 0
	}
}

// readAgain starts afresh from the stored memory once that can be read, keeping the time, the count of reports and any override.
func (f *Follower) readAgain(timer protocol.Millis) {
	loader, ok := f.store.(Loader)
	if !ok {
		return
	}
	boot, before := *f.unread, *f
	if boot.Memory, _ = loader.Load(); boot.Memory.Unread {
		return
	}
	*f, _ = newFollower(boot) // it was accepted before
	f.abilities = before.abilities
	if f.fallback, f.reports, f.runNeeds = timer, before.reports, before.runNeeds; before.clock.confirmed {
		f.clock = before.clock
		f.dateNotes(timer)
	}
	if before.overridden() {
		f.Override(timer, before.memory.OverrideUntil)
	}
}
