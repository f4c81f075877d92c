package control

import (
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
	"slices"
)

// An owner may be behind this state, or ahead of it. So all that an edit can change is put into an owner's view here, in the same read as its version.

// DescribeHome gives an owner's view of a home its enrolment, its corrections and its versions. An unenrolled home is shown as it would return.
func (s *State) DescribeHome(view *schema.Home, now protocol.Instant) {
	view.Version = s.version(subject{homeSubject, view.ID})
	for i := range view.Devices {
		view.Devices[i].CredentialVersion = s.version(subject{credentialSubject, view.Devices[i].ID})
	}
	home := s.Directory.homes.get(view.ID)
	if home == nil {
		return
	}
	sources := home.sources()
	row := sources.inForce()
	view.Transformer, view.Feeder = row.Transformer, s.Directory.transformers.get(row.Transformer).Feeder
	s.describeOrders(view, &s.Directory.transformers.get(row.Transformer).Transformer, now.Minute())
	view.FloorBelowC, view.Medical, view.Unenrolled = row.FloorBelow.C(), row.Medical, home.unenrolled
	payee := s.Directory.payee(home)
	view.Account, view.Corrections.Medical = payee.At(now.Minute()), sources.medical
	for from, account := range payee.Changes(now.Minute()) {
		view.ComingAccounts = append(view.ComingAccounts, schema.ComingAccount{Account: account, From: from.Start().Time()})
	}
	if sources.transformer != "" {
		view.Corrections.ImportedTransformer = sources.imported.Transformer
	}
	for _, span := range row.OptOuts {
		optOut := schema.OptOut{Until: span.Until.Start().Time()}
		if span.From != 0 {
			optOut.From = span.From.Start().Time()
		}
		if view.OptOuts = append(view.OptOuts, optOut); !view.OptOutUntil.After(now.Time()) {
			view.OptOutFrom, view.OptOutUntil = optOut.From, optOut.Until
		}
	}
}

// DescribeTransformer gives an owner's view of a transformer its limits and its version.
func (s *State) DescribeTransformer(view *schema.Transformer) {
	if t := s.Directory.transformers.get(view.ID); t != nil {
		view.Feeder, view.NameplateKW, view.LimitKW = t.Feeder, t.Nameplate.KW(), t.Limit.KW()
		view.ImportedLimitKW, view.Derated, view.Version = t.importedLimit.KW(), t.deratedTo != 0, s.version(subject{transformerSubject, view.ID})
	}
}

// asAnswered returns the event as it was after a revision.
func (e *event) asAnswered(revision int32) *event {
	then := *e
	if int(revision) < len(e.revisions) || revision == 1 {
		then.revisions, then.successor = e.revisions[:revision], 0
	}
	then.revisions, then.shortfall = slices.Clone(then.revisions), then.latest().shortfall
	then.latest().joined = nil
	return &then
}

// Called describes the event that a call made, as it was answered. It has no limits.
func (s *State) Called(outcome Outcome, now protocol.Instant) (schema.Event, error) {
	e, err := s.findEvent(outcome.Event)
	if err != nil {
		return schema.Event{}, err
	}
	if outcome.At != 0 {
		e, now = e.asAnswered(1), outcome.At
	}
	return e.view(now), nil
}
