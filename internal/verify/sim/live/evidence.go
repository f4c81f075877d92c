package live

import (
	"cmp"
	"context"
	"maps"
	"reflect"
	"slices"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// evidence joins a street's own log with the dispatcher's record.
type evidence struct {
	*street
	// acknowledged holds when each device first told of each version.
	acknowledged map[deviceVersion]protocol.Instant
	inRecord     map[deviceVersion]bool
	recorded     []judge.Entry
}

type deviceVersion struct {
	device  string
	version protocol.Version
}

func (s *street) judge(ctx context.Context, into *judge.Judge) (*judge.Tally, error) {
	e := evidence{street: s, acknowledged: map[deviceVersion]protocol.Instant{}, inRecord: map[deviceVersion]bool{}}
	for _, entry := range s.log {
		if entry.Kind == judge.Acknowledged || entry.Kind == judge.Declined {
			e.acknowledged[deviceVersion{entry.Device, entry.Version}] = entry.At
		}
	}
	ledgers := map[string]bool{}
	for _, t := range s.transformers {
		ledgers[world.TransformerID(t)] = true
	}
	for _, home := range s.part.world.Fleet(s.transformers).Homes {
		ledgers[home.Transformer] = true // where the utility's map puts it
	}
	for _, transformer := range slices.Sorted(maps.Keys(ledgers)) {
		if err := e.readRecord(ctx, transformer); err != nil {
			return nil, err
		}
	}
	e.addUnrecordedPlans()
	slices.SortStableFunc(s.log, func(a, b judge.Entry) int { return cmp.Compare(a.At, b.At) })
	s.log = append(s.log, e.recorded...)
	s.homes.Finish()
	for _, entry := range s.log {
		into.Add(entry)
	}
	return into.Finish()
}

// readRecord logs one transformer's bookings. Every released plan counts as sent, since
// one that went to a dead connection cannot be seen from here.
//
// A server's clock and this machine's can differ by more than a message takes,
// so times are moved as little as keeps cause before effect: a booking follows
// the acknowledgements committed before it, and precedes the arrival of its plans.
func (e *evidence) readRecord(ctx context.Context, transformer string) error {
	var bookings []judge.Entry
	var after protocol.Instant
	entries, err := whole(ctx, e.part.admin.Record, schema.RecordQuery{Transformer: transformer})
	for _, entry := range entries {
		port, ours := e.portOf(entry.Device)
		after = max(after, protocol.InstantOf(entry.At), e.acknowledged[deviceVersion{entry.Device, entry.Version}])
		fact, known := operator.Evidence(entry)
		switch {
		case known && fact.Kind == judge.Headroom:
			fact.At = after
			bookings = append(bookings, fact)
		case !known || !ours:
		case fact.Kind != judge.RecordedPlan:
			e.recorded = append(e.recorded, fact)
		default:
			if came := e.lines[port].find(fact.Version); came == nil || reflect.DeepEqual(came.plan, entry.Plan) {
				e.inRecord[deviceVersion{entry.Device, fact.Version}] = true
				e.recorded = append(e.recorded, fact)
				bookings = append(bookings, judge.Entry{At: after, Kind: judge.Sent, Transformer: transformer, Device: entry.Device, Plan: entry.Plan})
			}
		}
	}
	backdate(bookings, e.arrivalOf)
	// The cluster goes on planning while its record is read.
	e.log = append(e.log, slices.DeleteFunc(bookings, func(b judge.Entry) bool { return b.At >= e.part.world.End })...)
	return err
}

// arrivalOf returns when a booking's plan reached its device.
func (e *evidence) arrivalOf(booking judge.Entry) (at protocol.Instant, arrived bool) {
	if port, ours := e.portOf(booking.Device); ours {
		if came := e.lines[port].find(booking.Plan.Version); came != nil {
			return came.at, true
		}
	}
	return 0, false
}

// backdate moves one transformer's bookings to before their plans arrived, keeping their order.
// Headroom that this moves into an earlier minute says nothing of that minute, so the one before it holds there.
func backdate(bookings []judge.Entry, arrival func(judge.Entry) (protocol.Instant, bool)) {
	times, before := make([]protocol.Instant, len(bookings)), protocol.Instant(1<<62)
	for i, booking := range slices.Backward(bookings) {
		if at, arrived := arrival(booking); arrived {
			before = min(before, at-1)
		}
		before = min(before, booking.At)
		times[i] = before
	}
	var headroom protocol.Schedule
	for i := range bookings {
		b := &bookings[i]
		if len(b.Schedule) > 0 && b.Schedule[0].From <= b.At.Minute() {
			var earlier protocol.Schedule
			for m := times[i].Minute(); m < b.Schedule[0].From; m++ {
				earlier = earlier.Then(m, headroom.At(m))
			}
			b.Schedule = append(earlier, b.Schedule...)
		}
		if b.At = times[i]; b.Kind == judge.Headroom {
			headroom = b.Schedule
		}
	}
}

// addUnrecordedPlans logs the plans that arrived and are missing from the record, or differ there.
func (e *evidence) addUnrecordedPlans() {
	for port := range e.lines {
		d := e.homes.Device(world.Port(port))
		for _, came := range e.lines[port].arrived {
			if !e.inRecord[deviceVersion{d.ID(), came.plan.Version}] {
				transformer := world.TransformerID(e.part.world.TransformerOf(d.Home()))
				e.log = append(e.log, judge.Entry{At: came.at - 1, Kind: judge.Sent, Transformer: transformer, Device: d.ID(), Plan: came.plan})
			}
		}
	}
}
