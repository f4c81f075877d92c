package settle

import (
	"fmt"
	"hash/crc32"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// When the time leaps, an owner goes on from one save of a section, and may leave others behind. The log cannot show which
// was on the right time, but homes gave only when the cut really ran. So each event keeps the save in which they confirmed most.

// leftBehind is such a save, with the accounts that have yet to be weighed against the book's.
type leftBehind struct {
	id uint32
	*sheet
}

// RestoreAmong is Restore, where saves from before leaps of the time may know more of some cuts. Those may include the chosen one.
func (b *Book) RestoreAmong(chosen []byte, saves [][]byte) error {
	if err := b.Restore(chosen); err != nil {
		return err
	}
	for _, encoded := range saves {
		if len(encoded) == 0 {
			continue
		}
		old := leftBehind{crc32.ChecksumIEEE(encoded), new(sheet)}
		if err := wire.Decode(encoded, old.sheet); err != nil {
			return fmt.Errorf("restore measurements from before a leap of the time: %w", err)
		}
		if !slices.Equal(encoded, chosen) {
			b.leftBehind = append(b.leftBehind, old)
		} else if s := b.sheet(old.feeder); s != nil {
			for _, a := range s.accounts {
				a.weighed = append(a.weighed, old.id)
			}
		}
	}
	return nil
}

// noteLeap marks the accounts that a gap since the last booking may spoil. The save from before the gap stands for them.
func (s *sheet) noteLeap(since protocol.Minute) {
	const leap = 60
	for _, a := range s.accounts {
		a.leapt = a.leapt || !a.final && s.through-since > leap && s.through > a.Start
		a.noteUnwatched(since+1, s.through)
	}
}

// weighLeftBehind takes up what other saves know of a section's cuts, once those are over.
func (b *Book) weighLeftBehind(s *sheet) {
	for _, old := range b.leftBehind {
		if old.feeder != s.feeder {
			continue
		}
		old.accounts = slices.DeleteFunc(old.accounts, func(theirs *account) bool {
			a := s.account(theirs.ID)
			if a == nil || a.final || slices.Contains(a.weighed, old.id) {
				return true
			}
			if a.timing.contested = a.timing.contested || theirs.timing.contested; theirs.leapt {
				return true
			}
			if s.through < a.End {
				return false
			}
			theirs.End = a.End
			if theirs.noteUnwatched(old.through, a.End); theirs.knowsMore(a) {
				b.adopt(s, a, old.sheet, theirs)
			}
			a.weighed, s.unsaved = append(a.weighed, old.id), true
			return true
		})
	}
	b.leftBehind = slices.DeleteFunc(b.leftBehind, func(old leftBehind) bool { return len(old.accounts) == 0 })
}

// knowsMore reports whether an account from another save should take the place of the book's.
func (a *account) knowsMore(than *account) bool {
	if than.timing.contested && a.watched() != than.watched() {
		return a.watched()
	}
	cut := than.End - than.Start
	return a.confirmedIn(cut) > max(0, than.confirmedIn(cut))
}

// confirmedIn returns the watt-minutes that devices have reported giving in the account's first minutes.
func (a *account) confirmedIn(minutes protocol.Minute) (given float64) {
	for _, t := range a.minutes[:min(len(a.minutes), int(max(minutes, 0)))] {
		given += t.reduction() - t.unconfirmed
	}
	return given
}

// adopt replaces an account's totals and rows with another save's. No minute that the other had booked is booked again.
func (b *Book) adopt(s *sheet, a *account, old *sheet, theirs *account) {
	a.minutes, a.transformers, a.byName = theirs.minutes, theirs.transformers, theirs.byName
	a.load, a.doubt, a.bystanders, a.leapt = theirs.load, theirs.doubt, theirs.bystanders, false
	a.weighed, a.timing.unwatched = append(a.weighed, theirs.weighed...), theirs.timing.unwatched
	stays := map[grid.Slot][]*entry{}
	for _, e := range s.entries {
		e.rows = slices.DeleteFunc(e.rows, func(r row) bool { return r.event == a.ID })
		e.traces = slices.DeleteFunc(e.traces, func(t trace) bool { return t.event == a.ID })
		stays[e.slot] = append(stays[e.slot], e)
	}
	for _, then := range old.entries {
		r := then.findRow(a.ID)
		if r == nil {
			continue
		}
		var same *entry
		for _, e := range stays[then.slot] {
			e.mark(a.ID, max(then.at.Minute(), r.through))
			if same == nil && e.device == then.device && e.transformer == then.transformer && e.findRow(a.ID) == nil {
				same = e
			}
		}
		if same == nil { // it has left since
			same = new(*then)
			same.sheet, same.rows, same.left, same.closed, same.passedOn = s, nil, max(then.left, then.at), true, false
			same.traces = nil
			s.entries = append(s.entries, same)
		} else if !same.counted && then.counted { // it has not been heard since, so its totals will fill the gap
			same.at, same.counted, same.unheard, same.drawn, same.supplied = then.at, true, false, then.drawn, then.supplied
			same.from, same.normal, same.house, same.tether = then.from, then.normal, then.house, then.tether
		}
		r.adopted = then.at.Minute() >= a.End
		same.rows = append(same.rows, *r)
		if t := then.findTrace(a.ID); t != nil {
			same.traces = append(same.traces, *t)
		}
	}
	s.byHome = nil
}
