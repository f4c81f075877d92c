package openadr

import (
	"cmp"
	"encoding/json"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The payloads that can be honoured.
const (
	payloadSimple   = "SIMPLE"
	payloadRelative = "DISPATCH_SETPOINT_RELATIVE"
)

const (
	kwPerHomePerLevel = 0.5
	maxLevel          = 3
	maxLength         = 12 * time.Hour
)

// signal is what an event's intervals ask for: one level over one span. A value of zero asks for nothing.
type signal struct {
	payload    string
	value      float64
	start, end time.Time
}

// signalOf reads an event. A start that the standard spells as "now" becomes now.
func signalOf(e eventRequest, now time.Time) (signal, error) {
	if len(e.Intervals) == 0 {
		return signal{}, nil
	}
	whole := *cmp.Or(e.Period, &period{})
	var asked signal
	var first, next time.Time
	for i, interval := range e.Intervals {
		own := *cmp.Or(interval.Period, &period{})
		// Many clients write an unset time as the year 1, so that means now only if no other start applies.
		if meansNow(own.Start) && (i > 0 || whole.Start != "") {
			own.Start = ""
		}
		if i == 0 {
			own.Start = cmp.Or(own.Start, whole.Start)
		}
		own.Duration = cmp.Or(own.Duration, whole.Duration)
		part, err := partOf(own, interval.Payloads, next, now)
		if err == nil {
			asked, err = asked.then(part)
		}
		if err != nil {
			return signal{}, invalid("interval %d: %v", interval.ID, err)
		}
		first, next = cmp.Or(first, part.start), part.end
	}
	if asked.value == 0 {
		return signal{}, nil
	}
	return asked, check(e, asked, next.Sub(first))
}

func meansNow(start string) bool { return strings.HasPrefix(start, "0001-01-01") }

// partOf reads one interval, which starts at next unless it says otherwise.
func partOf(own period, payloads []valuesMap, next, now time.Time) (part signal, err error) {
	length, err := parseDuration(own.Duration)
	if err != nil || length == 0 {
		return signal{start: next, end: next}, err
	}
	switch {
	case meansNow(own.Start):
		part.start = now
	case own.Start == "" && !next.IsZero():
		part.start = next
	default:
		if part.start, err = time.Parse(time.RFC3339, own.Start); err != nil {
			return part, invalid("start must be a time such as 2027-01-18T17:30:00-05:00")
		}
	}
	part.end = part.start.Add(length)
	if len(payloads) != 1 || len(payloads[0].Values) != 1 {
		return part, invalid("it must have one payload with one value")
	}
	var isNumber bool
	part.payload = payloads[0].Type
	part.value, isNumber = payloads[0].Values[0].(float64)
	switch {
	case part.payload != payloadSimple && part.payload != payloadRelative:
		return part, invalid("payload %.130s cannot be honoured; send %s or %s", part.payload, payloadSimple, payloadRelative)
	case !isNumber || part.value < 0:
		return part, invalid("its value must be a number, 0 or more")
	case part.payload == payloadSimple && (part.value > maxLevel || part.value != math.Trunc(part.value)):
		return part, invalid("a SIMPLE level is 0, 1, 2 or 3")
	}
	return part, nil
}

// then joins the next interval on. Those that ask for nothing may only come before or after the rest.
func (s signal) then(next signal) (signal, error) {
	switch {
	case next.value == 0:
		return s, nil
	case s.value == 0:
		return next, nil
	case next.payload != s.payload || next.value != s.value || !next.start.Equal(s.end):
		return s, invalid("an event is one level over one unbroken span; send each level as an event of its own")
	}
	s.end = next.end
	return s, nil
}

// check refuses what an event says beyond its signal, if that cannot be honoured. Its intervals last for span.
func check(e eventRequest, asked signal, span time.Duration) error {
	length := asked.end.Sub(asked.start)
	if !asked.start.Truncate(time.Minute).Equal(asked.start) || length%time.Minute != 0 || length > maxLength {
		return invalid("an event starts and ends on whole minutes, and lasts %.0f hours at most", maxLength.Hours())
	}
	// PT0S is the standard's default, which generated clients send unasked.
	if whole, err := parseDuration(cmp.Or(e.Duration, "PT0S")); err != nil || whole != 0 && whole != span {
		return invalid("duration must be absent or equal to the intervals' length; they cannot be repeated or cut short")
	}
	inKW := func(d descriptor) bool { return d.PayloadType == payloadRelative && d.Units == "KW" }
	if asked.payload == payloadRelative && !slices.ContainsFunc(e.PayloadDescriptors, inKW) {
		return invalid("%s needs a payload descriptor with the units KW", payloadRelative)
	}
	for _, raw := range e.ReportDescriptors {
		var wanted descriptor
		err := json.Unmarshal(raw, &wanted)
		offered := func(d descriptor) bool {
			return d.PayloadType == wanted.PayloadType && cmp.Or(wanted.Units, d.Units) == d.Units
		}
		if err != nil || !slices.ContainsFunc(reported, offered) {
			return invalid("reports hold BASELINE and DEMAND in KW, and DELTA_USAGE in KWH; no other can be asked for")
		}
	}
	return nil
}

// Years, months and weeks are longer than any event, so only zeros of them are read.
var durationPattern = regexp.MustCompile(`^P(?:0+Y)?(?:0+M)?(?:0+W|(\d{1,3})D)?(?:T(?:(\d{1,4})H)?(?:(\d{1,6})M)?(?:(\d{1,8}(?:\.\d+)?)S)?)?$`)

func parseDuration(text string) (time.Duration, error) {
	parts := durationPattern.FindStringSubmatch(text)
	if parts == nil || !strings.ContainsAny(text, "0123456789") {
		return 0, invalid("duration %.40q must be a length such as PT3H, of %.0f hours at most", text, maxLength.Hours())
	}
	var length time.Duration
	for i, unit := range []time.Duration{24 * time.Hour, time.Hour, time.Minute, time.Second} {
		count, _ := strconv.ParseFloat(parts[i+1], 64) // an absent part is zero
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
