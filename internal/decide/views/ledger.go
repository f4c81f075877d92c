package views

import (
	"cmp"
	"time"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// shownBehind is how much of a ledger's past is shown unless more is asked for.
const shownBehind = 60

// LedgerQuery selects minutes of one transformer's ledger.
type LedgerQuery struct {
	Transformer string
	Span        schema.Span
}

// Ledger is an owner's part of a ledger: all but the minutes that only the record still has.
type Ledger struct {
	// Ledger has no minutes, limits or gaps.
	Ledger      schema.Ledger
	Number      int32
	From, Until protocol.Minute
	Page        record.Page
}

// Ledger has some minutes of a transformer's ledger.
func (r *Reader) Ledger(q *LedgerQuery) (*Ledger, error) {
	index, ok := r.state.FindTransformer(q.Transformer)
	if !ok {
		return nil, schema.Errorf(schema.NotFound, "no transformer is named %q", q.Transformer)
	}
	t, now := r.state.Transformers[index], r.owner.Now().Minute()
	view := &Ledger{Number: index, From: now - shownBehind, Until: t.Ledger.End()}
	if view.Until <= now {
		view.Until = stepStart(now, len(prospect{}.load))
	}
	view.Ledger = schema.Ledger{Transformer: r.surveyed().transformers[index], AsOf: r.owner.Now().Time(), Devices: []schema.DeviceState{}}
	view.Ledger.Transformer.LimitKW = t.Limit.KW() // the survey may be older than a derating
	if !q.Span.From.IsZero() {
		view.From = protocol.InstantOf(q.Span.From).Minute()
	}
	if !q.Span.Until.IsZero() {
		view.Until = protocol.InstantOf(q.Span.Until).Minute()
	}
	view.Until = max(view.From, min(view.Until, now+ledger.Reach))

	view.Page = r.owner.Unfiled(index, view.From, view.Until)
	view.Ledger.Forecast = r.forecastDuring(index, view.From, view.Until)
	unmet := r.owner.Unmet(index)
	for i := range t.Ledger.Accounts {
		if account := &t.Ledger.Accounts[i]; !account.Departed || account.End() > now {
			view.Ledger.Devices = append(view.Ledger.Devices, r.deviceView(account, unmet))
		}
	}
	return view, nil
}

// Join completes the ledger from its shard's record, on any goroutine and any replica that has caught up with the owner.
func (v *Ledger) Join(scan record.Scanner) (schema.Ledger, error) {
	filed, err := record.ReadPages(scan, v.Number, v.From, v.Until)
	if err != nil {
		return schema.Ledger{}, err
	}
	// A quarter hour on either side, so that a meter's mean can be compared with all of its minutes.
	s := sheet{from: v.From - forecast.BlockMinutes, lines: make([]line, v.Until-v.From+2*forecast.BlockMinutes)}
	s.enter(&filed)
	s.enter(&v.Page)
	l := v.Ledger
	l.From, l.Until, l.Minutes = v.From.Start().Time(), v.Until.Start().Time(), []schema.LedgerMinute{}
	for i, line := range s.during(v.From, v.Until) {
		at := (v.From + protocol.Minute(i)).Start().Time()
		limit := cmp.Or(line.Limit, line.rating)
		if n := len(l.Limits); line.rating != 0 && (n == 0 || l.Limits[n-1].LimitKW != line.rating.KW()) {
			l.Limits = append(l.Limits, schema.LedgerLimit{From: at, LimitKW: line.rating.KW()})
		}
		if !line.booked && (line.lost || limit == 0) {
			if n := len(l.NotKept); n == 0 || !l.NotKept[n-1].Until.Equal(at) {
				l.NotKept = append(l.NotKept, schema.Gap{From: at})
			}
			l.NotKept[len(l.NotKept)-1].Until = at.Add(time.Minute)
		}
		if limit != 0 && (line.booked || line.Metered) {
			l.Minutes = append(l.Minutes, line.public(at, limit))
		}
	}
	return l, nil
}

// sheet lays pages out by minute.
type sheet struct {
	from  protocol.Minute
	lines []line
}

type line struct {
	record.Window
	booked, lost bool
	// rating is the transformer's limit. A booking goes on resting on a lower one until the next.
	rating protocol.Watts
}

func (s *sheet) during(from, until protocol.Minute) []line {
	place := func(m protocol.Minute) int { return min(max(int(m-s.from), 0), len(s.lines)) }
	return s.lines[place(from):place(until)]
}

func (s *sheet) each(from, until protocol.Minute, change func(*line)) {
	for i, lines := 0, s.during(from, until); i < len(lines); i++ {
		change(&lines[i])
	}
}

func (s *sheet) enter(page *record.Page) {
	for _, w := range page.Windows {
		s.each(w.Minute, w.Minute+1, func(l *line) { l.Window, l.booked = w, true })
	}
	for _, lost := range page.Lost {
		s.each(lost.From, lost.Until, func(l *line) { l.lost = true })
	}
	for _, limit := range page.Limits {
		s.each(limit.From, limit.Until, func(l *line) { l.rating = limit.Watts })
	}
	for _, mean := range page.Meters {
		replace := mean.Until-mean.From == 1 || !mean.Partial && s.corrects(mean)
		s.each(mean.From, mean.Until, func(l *line) {
			if replace || !l.Metered {
				l.Meter, l.Metered = mean.Watts, true
			}
		})
	}
}

// corrects reports whether a meter's mean contradicts the readings that were filed with its minutes. It is the later word.
func (s *sheet) corrects(mean record.Stretch) bool {
	var sum, read int64
	for _, l := range s.during(mean.From, mean.Until) {
		if l.Metered {
			sum, read = sum+int64(l.Meter), read+1
		}
	}
	const rounding = 100 // watts
	return read == int64(mean.Until-mean.From) && max(sum/read-int64(mean.Watts), int64(mean.Watts)-sum/read) > rounding
}

func (l *line) public(at time.Time, limit protocol.Watts) schema.LedgerMinute {
	wanted := max(0, l.Limit-l.Other-l.Reserve-l.Allowance)
	minute := schema.LedgerMinute{
		At: at, Booked: l.booked, LimitKW: limit.KW(), OtherKW: l.Other.KW(), ReserveKW: l.Reserve.KW(), AllowanceKW: l.Allowance.KW(),
		HeadroomKW: max(wanted, l.Granted).KW(), GrantedKW: l.Granted.KW(), AtRiskKW: max(0, l.Granted-wanted).KW(),
	}
	if l.Metered {
		minute.MeterKW = new(l.Meter.KW())
	}
	return minute
}
