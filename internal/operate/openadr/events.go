package openadr

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// immediateNotice is the time that devices are given to store a plan for an event that starts "now".
	immediateNotice = 3 * time.Minute
	// honouredShare of a setpoint must be admitted. The rest allows for rounding in the plans.
	honouredShare = 0.99
	// amendmentPrefix begins the request id of an amendment that has a document of its own.
	amendmentPrefix = "openadr-amendment-"
)

func (s *server) event(ctx context.Context, id string) (linked, error) {
	st, err := s.read(ctx)
	if err != nil {
		return linked{}, err
	}
	return st.event(id)
}

func (s *server) searchEvents(ctx context.Context, r request) ([]event, error) {
	st, err := s.read(ctx)
	if err != nil {
		return nil, err
	}
	onlyActive, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get("active"), "false"))
	if err != nil {
		return nil, invalid("active must be true or false")
	}
	var found []event
	for _, e := range st.events {
		timely := !onlyActive || e.cuts(s.backend.Now())
		if timely && r.matches("programID", e.sent.ProgramID) && r.matches("targets", e.first().Call.Scope...) {
			found = append(found, e.view())
		}
	}
	for _, l := range st.limits {
		if (!onlyActive || l.isOpen()) && r.matches("programID", l.sent.ProgramID) && r.matches("targets", l.live.Scope...) {
			found = append(found, l.view())
		}
	}
	return page(r, found)
}

func (s *server) readEvent(ctx context.Context, r request) (event, error) {
	st, err := s.read(ctx)
	if l, found := st.limit(r.PathValue("id")); found || err != nil {
		return l.view(), err
	}
	found, err := st.event(r.PathValue("id"))
	if err != nil {
		return event{}, err
	}
	return found.view(), nil
}

func (s *server) createEvent(ctx context.Context, r request) (event, error) {
	var sent eventRequest
	if err := r.decode(&sent); err != nil {
		return event{}, err
	}
	sent.tidyTimes()
	// The standard has no request id, and overlapping asks add up, so the same body counts as a retry while its event is open.
	body, _ := json.Marshal(sent) // it was read from JSON
	digest := sha256.Sum256(body)
	idPrefix := fmt.Sprintf("openadr-%x-", digest[:12])
	return transact(ctx, s, func(st stored) (event, error) {
		sent := st.withProgramsUnits(sent, sent)
		if sent.isLimit() {
			return s.createLimit(ctx, r.by, st, sent, idPrefix)
		}
		for _, l := range st.events {
			if l.isOpen(s.backend.Now()) && (strings.HasPrefix(l.first().Call.RequestID, idPrefix) || sameDocument(l.sent, sent)) {
				return s.answerRepeat(ctx, l)
			}
		}
		return s.call(ctx, r.by, st, sent, idPrefix)
	})
}

// answerRepeat writes nothing, so it undoes no update.
func (s *server) answerRepeat(ctx context.Context, l linked) (_ event, err error) {
	if l.live().Unconfirmed {
		return event{}, schema.Errorf(schema.Conflict,
			"this is event %s, which cuts nobody since the cluster was restored from a backup; have the control room confirm it, or delete it and post it again", l.id())
	}
	if l.live().Event, err = s.backend.AwaitEvent(ctx, l.live().ID); err != nil {
		return event{}, err
	}
	return l.answer()
}

func (l linked) answer() (event, error) {
	if l.live().Decision == schema.Refused {
		return event{}, schema.Errorf(schema.Conflict, "the event was refused, and no home is affected: %s", l.live().Reason)
	}
	return l.view(), nil
}

// call makes a new event, whose request id begins with idPrefix.
func (s *server) call(ctx context.Context, by string, st stored, sent eventRequest, idPrefix string) (event, error) {
	fleet, err := s.backend.Fleet(ctx)
	if err != nil {
		return event{}, err
	}
	now := s.backend.Now()
	asked, err := signalOf(sent, soonestFrom(now))
	if err = cmp.Or(err, sent.checkForm()); err != nil {
		return event{}, err
	}
	call, err := st.callFor(sent, asked, fleet, now)
	if err != nil {
		return event{}, err
	}
	if err := st.checkPriority(sent.Priority, foreseen(call, fleet), fleet, now); err != nil {
		return event{}, err
	}
	call.RequestID = idPrefix + rand.Text()
	made, err := s.commit(ctx, st, control.CallCommand(by, call), control.DocumentWrite{
		Key: control.EventDocuments + call.RequestID, Value: encode(eventDocument{sent, reportFeeders(sent, call.Scope, fleet, nil)}),
		Needs: []string{programPrefix + sent.ProgramID}, Beside: control.EventDocuments, Replaces: st.lastCalled(idPrefix),
	})
	if err != nil {
		return event{}, err
	}
	return linked{sent: sent, line: []control.ScopedEvent{{Event: made}}}.answer()
}

