package host

import (
	"reflect"

	"northmere.example/rebound/internal/cluster/trace"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
)

// This file names a host's work for package trace. The names are those of the commands and of the requests' fields.

func kindOf(change any) string {
	if change == nil {
		return "nothing"
	}
	return reflect.TypeOf(change).Elem().Name()
}

// askedIn returns the first field that is set in a request or a query, after its ID.
func askedIn(message any) string {
	fields := reflect.ValueOf(message).Elem()
	for i := range fields.NumField() {
		if name := fields.Type().Field(i).Name; name != "ID" && !fields.Field(i).IsZero() {
			return name
		}
	}
	return "nothing"
}

// traceControl marks when a command reached this server.
func (h *Host) traceControl(command *control.Command) {
	if h.with.Trace == nil || !h.Ready() {
		return
	}
	span := h.with.Trace.Begin("control "+kindOf(command.Change), 0)
	if call, is := command.Change.(*control.Call); is && !call.Start.IsZero() {
		span.Due = span.Began + trace.Millis(call.Start.Sub(command.At.Time()).Seconds()*float64(h.with.Pace.Real(1000).Milliseconds()))
	}
	span.End()
}

// traceRequest leaves out those that come several times a second.
func (g *Shard) traceRequest(r *owner.Request) *trace.Span {
	if g.host.with.Trace == nil || r.Readings != nil || r.SoFar {
		return nil
	}
	what := askedIn(r)
	switch {
	case r.Query != nil:
		what = askedIn(r.Query)
	case r.Sounding:
		what = "Sounding"
	}
	return g.host.with.Trace.Begin("request "+what, int(g.id))
}

// traceCommit leaves out devices' reports, which may be committed on every beat.
func (g *Shard) traceCommit(command *shard.Command) *trace.Span {
	if g.host.with.Trace == nil || is[*shard.Reports](command.Change) {
		return nil
	}
	what := kindOf(command.Change)
	if book, is := command.Change.(*shard.Book); is && book.Promise != nil {
		what = "Promise"
	}
	return g.host.with.Trace.Begin("commit "+what, int(g.id))
}

// describeErrand fills in an errand's span. The caller holds mu.
func describeErrand(span *trace.Span, e *owner.Errand) {
	if span != nil {
		purpose, section := e.Purpose()
		span.What, span.Section, span.Homes = "plan "+purpose, int(section), e.Homes()
	}
}
