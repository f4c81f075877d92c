package live

import (
	"cmp"
	"context"
	"io"
	"maps"
	"reflect"
	"slices"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// evidence joins the log of one of a street's circles with the dispatcher's record.
type evidence struct {
	*street
	log, recorded []judge.Entry
	// acknowledged holds when each device first told of each version.
	acknowledged map[deviceVersion]protocol.Instant
	inRecord     map[deviceVersion]bool
}

type deviceVersion struct {
	device  string
	version protocol.Version
}

// judge reads all of the street's record, and then judges one circle at a time, since entries take ten times the room once decoded.
func (s *street) judge(ctx context.Context, history io.Writer) (*judge.Tally, error) {
	ledgers := map[string]bool{}
	for _, t := range s.transformers {
		ledgers[world.TransformerID(t)] = true
	}
	for _, home := range s.part.world.Fleet(s.transformers).Homes {
		ledgers[home.Transformer] = true // where the utility's map puts it
	}
	records, failure := s.part.record.read(ctx, slices.Sorted(maps.Keys(ledgers)))
	var tallies []*judge.Tally
	if failure != nil {
		tallies = append(tallies, judge.Unread(s.part.world.Start, len(ledgers)-len(records), failure))
	}
	played := len(s.log)
	s.homes.Finish()
	e := evidence{street: s, acknowledged: map[deviceVersion]protocol.Instant{}, inRecord: map[deviceVersion]bool{}}
	for _, c := range s.circles(records) {
		tally, err := e.judgeCircle(c, played, judge.NewJudge(history))
		if tallies = append(tallies, tally); err != nil {
			return nil, err
		}
	}
	return judge.Merge(tallies...), nil
}

// judgeCircle gives a judge the entries of the run in order of time, then the record's, and then the closing ones, which follow played in the street's log.
func (e *evidence) judgeCircle(c *circle, played int, into *judge.Judge) (*judge.Tally, error) {
	e.log, e.recorded = e.log[:0], e.recorded[:0]
	clear(e.acknowledged)
	clear(e.inRecord)
	closing, _ := slices.BinarySearch(c.logged, played)
	for _, i := range c.logged[:closing] {
		entry := &e.street.log[i]
		if e.log = append(e.log, *entry); entry.Kind == judge.Acknowledged || entry.Kind == judge.Declined {
			e.acknowledged[deviceVersion{entry.Device, entry.Version}] = entry.At
		}
	}
	for _, r := range c.records {
		e.addRecord(r.transformer, r.entries())
	}
	e.addUnrecordedPlans(c.ports)
	slices.SortStableFunc(e.log, func(a, b judge.Entry) int { return cmp.Compare(a.At, b.At) })
	for _, entries := range [][]judge.Entry{e.log, e.recorded} {
		for _, entry := range entries {
			into.Add(entry)
		}
	}
	for _, i := range c.logged[closing:] {
		into.Add(e.street.log[i])
	}
	return into.Finish()
}

// addRecord logs one transformer's bookings. Every released plan counts as sent, since
// one that went to a dead connection cannot be seen from here.
//
// A server's clock and this machine's can differ by more than a message takes,
// so times are moved as little as keeps cause before effect: a booking follows
// the acknowledgements committed before it, and precedes the arrival of its plans.
func (e *evidence) addRecord(transformer string, entries []schema.Entry) {
	var bookings []judge.Entry
	var after protocol.Instant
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
func (e *evidence) addUnrecordedPlans(ports []world.Port) {
	for _, port := range ports {
		d := e.homes.Device(port)
		for _, came := range e.lines[port].arrived {
			if !e.inRecord[deviceVersion{d.ID(), came.plan.Version}] {
				transformer := world.TransformerID(e.part.world.TransformerOf(d.Home()))
				e.log = append(e.log, judge.Entry{At: came.at - 1, Kind: judge.Sent, Transformer: transformer, Device: d.ID(), Plan: came.plan})
			}
		}
	}
}
