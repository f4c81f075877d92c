package openadr

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// An event with the payload IMPORT_CAPACITY_LIMIT asks for no cut. It becomes a protection order that holds its targets' whole load under its values.

const (
	payloadLimit = "IMPORT_CAPACITY_LIMIT"
	// forever is the standard's duration for an interval with no end.
	forever = "P9999Y"
)

// limit is what a client last sent, and the orders that came of it. Each update that changes anything replaces the order.
type limit struct {
	sent eventRequest
	// now is what a start in sent that means now stands for.
	now, modified time.Time
	first, live   schema.Protection
}

// limitDocument is how a limit is stored.
type limitDocument struct {
	eventRequest
	Now time.Time `json:"now"`
}

func (l limit) key() string { return control.LimitDocuments + l.name() }
func (l limit) id() string  { return "limit-" + strings.TrimPrefix(l.name(), "openadr-") }

func (l limit) name() string { return control.LimitName(l.live.RequestID) }

func (l limit) isOpen() bool { return l.live.State != schema.ProtectionEnded }

// view is the event as sent, with a time in place of "now", and cut short if its order has been ended.
func (l limit) view() event {
	view := event{metadata{l.id(), l.first.GivenAt, l.modified, "EVENT"}, l.sent.startingAt(l.now)}
	if parts, _ := partsOf(l.sent, l.now); l.live.EndedBy != "" && len(parts) > 0 {
		start := parts[0].start
		view.Duration, view.Modified = periodOf(start, max(l.live.End.Sub(start), 0)).Duration, l.live.End
		if !l.live.End.After(start) {
			view.Intervals = nil
		}
	}
	return view
}

func (e eventRequest) startsNow() bool { return meansNow(e.start()) }

// start returns the one that counts, or nothing.
func (e eventRequest) start() string {
	start := cmp.Or(e.Period, &period{}).Start
	if start == "" && len(e.Intervals) > 0 {
		start = cmp.Or(e.Intervals[0].Period, &period{}).Start
	}
	return start
}

// startingAt returns the event with a time in place of such a start.
func (e eventRequest) startingAt(now time.Time) eventRequest {
	if e.startsNow() {
		e.Period = new(*cmp.Or(e.Period, &period{}))
		e.Period.Start = periodOf(now, 0).Start
	}
	return e
}

func (e eventRequest) isLimit() bool {
	return slices.ContainsFunc(e.Intervals, func(i interval) bool {
		return slices.ContainsFunc(i.Payloads, func(p valuesMap) bool { return p.Type == payloadLimit })
	})
}

// readLimits links each document to its orders, oldest first.
func (st *stored) readLimits() error {
	for _, order := range slices.Backward(st.shelf.Protections) {
		l := limit{first: order, live: order}
		document, stored := st.shelf.Documents[l.key()]
		if i := slices.IndexFunc(st.limits, func(known limit) bool { return known.name() == l.name() }); i >= 0 {
			st.limits[i].live = order
		} else if l.modified = document.Modified; stored {
			var kept limitDocument
			if err := st.decode(l.key(), &kept); err != nil {
				return err
			}
			l.sent, l.now = kept.eventRequest, kept.Now
			st.limits = append(st.limits, l)
		}
	}
	for i, l := range st.limits {
		if l.now.IsZero() { // format 5 stored none, and read it afresh for each order
			st.limits[i].now = l.live.GivenAt.Truncate(time.Minute)
		}
	}
	return nil
}

func (st stored) limit(id string) (limit, bool) {
	if i := slices.IndexFunc(st.limits, func(l limit) bool { return l.id() == id }); i >= 0 {
		return st.limits[i], true
	}
	return limit{}, false
}

