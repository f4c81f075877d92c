package owner

import (
	"errors"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	saveEvery  = 15 * protocol.OneMinute
	totalEvery = 5 * protocol.OneMinute // during a cut
	sweepEvery = 10 * protocol.OneMinute
	// firstHearing is how long it takes for most devices to report.
	firstHearing = 15 * protocol.Second
)

// ownerMeasuring is the part of an Owner that learns from readings, and measures what homes gave.
type ownerMeasuring struct {
	models *forecast.Models
	book   *settle.Book
	draft  ledger.Draft
	filing filing
	// lastLive is its part of the live feed's latest sample.
	lastLive *views.Live

	// forecasts counts the weather and histories that it has been given.
	forecasts int
	// relearning means that it is saving the imports that a wrong time left behind.
	relearning bool
	// reportsSaved says that the saved models have heard from some device.
	reportsSaved bool
	// modelsLost is why saved models could not be read, if they could not.
	modelsLost error
	// lateModels are offered in turn to the shards that their homes have gone to.
	lateModels []LateModel

	learnedAt, sweptAt protocol.Instant
	minute             protocol.Minute
	// awaitsDates means that the minute was not measured, since cuts were undated.
	awaitsDates bool
}

// sectionMeasuring is the part of a section that saves its models and totals.
type sectionMeasuring struct {
	savedAt, totalledAt protocol.Instant
	// modelsDue asks for a save that lasts, and routineDue for one that may only be lent.
	modelsDue, routineDue, totalsDue bool
	// inherited says that an earlier owner saved its models.
	inherited bool
	kept      kept
	// awaited, unless zero, names saved models that could not be read. The section then runs on cautious ones, which it never saves.
	awaited record.Chain
	// savedMembers are those of the save that it began from. Only an owner that could not read every save keeps them.
	savedMembers forecast.Members
	// saving counts its saves in flight.
	saving int
	// awaitingSave has the requests that are answered once its models are committed, oldest first.
	awaitingSave []func(error)
	// joined says that it has a transformer whose models are saved only with another section's.
	joined bool
	// withholding plans what protection would withhold in a cut.
	withholding *Errand
}

// upkeep learns from the last minute, saves what has been learned, and has the shard forget what has ended.
func (o *Owner) upkeep() {
	o.freezeSamples()
	// A minute that has waited for cuts to be dated is booked at once, while devices still hold the plans that they followed.
	if minute, undated := o.now.Minute(), o.state.CutsUndated(); minute != o.minute || o.awaitsDates && !undated {
		if o.minute, o.awaitsDates = minute, undated; o.clockServesToMeasure() && !undated {
			o.learnMinute()
		}
		o.witnesses = 0
		o.findStrays()
	} else if o.learnedAt.Minute() == minute && o.learnedAt >= o.started {
		o.book.Tick(o.now, o.lastPlan)
		o.anchorTotals()
	}
	// One section at a time, so that saving never holds up the log.
	if i := slices.IndexFunc(o.sections, func(s *section) bool {
		return (s.modelsDue || s.routineDue) && (!o.arming() || s.joined || s.cutBeganUnsaved()) || s.totalsDue || o.book.Unsaved(s.stored().Feeder)
	}); i >= 0 {
		switch s := o.sections[i]; {
		case s.modelsDue || s.routineDue && !s.mayLend():
			s.save(nil)
		case s.routineDue:
			s.lend()
		default:
			s.saveTotals(&shard.Learn{}, nil)
		}
	}
	o.redate()
	o.relearn()
	o.commitAbsences()
	o.expect()
	o.filePast()
	o.keepTonight()
	if !o.timeInDoubt() && o.elapsed(o.sweptAt, sweepEvery) && len(o.state.Transformers) > 0 {
		o.sweptAt = o.now
		o.propose(&shard.Sweep{ReportGap: o.reportGap, Unproven: o.unproven}, nil)
	}
}

// clockServesToMeasure lets reports go on while the peers doubt this clock, if the devices bear it
// out. With no word from them, as in a power cut, it must at least follow on from the last minute measured.
func (o *Owner) clockServesToMeasure() bool {
	return !o.suspect || o.witnesses > 0 || o.witnesses == 0 && !o.elapsed(max(o.learnedAt, o.state.Clock), 2*saveEvery)
}

