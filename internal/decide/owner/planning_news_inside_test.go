package owner

import (
	"fmt"
	"reflect"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/protocol"
)

// UpsetAll has the owner work everything out afresh.
func (o *Owner) UpsetAll() { o.upsets++ }

// StaleFinding describes something that the owner remembers of a device and that is no longer so, or returns nil.
func (o *Owner) StaleFinding() error {
	for index, t := range o.state.Transformers {
		var read planner.Transformer
		s, position, want := o.sections[t.Section], o.transformers[index].position, planner.News{Upsets: o.upsetsOf(int32(index))}
		s.Read(position, &read)
		awaited := false
		for _, home := range read.Homes {
			for _, d := range home.Devices {
				pending := read.Ledger.Accounts[d.Account].Pending()
				want.Add(d.Silent, pending)
				awaited = awaited || !d.Silent && pending > 0
			}
		}
		if news := s.news(position); news != want || news.Awaited != awaited {
			return fmt.Errorf("the news is %+v, and a planner would read %+v", news, want)
		}
		for i, f := range o.findings(int32(index)).unmet {
			if slot := t.Ledger.Accounts[i].Slot; f.known && !reflect.DeepEqual(f.Unmet, o.state.Unmet(slot, o.commandTime().Minute())) {
				return fmt.Errorf("slot %d is remembered as %+v", slot, f.Unmet)
			}
		}
		for _, a := range t.Ledger.Accounts {
			if o.findings(int32(index)).noneLeaves && !a.Departed && o.leavingFrom(a.Slot) != nil {
				return fmt.Errorf("slot %d is not known to be leaving", a.Slot)
			}
		}
	}
	return nil
}

// LeavesUnread reports whether an errand that has just begun is a planner's turn, in which some transformer waits.
func (o *Owner) LeavesUnread(e *Errand) bool {
	s := e.books
	return s != nil && e == s.replanning && s.due(s.replanProblem(nil, s.admitted(0), nil)).Waiting
}

// ListTransformer makes a transformer's next wave due, as an answer does.
func (o *Owner) ListTransformer(index int32) { o.list(index, false) }

// GathersAnswers reports whether a transformer's next wave waits for others' answers.
func (o *Owner) GathersAnswers(now protocol.Instant, index int32) bool {
	o.now = now
	return o.gathersAnswers(index)
}

// SparesOffer reports whether a transformer's next wave waits for an offer.
func (o *Owner) SparesOffer(index int32) bool {
	return o.sections[o.state.Transformers[index].Section].sparesOffer(index)
}
