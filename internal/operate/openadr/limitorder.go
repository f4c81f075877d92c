package openadr

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"northmere.example/rebound/schema"
)

// order translates the event, for inherited if it has no targets. Between its intervals there is no limit.
func (l limit) order(inherited []string, now time.Time) (schema.Protect, error) {
	sent, now := l.sent, now.Truncate(time.Minute)
	parts, standing, err := limitParts(sent.startingAt(l.now), now)
	switch err = cmp.Or(err, sent.checkForm()); {
	case err != nil:
		return schema.Protect{}, err
	case !sent.inKW(payloadLimit):
		return schema.Protect{}, invalid("%s needs a payload descriptor with the units KW", payloadLimit)
	case len(sent.ReportDescriptors) > 0:
		return schema.Protect{}, invalid("a limit has no report; leave reportDescriptors out")
	case len(parts) == 0:
		return schema.Protect{}, invalid("the event is over, or has no interval with a duration")
	}
	order := schema.Protect{Name: fmt.Sprintf("%.*s", maxNameLength, sent.Name), Scope: scopeOf(sent.Targets, inherited), Start: now, LimitKW: parts[0].value}
	if parts[0].start.After(now) {
		order.Start = schema.NextMinute(parts[0].start)
	}
	for i, part := range parts {
		if part.payload != payloadLimit || part.value <= 0 {
			return order, invalid("each interval of a limit must be an %s above 0, for the whole load of its targets", payloadLimit)
		}
		if part.value > schema.MaxFeederKW {
			return order, invalid("a limit is at most %.0f kW; send one for each region or substation", float64(schema.MaxFeederKW))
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
	_, wrong := parseDuration(cmp.Or(sent.Duration, "PT0S"))
	if err = cmp.Or(err, wrong); err != nil || len(parts) == 0 {
		return nil, false, err
	}
	first, round := parts[0].start, parts[len(parts)-1].end.Sub(parts[0].start)
	whole, _ := durationFrom(first, sent.Duration)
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