func (o *Owner) learnMinute() {
	o.learnedAt = o.now
	o.followEvents()
	for _, s := range o.sections {
		s.measureProtection()
		s.narrowHoldouts()
		s.narrowSamples()
		s.foreseeWithheld()
	}
	o.models.Tick(o.now, o.followed)
	o.book.Tick(o.now, o.lastPlan)
	o.archiveEvents()
	o.traceLedgers()
	// A new owner saves as soon as it has heard from the devices. Were it to wait
	// a whole period, a shard that moves every few minutes would never save at all.
	if o.elapsed(o.started, firstHearing) {
		// The shard's first round of reports is saved at once, so that the next owner knows which devices to count on.
		first := !o.reportsSaved && o.stats.Reports > 0
		o.reportsSaved = o.reportsSaved || first
		for _, s := range o.sections {
			s.routineDue = s.routineDue || o.elapsed(s.savedAt, saveEvery)
			s.modelsDue = s.modelsDue || first || s.savedAt == 0 || o.models.Upset(s.stored().Feeder) || s.cutBeganUnsaved() || s.tenureDoubled()
			s.totalsDue = s.totalsDue || s.totalsAged()
		}
	}
}

// tenureDoubled reports whether a young owner has served twice as long as it had at the section's last save.
// So a shard that keeps changing owner keeps most of what each has learned.
func (s *section) tenureDoubled() bool {
	served := max(s.savedAt.Sub(s.owner.started.Minute().Start()), protocol.OneMinute)
	return s.inherited && 2*served < saveEvery && s.owner.elapsed(s.savedAt, served)
}

// totalsAged reports whether the section's totals should be saved before its next routine save.
// Devices report lifetime totals, so what an owner takes with it is booked again, in a rougher shape. That matters while they earn pay.
func (s *section) totalsAged() bool {
	o := s.owner
	if s.totalledAt == 0 {
		return len(o.active) > 0 || len(o.book.Events()) > 0
	}
	return o.elapsed(s.totalledAt, totalEvery) && slices.ContainsFunc(o.active, func(e *shard.Event) bool {
		return e.Start.Start().Sub(o.now) < saveEvery && s.totalledAt.Minute() <= e.End
	})
}

// cutBeganUnsaved reports whether a cut has begun since the section's models were saved. Once heaters are held,
// a new owner could not tell which had stopped just before, and are to be paid nothing.
func (s *section) cutBeganUnsaved() bool {
	o := s.owner
	return slices.ContainsFunc(o.active, func(e *shard.Event) bool {
		return s.savedAt.Minute() < e.Start && e.Start <= o.now.Minute() && e.Start < e.End && o.state.Covers(&e.Order, s.index)
	})
}

// restsOnUnsaved reports whether a booking gives a first plan to a heater whose setpoint no lasting save has.
func (s *section) restsOnUnsaved(book *shard.Book) bool {
	o := s.owner
	return slices.ContainsFunc(book.Parts, func(p shard.Part) bool {
		accounts := o.state.Transformers[p.Transformer].Ledger.Accounts
		return slices.ContainsFunc(p.Booking.Grants, func(g ledger.Grant) bool {
			return g.Account < len(accounts) && o.models.SaveWithPlan(accounts[g.Account].Slot)
		})
	})
}

// held returns the last plan that a device acknowledged, or nil.
func (o *Owner) held(slot grid.Slot) *protocol.Plan { return o.contacts[slot].acknowledged }

// followed is held, or nil if the device has shown that it has gone on to a plan which a restore lost.
func (o *Owner) followed(slot grid.Slot) *protocol.Plan {
	if o.contacts[slot].firstAskedAt != 0 && o.state.Devices[slot].UnsureUntil != 0 {
		return nil
	}
	return o.held(slot)
}

// save commits a section's models and totals.
func (s *section) save(done func(*shard.Result)) {
	s.savedAt, s.modelsDue, s.routineDue, s.joined = s.owner.now.Minute().Start(), false, false, s.joined && s.standsIn()
	for _, other := range s.owner.sections {
		if other.joined && !s.standsIn() { // this save may drop the last copy of what that one has taken over
			other.save(nil)
		}
	}
	s.saveTotals(&shard.Learn{Models: s.owner.models.Save(s.stored().Feeder)}, done)
}