// lastCalled returns the last event that a body led to, even if it has been deleted, or zero.
func (st stored) lastCalled(idPrefix string) protocol.EventID {
	for _, e := range slices.Backward(st.shelf.Events) {
		if strings.HasPrefix(e.Call.RequestID, idPrefix) && e.Decision != schema.Refused {
			return linked{line: st.lineOf(e)}.live().ID
		}
	}
	return 0
}

func soonestFrom(now time.Time) time.Time { return now.Add(immediateNotice).Truncate(time.Minute) }

// callFor translates an event that asks for a signal. Targets are its scope, and default to its program's.
func (st stored) callFor(sent eventRequest, asked signal, fleet schema.Fleet, now time.Time) (schema.Call, error) {
	soonest := soonestFrom(now)
	// Nothing is promised for minutes that plans cannot reach. A level may be scaled down, so it keeps a start that is still ahead.
	if !asked.start.Before(now) && asked.payload == payloadSimple {
		soonest = now
	}
	asked, err := asked.cut(soonest)
	switch {
	case err != nil:
		return schema.Call{}, err
	case asked.value == 0:
		return schema.Call{}, invalid("the event asks for nothing; give it an interval with a duration and a value above 0")
	case !asked.end.After(asked.start):
		return schema.Call{}, invalid("the event is over, or will be before devices can hear of it")
	}
	program, err := st.program(sent.ProgramID)
	if err != nil {
		return schema.Call{}, invalid("programID: %v", err)
	}
	call := schema.Call{Name: fmt.Sprintf("%.*s", maxNameLength, sent.Name), Scope: scopeOf(sent.Targets, program.Targets)}
	if err := cmp.Or(checkTargets(fleet, call.Scope), checkReports(sent, call.Scope, fleet)); err != nil {
		return call, err
	}
	err = asked.fill(&call, fleet.HomesIn(call.Scope))
	return call, err
}

// scopeOf returns an event's targets, or else its program's, as a sorted set.
func scopeOf(own, inherited []string) schema.Scope {
	if len(own) == 0 {
		own = inherited
	}
	return slices.Compact(slices.Sorted(slices.Values(own)))
}

func (s *server) updateEvent(ctx context.Context, r request) (event, error) {
	var body struct {
		eventRequest
		// Modified is no part of a request, so it may be anything. A client that edits what it has read sends it back.
		Modified any `json:"modificationDateTime"`
	}
	if err := r.decode(&body); err != nil {
		return event{}, err
	}
	body.tidyTimes()
	return transact(ctx, s, func(st stored) (event, error) {
		if l, found := st.limit(r.PathValue("id")); found {
			return s.updateLimit(ctx, r.by, st, l, st.withProgramsUnits(body.eventRequest, l.sent))
		}
		l, err := st.event(r.PathValue("id"))
		if err != nil {
			return event{}, err
		}
		update := st.withProgramsUnits(body.eventRequest, l.sent)
		l.read = sameTime(fmt.Sprint(body.Modified), l.view().Modified.Format(time.RFC3339Nano))
		sent, err := l.completed(update, s.backend.Now())
		if err != nil {
			return event{}, err
		}
		program, _ := st.program(l.sent.ProgramID) // an event that has lost its program has nothing to inherit
		change, asked, err := l.changeTo(sent, update, program.Targets, s.backend.Now())
		if err != nil {
			return event{}, err
		}
		if change.Cancel {
			sent = l.sent // it keeps its level, and its span then ends at the cancel
		}
		if !sameDocument(sent.ReportDescriptors, l.sent.ReportDescriptors) {
			fleet, err := s.backend.Fleet(ctx)
			if err := cmp.Or(err, checkReports(sent, l.first().Call.Scope, fleet)); err != nil {
				return event{}, err
			}
			l.reportFeeders = reportFeeders(sent, l.first().Call.Scope, fleet, l.reportFeeders)
		}
		if change.Amend != nil && l.runs(asked, s.backend.Now()) {
			if change, err = l.changeWhileRunning(asked, s.backend.Now()); err != nil {
				return event{}, err
			}
		}
		if change.Amend != nil {
			return s.amend(ctx, r.by, st, l, sent, asked)
		}
		write := control.DocumentWrite{Value: encode(eventDocument{sent, l.reportFeeders})}
		if change.ByMin > 0 || !samePriority(sent.Priority, l.sent.Priority) {
			if err := s.checkUpdatedPriority(ctx, st, l, sent.Priority, change.ByMin); err != nil {
				return event{}, err
			}
			write.Beside = control.EventDocuments
		}
		if err := s.change(ctx, r.by, st, l, change, write); err != nil {
			return event{}, err
		}
		// The cluster dates the write, so the answer is read back. It stands even if that fails.
		if written, err := s.event(ctx, l.id()); err == nil && sameDocument(written.sent, sent) {
			return written.view(), nil
		}
		l.sent, l.modified = sent, s.backend.Now()
		return l.view(), nil
	})
}

