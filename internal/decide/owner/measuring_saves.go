package owner

import (
	"cmp"
	"errors"
	"slices"

	"northmere.example/rebound/internal/base/patch"
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Models are large, and change a little everywhere. So the log carries only patches, which replicas store as rows and never decode.
// Between those, the other servers are lent fresher ones, which nothing relies on. journal/models-in-rows.md has the reasons.
const (
	// keepEvery makes every fourth routine save a lasting one.
	keepEvery = protocol.Hour - saveEvery/2
	// longestChain bounds what a new owner must read.
	longestChain = 16
)

// kept is a section's models as the rows have them.
type kept struct {
	chain  record.Chain
	models []byte
}

// Loan is a section's models as they were after the last lasting save. A server holds the latest in memory, in case it becomes the owner.
type Loan struct {
	Section int32        `wire:"1"`
	After   record.Chain `wire:"2"`
	Patch   *patch.Patch `wire:"3"`
}

// Inheritance is what earlier owners have learned. It serves one owner. The zero value has nothing.
type Inheritance struct {
	sections []bequest
	// Err says why some of it could not be read.
	Err error
}

type bequest struct {
	kept   kept
	models *forecast.Saved
	totals []byte
	// shelved has the totals from before leaps of the time.
	shelved [][]byte
	// unread is why its rows could not be read, and damaged why they could not be decoded.
	unread, damaged error
	// awaited names rows that were not read, and may yet be.
	awaited record.Chain
}

// Each does some pieces of work, in any order or side by side, and returns when all are done.
type Each func(pieces int, work func(piece int))

// InTurn is the Each that does one after another.
func InTurn(pieces int, work func(int)) {
	for i := range pieces {
		work(i)
	}
}

// ErrModelsDamaged marks saved models that no server has whole. Only those may be saved over.
var ErrModelsDamaged = errors.New("they are damaged on every server")

var errUnread = schema.Errorf(schema.Unavailable, "no server can read some saved models now, so nothing can be added to this feeder's; try again")

// Saves returns the models at the end of a section's chain.
type Saves func(section uint32, chain record.Chain) ([]byte, error)

// SavesIn reads them from rows.
func SavesIn(scan record.Scanner) Saves {
	return func(section uint32, chain record.Chain) ([]byte, error) { return chain.Read(scan, section) }
}

// Inherit takes each section's saved models, and brings them up to date with any loan that fits. Loans are by section.
func Inherit(state *shard.State, saves Saves, loans map[int32]*Loan, now protocol.Instant, each Each) Inheritance {
	from := Inheritance{sections: make([]bequest, len(state.Sections))}
	each(len(from.sections), func(i int) {
		section, b := state.Sections[i], &from.sections[i]
		saved := section.Saved(now)
		models := saved.Models
		b.shelved = section.ShelvedTotals(now)
		if b.totals = saved.Totals; saved.Kept.Links > 0 {
			if models, b.unread = saves(uint32(i), saved.Kept); b.unread == nil {
				b.kept = kept{saved.Kept, models}
			} else if !errors.Is(b.unread, ErrModelsDamaged) {
				b.awaited = saved.Kept
			}
		}
		// A loan from a history that was given up may name the same chain, and then fails its checksum.
		if loan := loans[int32(i)]; loan != nil && loan.After == b.kept.chain && loan.After == section.Kept {
			if fresher, err := loan.Patch.Apply(models); err == nil {
				models = fresher
			}
		}
		b.models, b.damaged = forecast.Decode(models)
	})
	for _, b := range from.sections {
		from.Err = errors.Join(from.Err, b.unread)
	}
	return from
}

// restoreLearning takes up what the last owner saved. Without it the models
// start again from cautious defaults, which is safe but worth an alarm.
func (o *Owner) restoreLearning(from Inheritance) {
	o.modelsLost = from.Err
	for i, b := range from.sections {
		s := o.sections[i]
		if from.Err != nil {
			s.savedMembers = b.models.Members()
		}
		o.keepLateModels(b.models)
		o.models.RestoreSaved(b.models)
		o.modelsLost = errors.Join(o.modelsLost, b.damaged, o.book.RestoreAmong(b.totals, b.shelved))
		s.kept, s.awaited, s.savedAt = b.kept, b.awaited, o.models.AsOf(s.stored().Feeder)
		o.learnedAt, s.inherited = max(o.learnedAt, s.savedAt), s.savedAt != 0
	}
}

// standsIn reports whether a save of the section's models could lose some. While any are unread, whatever has joined a section
// may have come from those, and whatever has left it may have gone where nothing is saved.
func (s *section) standsIn() bool {
	awaits := func(s *section) bool { return s.awaited.Links > 0 }
	return awaits(s) || slices.ContainsFunc(s.owner.sections, awaits) && !s.owner.models.HasOnly(s.stored().Feeder, s.savedMembers)
}

// patchable reports whether the state will still have the section's last save when a new one is applied.
func (s *section) patchable() bool { return s.saving == 0 }

// mayLend reports whether a routine save need not last. In a cut each must, since a new owner measures its last minutes again from the models.
func (s *section) mayLend() bool {
	stored, now := s.stored(), s.owner.now.Minute()
	cutting := slices.ContainsFunc(s.owner.active, func(e *shard.Event) bool {
		return e.Cut().Has(now) && s.owner.state.Covers(&e.Order, s.index)
	})
	return !cutting && !s.standsIn() && s.patchable() && s.kept.chain == stored.Kept && s.kept.chain.Links > 0 && !stored.Leapt(s.owner.now) && !s.owner.elapsed(stored.KeptAt, keepEvery)
}

// lend commits the section's totals, and then lends its models. So no owner ever starts from models that are newer than its totals.
func (s *section) lend() {
	o := s.owner
	s.savedAt, s.routineDue = o.now.Minute().Start(), false
	loan := &Loan{Section: s.index, After: s.kept.chain, Patch: patch.Make(s.kept.models, o.models.Lend(s.stored().Feeder))}
	s.saveTotals(&shard.Learn{}, func(result *shard.Result) {
		if result.Err == nil {
			o.effects.Loans = append(o.effects.Loans, loan)
		}
	})
}

// proposeLearn proposes a whole save, as patches.
func (s *section) proposeLearn(learn *shard.Learn, done func(*shard.Result)) {
	if s.standsIn() {
		learn.Models = nil
		if own := cmp.Or(s.awaited, s.kept.chain); own.Links > 0 && own != s.stored().Kept { // they are on the shelf, and totals of this date would have others taken in their place
			if done != nil {
				done(&shard.Result{Err: errUnread})
			}
			return
		}
	}
	stored, models := s.stored(), learn.Models
	var base, totals []byte
	if s.patchable() {
		totals = stored.Totals
	}
	if len(learn.Totals) > 0 {
		learn.Totals, learn.TotalsPatch = nil, patch.Make(totals, learn.Totals)
	}
	if chain := s.kept.chain; len(models) > 0 && s.patchable() && chain == stored.Kept && chain.Links > 0 && chain.Links < longestChain {
		base, learn.After = s.kept.models, chain
	}
	if len(models) > 0 {
		learn.Models, learn.ModelsPatch = nil, patch.Make(base, models)
	}
	s.saving++
	s.owner.propose(learn, func(result *shard.Result) {
		if s.saving--; result.Err == nil && learn.ModelsPatch != nil {
			s.kept = kept{s.stored().Kept, models}
		}
		if done != nil {
			done(result)
		}
	})
}