// saveTotals adds a section's totals to learn, and proposes it.
func (s *section) saveTotals(learn *shard.Learn, done func(*shard.Result)) {
	s.totalledAt, s.totalsDue = s.owner.now.Minute().Start(), false
	if learn.At, learn.Unproven = s.owner.now, s.owner.unproven; learn.Models == nil && s.stored().Leapt(learn.At) {
		learn.Models = s.owner.models.Save(s.stored().Feeder)
	}
	learn.Section, learn.Totals = s.index, s.owner.book.Save(s.stored().Feeder)
	s.proposeLearn(learn, done)
}

// pastEvents returns when this shard's own events held devices, so that a history of those days teaches no habit.
func (o *Owner) pastEvents() (spans []forecast.Span) {
	for _, e := range o.state.Events {
		for _, c := range e.Commitments {
			if e.Stage == shard.Admitted && e.End > e.Start && o.state.Covers(&e.Order, c.Section) {
				spans = append(spans, forecast.Span{Feeder: o.state.Sections[c.Section].Feeder, From: e.Start, Until: max(e.End, e.PlansEnd)})
			}
		}
	}
	return spans
}

// learnHistory answers once the models of every section that learned something are committed.
func (o *Owner) learnHistory(id uint64, history []grid.History) {
	unused := o.models.LearnHistory(o.now, history, o.pastEvents()).List
	sections := o.taught(len(history), func(i int) string { return history[i].Transformer })
	o.replyOnceFiled(id, unused, history, sections)
}

// replyOnceFiled files the wear that some histories show, and then answers as replyOnceSaved does.
func (o *Owner) replyOnceFiled(id uint64, unused []schema.Unused, history []grid.History, sections []*section) {
	pages := o.importedWear(history)
	if len(pages) == 0 {
		o.replyOnceSaved(id, Reply{Unused: unused}, sections)
		return
	}
	o.propose(&shard.FileWear{Pages: pages}, func(result *shard.Result) {
		if result.Err != nil {
			o.reply(id, Reply{}, result.Err)
			return
		}
		o.replyOnceSaved(id, Reply{Unused: unused}, sections)
	})
}

// taught notes that so many transformers have learned something, and returns their sections.
func (o *Owner) taught(count int, transformer func(int) string) (sections []*section) {
	o.forecasts++
	o.views.Forget() // whoever corrects a history looks at the result next
	for i := range count {
		if t, ok := o.state.FindTransformer(transformer(i)); ok {
			if s := o.sections[o.state.Transformers[t].Section]; !slices.Contains(sections, s) {
				sections = append(sections, s)
			}
		}
	}
	return sections
}

func (o *Owner) replyOnceSaved(id uint64, reply Reply, sections []*section) {
	if len(sections) == 0 {
		o.reply(id, reply, nil)
	}
	var failure error
	left := len(sections)
	for _, s := range sections {
		s.onceSaved(func(err error) {
			failure = errors.Join(failure, err)
			if left--; left == 0 {
				o.reply(id, reply, failure)
			}
		})
	}
}

// onceSaved calls done when the section's models, as they are now, have been committed. A feed comes in many
// batches and each save costs a whole section, so all that come while one is on its way share the next.
func (s *section) onceSaved(done func(error)) {
	if s.standsIn() {
		done(errUnread)
	} else if s.awaitingSave = append(s.awaitingSave, done); len(s.awaitingSave) == 1 {
		s.saveForThoseWaiting()
	}
}

func (s *section) saveForThoseWaiting() {
	covered := len(s.awaitingSave)
	s.save(func(result *shard.Result) {
		if result.Err != nil {
			covered = len(s.awaitingSave)
		}
		for _, done := range s.awaitingSave[:covered] {
			done(result.Err)
		}
		if s.awaitingSave = slices.Delete(s.awaitingSave, 0, covered); len(s.awaitingSave) > 0 {
			s.saveForThoseWaiting()
		}
	})
}
