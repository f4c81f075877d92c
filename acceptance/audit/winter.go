package audit

import (
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Winter is what operators asked and were told in a run of a day and a half.
type Winter struct {
	Start     time.Time
	Programme schema.Programme
	Peaks     []schema.Event // as in each answer to a series or an amendment
	Orders    []*Order
	Shared    []schema.Protection // each look at an order whose limit was divided
	Shards    []schema.Shard
	Alarms    []schema.Alarm // each that was ever seen

	Unread schema.MeterCheck // from before the house meters were sent
	Checks []schema.MeterCheck
	Issued Books // just after the statement was issued
}

// Order is an order to protect a region.
type Order struct {
	ID     int
	Region string
	Limits []Limit
	// Given and Ended are when those requests were acknowledged.
	Given, EndAsked, Ended time.Time
}

// Limit bounds the whole load of a region for a time.
type Limit struct {
	Span
	KW float64
}

// Books is the cluster's account of orders and pay.
type Books struct {
	Orders     []schema.Protection
	Statements []schema.Statement
	Lines      []schema.StatementLine
	Rows       []schema.Settlement // of the statements' events
}

// Span is a stretch of time, without its end.
type Span struct{ From, Until time.Time }

func (s Span) covers(t time.Time) bool { return !t.Before(s.From) && t.Before(s.Until) }

// Spans are several.
type Spans []Span

// Cover reports whether any of them has that moment.
func (spans Spans) Cover(t time.Time) bool {
	return slices.ContainsFunc(spans, func(s Span) bool { return s.covers(t) })
}

func (v *Verdict) checkWinter(h *History, events map[protocol.EventID]schema.Event) {
	for _, x := range h.Exchanges {
		// Only the extension asks for what is not allowed. A call that cannot be met is answered with a refused event.
		v.expect(!x.Rejected() || x.Verb == schema.VerbExtend, Interface, "%s %s was rejected: %s", x.Verb, x.RequestID, x.Attempts[len(x.Attempts)-1].Message)
	}
	v.checkOrders(h)
	v.checkPeaks(h, events)
	v.checkAppliances(h)
	v.checkHubs(h)
	v.checkProgrammeLimits(h, events)
	v.checkStatement(h, events)
	v.checkMeters(h, events)
	v.checkAlarms(h)
}

// checkAlarms looks for those that tell of something which never happened.
func (v *Verdict) checkAlarms(h *History) {
	alarms := map[string]map[string]bool{}
	for _, alarm := range h.Winter.Alarms {
		// No device here loses its memory, so only a late or repeated report can have raised this.
		v.expect(alarm.Code != "device_forgot", Interface, "at %s a sound device raised an alarm: %s", dayAndTime(alarm.Since), alarm.Message)
		if device, deaf := strings.CutPrefix(alarm.ID, "device_takes_no_plan:"); deaf {
			v.expect(h.transformer(alarm.Transformer).longestUnanswered(device) >= answerTime, Interface, "at %s a device that answered every plan in time raised an alarm: %s", dayAndTime(alarm.Since), alarm.Message)
		}
		if alarm.Code == "not_in_force" {
			unchanged := slices.ContainsFunc(h.Winter.Orders, func(o *Order) bool {
				return len(o.Limits) == 0 && o.Region == h.transformer(alarm.Transformer).Region
			})
			v.expect(!unchanged, Interface, "at %s %s, where nobody had changed anything, raised an alarm: %s", dayAndTime(alarm.Since), alarm.Transformer, alarm.Message)
		}
		if alarms[alarm.Code] == nil {
			alarms[alarm.Code] = map[string]bool{}
		}
		alarms[alarm.Code][alarm.ID] = true
	}
	counts := map[string]int{}
	for code, ids := range alarms {
		counts[code] = len(ids)
	}
	v.figure("alarms: %v", counts)
}

// answerTime is how long a device that reports may leave a plan unanswered.
const answerTime = 5 * time.Minute

// longestUnanswered returns the longest that the dispatcher waited for a device to answer a plan.
func (t *Transformer) longestUnanswered(device string) (longest time.Duration) {
	for i, e := range t.Record {
		if e.Kind != schema.EntryPlan || e.Device != device {
			continue
		}
		for _, next := range t.Record[i:] {
			longest = max(longest, next.At.Sub(e.At))
			if next.Device == device && (next.Kind == schema.EntryAck || next.Kind == schema.EntryDecline) && next.Version >= e.Plan.Version {
				break
			}
		}
	}
	return longest
}
