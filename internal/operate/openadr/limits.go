package openadr

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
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
	sent        eventRequest
	modified    time.Time
	first, live schema.Protection
}

func (l limit) key() string { return control.LimitDocuments + l.name() }
func (l limit) id() string  { return "limit-" + strings.TrimPrefix(l.name(), "openadr-") }

func (l limit) name() string { return control.LimitName(l.live.RequestID) }

func (l limit) isOpen() bool { return l.live.State != schema.ProtectionEnded }

// view is the event as sent, cut short if its order has been ended.
func (l limit) view() event {
	view := event{metadata{l.id(), l.first.GivenAt, l.modified, "EVENT"}, l.sent}
	if l.live.EndedBy != "" {
		view.Duration, view.Modified = periodOf(l.live.Start, max(l.live.End.Sub(l.live.Start), 0)).Duration, l.live.End
		if !l.live.End.After(l.live.Start) {
			view.Intervals = nil
		}
	}
	return view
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
			if err := st.decode(l.key(), &l.sent); err != nil {
				return err
			}
			st.limits = append(st.limits, l)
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

// orderFor translates an event. Between its intervals there is no limit.
func (st stored) orderFor(sent eventRequest, now time.Time) (schema.Protect, error) {
	program, err := st.program(sent.ProgramID)
	if err != nil {
		return schema.Protect{}, invalid("programID: %v", err)
	}
	now = now.Truncate(time.Minute)
	parts, standing, err := limitParts(sent, now)
	switch err = cmp.Or(err, sent.checkForm()); {
	case err != nil:
		return schema.Protect{}, err
	case !slices.ContainsFunc(sent.PayloadDescriptors, func(d descriptor) bool { return d.PayloadType == payloadLimit && d.Units == "KW" }):
		return schema.Protect{}, invalid("%s needs a payload descriptor with the units KW", payloadLimit)
	case len(sent.ReportDescriptors) > 0:
		return schema.Protect{}, invalid("a limit has no report; leave reportDescriptors out")
	case len(parts) == 0:
		return schema.Protect{}, invalid("the event is over, or has no interval with a duration")
	}
	order := schema.Protect{Name: fmt.Sprintf("%.*s", maxNameLength, sent.Name), Scope: scopeOf(sent.Targets, program.Targets), Start: now, LimitKW: parts[0].value}
	if parts[0].start.After(now) {
		order.Start = schema.NextMinute(parts[0].start)
	}
	for i, part := range parts {
		if part.payload != payloadLimit || part.value <= 0 {
			return order, invalid("each interval of a limit must be an %s above 0, for the whole load of its targets", payloadLimit)
		}
		gap := i > 0 && schema.NextMinute(part.start).After(schema.NextMinute(parts[i-1].end))
		if gap {
			order.Steps = append(order.Steps, schema.LimitStep{From: parts[i-1].end})
		}
		if gap || i > 0 && part.value != parts[i-1].value {
			order.Steps = append(order.Steps, schema.LimitStep{From: part.start, LimitKW: part.value})
		}
	}
	if !standing {
		order.DurationMin = max(int(schema.NextMinute(parts[len(parts)-1].end).Sub(order.Start).Minutes()), 1)
	}
	return order, nil
}

// limitParts lists the intervals that are not over, repeated until the event's duration is up, and says whether the last has no end.
func limitParts(sent eventRequest, now time.Time) (all []signal, standing bool, _ error) {
	parts, err := partsOf(sent, now)
	whole, wrong := parseDuration(cmp.Or(sent.Duration, "PT0S"))
	if err = cmp.Or(err, wrong); err != nil || len(parts) == 0 {
		return nil, false, err
	}
	first, round := parts[0].start, parts[len(parts)-1].end.Sub(parts[0].start)
	end := first.Add(cmp.Or(whole, round))
	if len(parts) == 1 {
		parts[0].end, round = end, end.Sub(first)
	}
	if slices.ContainsFunc(parts, func(p signal) bool { return p.end.Sub(p.start) < time.Minute }) {
		return nil, false, invalid("each value of a limit must last a minute or more")
	}
	for shift := max(now.Sub(first), 0) / round * round; shift < end.Sub(first) && len(all) <= schema.MaxLimitSteps; shift += round {
		for _, part := range parts {
			if part.start, part.end = part.start.Add(shift), earlier(part.end.Add(shift), end); part.start.Before(end) && part.end.After(now) {
				all = append(all, part)
			}
		}
	}
	if len(all) > schema.MaxLimitSteps {
		return nil, false, invalid("a limit has at most %d values in turn; send a shorter one, and update it as time passes", schema.MaxLimitSteps)
	}
	return all, end.Sub(first) >= endless, nil
}

// createLimit takes the same body for a retry while its order is open.
func (s *server) createLimit(ctx context.Context, by string, st stored, sent eventRequest) (event, error) {
	for _, l := range st.limits {
		if l.isOpen() && sameDocument(l.sent, sent) {
			return l.view(), s.backend.AwaitOrders(ctx)
		}
	}
	l := limit{sent: sent, live: schema.Protection{RequestID: "openadr-" + rand.Text()}}
	return s.protect(ctx, by, st, l, l.name(), control.DocumentWrite{Needs: []string{programPrefix + sent.ProgramID}, Beside: control.LimitDocuments})
}

// protect gives the order that l.sent asks for, in place of any that it has.
func (s *server) protect(ctx context.Context, by string, st stored, l limit, requestID string, write control.DocumentWrite) (event, error) {
	order, err := st.orderFor(l.sent, s.backend.Now())
	if err != nil {
		return event{}, err
	}
	change := control.ProtectOf(order)
	change.Replaces = protection.ID(l.live.ID)
	return s.writeLimit(ctx, st, l, &control.Command{By: by, RequestID: requestID, Change: change}, write)
}

func (s *server) writeLimit(ctx context.Context, st stored, l limit, command *control.Command, write control.DocumentWrite) (event, error) {
	write.Key, write.Value = l.key(), encode(l.sent)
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
	alike := l.sent.repeats(was) && l.sent.Duration == was.Duration && slices.Equal(l.sent.Targets, was.Targets) &&
		sameDocument(l.sent.PayloadDescriptors, was.PayloadDescriptors) && len(l.sent.ReportDescriptors) == 0
	switch {
	case l.sent.ProgramID != was.ProgramID:
		return event{}, invalid("programID must stay %s", was.ProgramID)
	case was.zeroedBy(l.sent) || len(l.sent.Intervals) == 0:
		l.sent = was
		return s.writeLimit(ctx, st, l, l.ending(by), write)
	case alike && l.sent.checkForm() == nil: // so a client that repeats itself undoes nothing that the control room has done
		return s.writeLimit(ctx, st, l, &control.Command{By: by, Change: new(control.OnlyDocument)}, write)
	case l.live.EndedBy != "":
		return event{}, schema.Errorf(schema.Conflict, "%s has ended this limit; create another", l.live.EndedBy)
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
