package openadr

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/schema"
)

// The payloads that can be honoured.
const (
	payloadSimple   = "SIMPLE"
	payloadRelative = "DISPATCH_SETPOINT_RELATIVE"
)

const (
	kwPerHomePerLevel = 0.5
	maxLevel          = 3
	leastKW           = 0.001
	maxLength         = 12 * time.Hour
	// endless stands for the duration forever.
	endless = 100 * 365 * 24 * time.Hour
)

// signal is what an event's intervals ask for: a value, and any that it changes to, over one span. A value of zero asks for nothing.
type signal struct {
	payload    string
	value      float64
	start, end time.Time
	levels     []level
}

// signalOf reads an event, and widens or narrows nothing. A start that the standard spells as "now" becomes now.
func signalOf(e eventRequest, now time.Time) (asked signal, err error) {
	if e.isLimit() {
		return asked, invalid("a cut cannot become a limit; delete the event and create another")
	}
	parts, err := partsOf(e, now)
	if err != nil || len(parts) == 0 {
		return asked, err
	}
	// PT0S is the standard's default, which generated clients send unasked.
	whole, err := parseDuration(cmp.Or(e.Duration, "PT0S"))
	if err != nil {
		return asked, err
	}
	first, round := parts[0].start, parts[len(parts)-1].end.Sub(parts[0].start)
	end := first.Add(cmp.Or(whole, round))
	// The intervals repeat until the event's duration is up. With one value, a third round could only be like the second.
	for shift := time.Duration(0); shift < end.Sub(first) && (shift <= round || len(asked.levels) > 0); shift += round {
		for _, part := range parts {
			if part.start, part.end = part.start.Add(shift), earlier(part.end.Add(shift), end); !part.start.Before(end) {
				break
			}
			if asked, err = asked.then(part); err != nil {
				return signal{}, err
			}
		}
	}
	if asked.value == 0 {
		return signal{}, nil
	}
	if asked.end.Sub(asked.start) == 2*round && len(asked.levels) == 0 {
		asked.end = end
	}
	return asked, check(e, asked)
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// partsOf lists an event's intervals that have a length, in order of time. One with several values is as many equal parts.
func partsOf(e eventRequest, now time.Time) (parts []signal, err error) {
	whole := *cmp.Or(e.Period, &period{})
	var next time.Time
	for i, interval := range e.Intervals {
		own := *cmp.Or(interval.Period, &period{})
		if meansNow(own.Start) && isZero(own.Duration) && whole.Duration != "" {
			own.Duration = "" // both are a generated client's defaults
		}
		// Many clients write an unset time as the year 1, so that means now only if no other start applies.
		if meansNow(own.Start) && (i > 0 || whole.Start != "") {
			own.Start = ""
		}
		if next.IsZero() {
			own.Start = cmp.Or(own.Start, whole.Start)
		}
		own.Duration = cmp.Or(own.Duration, whole.Duration)
		if parts, err = appendParts(parts, own, interval.Payloads, next, now); err != nil {
			return nil, invalid("interval %d: %v", interval.ID, err)
		}
		if len(parts) > 0 {
			next = parts[len(parts)-1].end
		}
	}
	// The standard asks for no order.
	slices.SortStableFunc(parts, func(a, b signal) int { return a.start.Compare(b.start) })
	for i := 1; i < len(parts); i++ {
		if parts[i].start.Before(parts[i-1].end) {
			return nil, invalid("the intervals overlap; an event has one value at a time")
		}
	}
	return parts, nil
}

func meansNow(start string) bool { return strings.HasPrefix(start, "0001-01-01") }

// appendParts reads one interval, which starts at next unless it says otherwise.
func appendParts(parts []signal, own period, payloads []valuesMap, next, now time.Time) ([]signal, error) {
	length, err := parseDuration(own.Duration)
	if err != nil || length == 0 {
		return parts, err
	}
	if meansNow(own.Start) {
		next = now
	} else if own.Start != "" || next.IsZero() {
		if next, err = time.Parse(time.RFC3339, own.Start); err != nil {
			return nil, invalid("start must be a time such as 2027-01-18T17:30:00-05:00")
		}
	}
	if len(payloads) != 1 || len(payloads[0].Values) == 0 {
		return nil, invalid("it must have one payload, with a value")
	}
	length, _ = durationFrom(next, own.Duration)
	payload, values := payloads[0].Type, payloads[0].Values
	if length < time.Duration(len(values)) {
		return nil, invalid("it is too short to divide among its values")
	}
	for _, raw := range values {
		switch value, isNumber := raw.(float64); {
		case payload != payloadSimple && payload != payloadRelative && payload != payloadLimit:
			return nil, invalid("payload %.130s cannot be honoured; send %s, %s or %s", payload, payloadSimple, payloadRelative, payloadLimit)
		case !isNumber || value < 0:
			return nil, invalid("its value must be a number, 0 or more")
		case payload == payloadSimple && (value > maxLevel || value != math.Trunc(value)):
			return nil, invalid("a SIMPLE level is 0, 1, 2 or 3")
		default:
			end := next.Add(length / time.Duration(len(values)))
			parts, next = append(parts, signal{payload: payload, value: value, start: next, end: end}), end
		}
	}
	return parts, nil
}

// cut returns what is left of the signal from a time on, with each end on the next whole minute.
func (s signal) cut(from time.Time) (signal, error) {
	if s.start.Before(from) {
		s.start = from
	}
	s = s.within(schema.NextMinute(s.start), schema.NextMinute(s.end))
	if s.end.Sub(s.start) > maxLength {
		return s, invalid("an event lasts %.0f hours at most", maxLength.Hours())
	}
	return s, nil
}

// then joins the next interval on. Those that ask for nothing may only come before or after the rest.
func (s signal) then(next signal) (signal, error) {
	switch {
	case next.value == 0:
		return s, nil
	case s.value == 0:
		return next, nil
	case next.payload != s.payload || !next.start.Equal(s.end):
		return s, invalid("an event has one type of payload over one unbroken span; send each span as an event of its own")
	case next.value == s.at(next.start):
	case len(s.levels)+1 == schema.MaxSteps:
		return s, invalid("an event has at most %d values in turn", schema.MaxSteps)
	default:
		s.levels = append(s.levels, level{next.start, next.value})
	}
	s.end = next.end
	return s, nil
}

// check refuses what an event says beyond its signal, if that cannot be honoured.
func check(e eventRequest, asked signal) error {
	if asked.payload == payloadRelative && !e.inKW(payloadRelative) {
		return invalid("%s needs a payload descriptor with the units KW", payloadRelative)
	}
	return nil
}

var durationPattern = regexp.MustCompile(`^P(?:0*(\d{1,2})Y)?(?:0*(\d{1,2})M)?(?:0*(\d{1,2})W|(\d{1,3})D)?(?:T(?:(\d{1,4})H)?(?:(\d{1,6})M)?(?:(\d{1,8}(?:\.\d+)?)S)?)?$`)

func parseDuration(text string) (time.Duration, error) { return durationFrom(time.Unix(0, 0), text) }

// durationFrom needs a start, since months and years differ in length.
func durationFrom(start time.Time, text string) (time.Duration, error) {
	if text == forever {
		return endless, nil
	}
	parts := durationPattern.FindStringSubmatch(text)
	if parts == nil || !strings.ContainsAny(text, "0123456789") {
		return 0, invalid("duration %.40q must be a length such as PT3H, of %.0f hours at most", text, maxLength.Hours())
	}
	years, _ := strconv.Atoi(parts[1]) // an absent part is zero
	months, _ := strconv.Atoi(parts[2])
	length := start.AddDate(years, months, 0).Sub(start)
	for i, unit := range []time.Duration{7 * 24 * time.Hour, 24 * time.Hour, time.Hour, time.Minute, time.Second} {
		count, _ := strconv.ParseFloat(parts[i+3], 64)
		length += time.Duration(count * float64(unit))
	}
	return length, nil
}

// zeroedBy reports whether an update sets one of the event's own durations to zero.
// A client that sent the default, PT0S, from the first means nothing by it.
func (e eventRequest) zeroedBy(update eventRequest) bool {
	periodDuration := func(e eventRequest) string { return cmp.Or(e.Period, &period{}).Duration }
	return isZero(update.Duration) && !isZero(e.Duration) || isZero(periodDuration(update)) && !isZero(periodDuration(e))
}

func isZero(duration string) bool {
	length, err := parseDuration(duration)
	return err == nil && length == 0
}
