package owner

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// Answers to plans come by the thousand, and each concerns one device. Anything else is an upset, after which all about a
// transformer is worked out again. A command upsets every transformer unless it is known to concern fewer. See journal/waves-that-wait.md.

// ownerNews is the part of an Owner that tells answers from upsets.
type ownerNews struct {
	// upsets counts those of the whole shard.
	upsets uint64
}

// transformerNews is the part of a transformer that does.
type transformerNews struct {
	upsets uint64
	found  findings
}

// findings is what has been worked out about a transformer, and stands until it is upset or the minute ends.
type findings struct {
	asOf                   moment
	squeezed, knowsSqueeze bool
	// noneLeaves means that it has no easingMarks. Only a device's first answer can bring one.
	noneLeaves bool
	// unmet is by account, and is kept only while it is listed.
	unmet []unmetFinding
}

type unmetFinding struct {
	shard.Unmet
	known bool
}

// moment tells apart the states of a transformer that differ in more than answers.
type moment struct {
	upsets             uint64
	now, dated, logged protocol.Minute
	level              wire.Level
}

// followNews must see each applied command before anything else does.
func (o *Owner) followNews(result *shard.Result) {
	if len(result.Transformers) > 0 {
		o.upsets++
		return
	}
	switch change := result.Command.Change.(type) {
	case *shard.Learn:
	case *shard.Reports:
		for i := range change.Statements {
			o.followStatement(&change.Statements[i])
		}
	case *shard.Absence:
		for _, slot := range slices.Concat(change.Away, change.Back, change.Deaf) {
			o.upsetHome(slot)
		}
	case *shard.Book:
		if change.Promise != nil || len(change.Needed) > 0 {
			o.upsets++
		}
		for i := range change.Parts {
			o.transformers[change.Parts[i].Transformer].upsets++
		}
	default:
		o.upsets++
	}
}

func (o *Owner) followStatement(s *shard.Statement) {
	if o.state.Account(s.Slot) == nil {
		return
	}
	d, sent := &o.state.Devices[s.Slot], o.contacts[s.Slot].offered
	if sent == nil || s.Held != sent.Version || s.Declined > s.Held || len(s.Notes) > 0 || s.Plan != nil || s.PickingUp {
		o.upsetHome(s.Slot)
		return
	}
	found := &o.transformers[d.Transformer].found
	if found.noneLeaves = found.noneLeaves && o.held(s.Slot) != nil; int(d.Account) < len(found.unmet) {
		found.unmet[d.Account].known = false
	}
}

// upsetHome upsets the transformers of a device's home, since what its resident does to one device bears on the others.
func (o *Owner) upsetHome(slot grid.Slot) {
	if o.state.Account(slot) == nil {
		return
	}
	d := &o.state.Devices[slot]
	o.transformers[d.Transformer].upsets++
	if home := o.state.FindHome(d.Home); home != nil {
		for _, t := range home.Transformers {
			o.transformers[t].upsets++
		}
	}
}

func (o *Owner) upsetsOf(index int32) uint64 { return o.upsets + o.transformers[index].upsets }

// news returns that of the transformer at a position.
func (s *section) news(position int) planner.News {
	o, index := s.owner, s.members[position]
	news, accounts := planner.News{Upsets: o.upsetsOf(index)}, o.state.Transformers[index].Ledger.Accounts
	for i := range accounts {
		switch a := &accounts[i]; {
		case a.Departed:
		case o.held(a.Slot) != nil: // which spares a read of its plans
			news.Add(o.unavailable(a.Slot), len(a.Plans)-1)
		default:
			news.Add(o.unavailable(a.Slot) || o.mayBeTimed(a.Slot), len(a.Plans))
		}
	}
	return news
}

// findings returns those of a transformer that still stand.
func (o *Owner) findings(index int32) *findings {
	found := &o.transformers[index].found
	if is := (moment{o.upsetsOf(index), o.now.Minute(), o.commandTime().Minute(), o.state.Clock.Minute(), o.state.Level}); found.asOf != is {
		*found = findings{asOf: is, unmet: found.unmet[:0]}
	}
	return found
}

// squeezed reports whether a listed transformer has had room taken from under its plans.
func (o *Owner) squeezed(index int32) bool {
	if !o.transformers[index].listed {
		return false
	}
	found := o.findings(index)
	if !found.knowsSqueeze {
		found.squeezed, found.knowsSqueeze = o.state.Squeezed(o.state.Transformers[index], o.now.Minute()), true
	}
	return found.squeezed
}

// unmet returns the changes that have yet to reach a device's plans.
func (o *Owner) unmet(slot grid.Slot) shard.Unmet {
	d, now := &o.state.Devices[slot], o.commandTime().Minute()
	if !o.transformers[d.Transformer].listed || o.state.Account(slot) == nil {
		return o.state.Unmet(slot, now)
	}
	found := o.findings(d.Transformer)
	if len(found.unmet) == 0 {
		found.unmet = append(found.unmet, make([]unmetFinding, len(o.state.Transformers[d.Transformer].Ledger.Accounts))...)
	}
	f := &found.unmet[d.Account]
	if !f.known {
		*f = unmetFinding{o.state.Unmet(slot, now), true}
	}
	return f.Unmet
}