// createLimit takes the same body for a retry while its order is open.
func (s *server) createLimit(ctx context.Context, by string, st stored, sent eventRequest, idPrefix string) (event, error) {
	for _, l := range st.limits {
		if l.isOpen() && (strings.HasPrefix(l.name(), idPrefix) || sameDocument(l.sent, sent)) {
			return l.view(), s.backend.AwaitOrders(ctx)
		}
	}
	program, err := st.program(sent.ProgramID)
	if err != nil {
		return event{}, invalid("programID: %v", err)
	}
	l := limit{sent: sent, now: s.backend.Now().Truncate(time.Minute), live: schema.Protection{RequestID: idPrefix + rand.Text(), Scope: program.Targets}}
	write := control.DocumentWrite{Needs: []string{programPrefix + sent.ProgramID}, Beside: control.LimitDocuments}
	if i := slices.IndexFunc(st.shelf.Protections, func(p schema.Protection) bool { return strings.HasPrefix(p.RequestID, idPrefix) }); i >= 0 {
		write.ReplacesOrder = protection.ID(st.shelf.Protections[i].ID)
	}
	return s.protect(ctx, by, st, l, l.name(), write)
}

// protect gives the order that l.sent asks for, in place of any that it has. With no targets, that has the scope of l.live.
func (s *server) protect(ctx context.Context, by string, st stored, l limit, requestID string, write control.DocumentWrite) (event, error) {
	order, err := l.order(l.live.Scope, s.backend.Now())
	if err != nil {
		return event{}, err
	}
	change := control.ProtectOf(order)
	change.Replaces = protection.ID(l.live.ID)
	return s.writeLimit(ctx, st, l, &control.Command{By: by, RequestID: requestID, Change: change}, write)
}

func (s *server) writeLimit(ctx context.Context, st stored, l limit, command *control.Command, write control.DocumentWrite) (event, error) {
	write.Key, write.Value = l.key(), encode(limitDocument{l.sent, l.now})
	if _, err := s.commit(ctx, st, command, write); err != nil {
		return event{}, err
	}
	// The cluster dates the write, so the answer is read back.
	written, err := s.read(ctx)
	if again, found := written.limit(l.id()); found {
		l = again
	}
	return l.view(), cmp.Or(err, s.backend.AwaitOrders(ctx))
}

func (s *server) updateLimit(ctx context.Context, by string, st stored, l limit, update eventRequest) (event, error) {
	was, write := l.sent, control.DocumentWrite{Needs: []string{l.key()}}
	l.sent = was.updatedBy(update)
	alike := (l.sent.repeats(was) || l.sent.repeats(was.startingAt(l.now))) && l.sent.Duration == was.Duration && slices.Equal(l.sent.Targets, was.Targets) &&
		sameDocument(l.sent.PayloadDescriptors, was.PayloadDescriptors) && len(l.sent.ReportDescriptors) == 0
	renews := update.startsNow() && !l.isOpen() && l.live.EndedBy == ""
	switch {
	case l.sent.ProgramID != was.ProgramID:
		return event{}, invalid("programID must stay %s", was.ProgramID)
	case was.zeroedBy(l.sent) || len(l.sent.Intervals) == 0:
		l.sent = was
		return s.writeLimit(ctx, st, l, l.ending(by), write)
	case alike && !renews && l.sent.checkForm() == nil: // so a client that repeats itself undoes nothing that the control room has done
		return s.writeLimit(ctx, st, l, &control.Command{By: by, Change: new(control.OnlyDocument)}, write)
	case l.live.EndedBy != "":
		return event{}, schema.Errorf(schema.Conflict, "%s has ended this limit; create another", l.live.EndedBy)
	}
	if update.startsNow() {
		l.now = s.backend.Now().Truncate(time.Minute)
	}
	if len(was.Targets) > 0 {
		program, _ := st.program(was.ProgramID) // one with events cannot be deleted
		l.live.Scope = program.Targets
	}
	return s.protect(ctx, by, st, l, l.name()+"/"+rand.Text(), write)
}

func (l limit) ending(by string) *control.Command {
	return &control.Command{By: by, Change: &control.EndProtection{ID: protection.ID(l.live.ID)}}
}

func (s *server) deleteLimit(ctx context.Context, by string, st stored, l limit) (event, error) {
	if _, err := s.commit(ctx, st, l.ending(by), control.DocumentWrite{Key: l.key(), Needs: []string{l.key()}}); err != nil {
		return event{}, err
	}
	return l.view(), s.backend.AwaitOrders(ctx)
}