// amend gives an event that has yet to begin another start, or other values. Its document changes only if that is admitted.
func (s *server) amend(ctx context.Context, by string, st stored, l linked, sent eventRequest, asked signal) (event, error) {
	fleet, err := s.backend.Fleet(ctx)
	if err != nil {
		return event{}, err
	}
	scoped := sent
	scoped.Targets = l.first().Call.Scope
	call, err := st.callFor(scoped, asked, fleet, s.backend.Now())
	if err != nil {
		return event{}, err
	}
	// A level that the control room has changed may be shown as a setpoint, but moving it must not make it one.
	if live := signalFrom(l.live().Event, asked.payload); live.later(asked.start.Sub(live.start)).sameLevels(asked) {
		call.MinKW = min(call.MinKW, l.live().Call.MinKW)
	}
	proposed := foreseen(call, fleet)
	proposed.ID, proposed.Feeders = l.live().ID, l.live().Feeders
	if err := st.checkPriority(sent.Priority, proposed, fleet, s.backend.Now()); err != nil {
		return event{}, err
	}
	change := schema.ChangeRequest{RequestID: amendmentPrefix + rand.Text(), Amend: &schema.Amendment{
		Start: call.Start, DurationMin: call.DurationMin, AskKW: call.AskKW, AskKWPerHome: call.AskKWPerHome, Shape: call.Shape, MinKW: call.MinKW,
	}}
	write := control.DocumentWrite{Key: control.EventDocuments + change.RequestID, Value: encode(eventDocument{sent, l.reportFeeders}), Needs: []string{l.key()}, Beside: control.EventDocuments}
	made, err := s.commit(ctx, st, control.AmendCommand(by, l.live().ID, change), write)
	if err != nil {
		return event{}, err
	}
	if made.Decision == schema.Refused {
		return event{}, schema.Errorf(schema.Conflict, "the change was refused: %s", made.Reason)
	}
	l.sent, l.documented, l.line = sent, len(l.line), append(l.line, control.ScopedEvent{Event: made})
	return l.view(), nil
}

func (s *server) checkUpdatedPriority(ctx context.Context, st stored, l linked, priority *uint, byMin int) error {
	fleet, err := s.backend.Fleet(ctx)
	if err != nil || !l.isOpen(s.backend.Now()) {
		return err
	}
	proposed := *l.live()
	proposed.End = proposed.End.Add(time.Duration(byMin) * time.Minute)
	return st.checkPriority(priority, proposed, fleet, s.backend.Now())
}

// change writes an event's document, with a change to its cut unless there is nothing left for that to do. It brings l.live up to date.
func (s *server) change(ctx context.Context, by string, st stored, l linked, change schema.ChangeRequest, write control.DocumentWrite) (err error) {
	write.Key, write.Needs = l.key(), []string{l.key()}
	live := l.live()
	if change.Retarget != nil {
		change.RequestID = changePrefix + rand.Text()
		command := control.RetargetCommand(by, live.ID, change)
		// The document changes only if it is admitted. A level has no minimum, and is refused only if nothing can be had.
		retarget := command.Change.(*control.Retarget)
		retarget.OrFails, retarget.AtBest = true, retarget.MinKW == 0
		live.Event, err = s.commit(ctx, st, command, write)
		return err
	}
	// This server's clock may be wrong, so whether a cancel comes too late is for the control group to say.
	if change.ByMin != 0 || change.Cancel && l.isOpen(time.Time{}) {
		change.RequestID = changePrefix + rand.Text()
		live.Event, err = s.commit(ctx, st, control.ReviseCommand(by, live.ID, change), write)
		return err
	}
	// This may repeat a request that was told that its change had yet to reach the shards.
	if len(live.Changes) > 0 && live.Phase != schema.Ended || change.Cancel && live.Cancelled {
		if _, err := s.backend.AwaitEvent(ctx, live.ID); err != nil {
			return err
		}
	}
	_, err = s.commit(ctx, st, &control.Command{By: by, Change: &control.OnlyDocument{}}, write)
	return err
}

func (s *server) deleteEvent(ctx context.Context, r request) (event, error) {
	return transact(ctx, s, func(st stored) (event, error) {
		if l, found := st.limit(r.PathValue("id")); found {
			return s.deleteLimit(ctx, r.by, st, l)
		}
		l, err := st.event(r.PathValue("id"))
		if err != nil {
			return event{}, err
		}
		deleted := l.view()
		return deleted, s.change(ctx, r.by, st, l, schema.ChangeRequest{Cancel: true}, control.DocumentWrite{})
	})
}
