package vtn

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/bridge/driver"
	"northmere.example/rebound/protocol"
)

// A data point's rID is a resource's id, a colon and one of these. The temperatures are those at the end of an interval.
var quantities = [...]struct {
	name        string
	least, most float64
}{{"indoor_c", -40, 60}, {"setpoint_c", -40, 60}, {"main_s", 0, longestInterval}, {"strips_s", 0, longestInterval}}

const (
	indoor, setpoint, mainRun, stripsRun = 0, 1, 2, 3
	longestInterval                      = 15 * 60 // seconds
	// keptReadings is enough for a client that reports every half hour.
	keptReadings = 6
	// usualInterval is the one that is asked for.
	usualInterval = 5 * protocol.OneMinute
	// lowestWait lets the lowest setpoints of many reports share one write to the disk.
	lowestWait = protocol.OneMinute
)

// point reports false unless an rID is a quantity of one of the account's resources.
func (s *Server) point(rID string) (position, quantity int, ok bool) {
	resource, name, _ := strings.Cut(rID, ":")
	position, ok = s.positions[resource]
	for quantity := range quantities {
		if quantities[quantity].name == name {
			return position, quantity, ok
		}
	}
	return 0, 0, false
}

// wantedReport is one that the client has offered, with the data points that are wanted of it.
type wantedReport struct {
	Specifier string        `json:"specifier"`
	Points    []description `json:"points"`
}

func (s *Server) wanted(offered []report) (wanted []wantedReport) {
	clear(s.state.Asked)
	for _, r := range offered {
		points := slices.DeleteFunc(r.Descriptions, func(d description) bool {
			position, quantity, ok := s.point(strings.TrimSpace(d.RID))
			if ok = ok && strings.Contains(r.Name, "TELEMETRY"); ok {
				s.state.Asked[s.config.Resources[position]] |= 1 << quantity
			}
			return !ok
		})
		if len(points) > 0 {
			wanted = append(wanted, wantedReport{r.Specifier, points})
		}
	}
	s.askedAgain = true
	return wanted
}

// lacksOffer reports whether a thermostat has been added since the client offered its reports, which it does only as it registers.
func (s *Server) lacksOffer(now protocol.Instant) bool {
	if s.askedAgain || s.firstReadAt == 0 || now.Sub(s.firstReadAt) < usualInterval {
		return false
	}
	for i, id := range s.config.Resources {
		if s.state.Asked[id] == 0 && s.resources[i].setpointAt == 0 {
			return true
		}
	}
	s.askedAgain = true
	return false
}

// readings are a resource's.
type readings struct {
	totals driver.Totals
	// last is never changed in place.
	last []device.Reading
	// unreadable is why its latest could not be read, or nil.
	unreadable error
	// setpoint is the latest, of the interval that ended at setpointAt. It needs no other quantity.
	setpoint   protocol.CentiC
	setpointAt protocol.Instant
	// partial has the intervals that lack a quantity, which may come in another message.
	partial []*span
}

// chilled reports whether its room has lately been read as near the lowest floor.
func (r *readings) chilled(now protocol.Instant) bool {
	return len(r.last) > 0 && now.Sub(r.last[len(r.last)-1].At) < offlineAfter && r.last[len(r.last)-1].Indoor < protocol.LowestHold
}

// seemsHeld reports whether its setpoint is low, and its room has sunk under that by more than a thermostat's swing.
// One that was set as low before yesterday has been given no hold since.
func (r *readings) seemsHeld(week lowest) bool {
	const low, swing protocol.CentiC = protocol.LowestHold + 190, 80
	clear(week.Setpoints[:2])
	last := r.last[len(r.last)-1]
	return last.Setpoint < low && last.Indoor < last.Setpoint-swing && cmp.Or(week.ofWeek(), low) >= low
}

// span is one interval of one resource.
type span struct {
	from, until protocol.Instant
	values      [len(quantities)]float64
	// has and void have a bit for each quantity that has come with a value, and with none.
	has, void uint8
	err       error
}

const needed = 1<<indoor | 1<<setpoint | 1<<mainRun

// takeReports takes each interval for which a resource has all its quantities. What is wrong with one costs only its own resource.
func (s *Server) takeReports(reports []report, now protocol.Instant) {
	touched := map[int]bool{}
	for _, r := range reports {
		for _, interval := range r.Intervals {
			from, until, timeErr := interval.span(now)
			for _, p := range interval.Payloads {
				position, quantity, ok := s.point(strings.TrimSpace(p.RID))
				if !ok {
					continue
				}
				x := s.resources[position].spanFrom(from, until)
				touched[position], x.err = true, cmp.Or(timeErr, x.err)
				value, err := strconv.ParseFloat(strings.TrimSpace(p.Value), 64)
				switch q, quality := quantities[quantity], strings.TrimSpace(p.Quality); {
				case strings.HasPrefix(quality, "No Quality"), strings.HasPrefix(quality, "Quality Bad"): // a payload needs a value even then
					x.void |= 1 << quantity
				case err != nil || !(value >= q.least && value <= q.most):
					x.err = fmt.Errorf("its %s is %.20q", q.name, p.Value)
				default:
					x.values[quantity], x.has = value, x.has|1<<quantity
				}
			}
		}
	}
	for position := range touched {
		r, id := &s.resources[position], s.config.Resources[position]
		before, low := r.setpointAt, s.state.Lowest[id]
		if r.takePartial(needed|s.state.Asked[id], now, func(x *span) { s.state.Lowest[id] = s.state.Lowest[id].with(x.until, r.setpoint) }); r.setpointAt != before {
			s.firstReadAt, s.lowered = cmp.Or(s.firstReadAt, now), s.lowered || s.state.Lowest[id] != low
		}
		r.revision++
	}
}

func (r *readings) spanFrom(from, until protocol.Instant) *span {
	i, found := slices.BinarySearchFunc(r.partial, from, func(x *span, from protocol.Instant) int { return cmp.Compare(x.from, from) })
	if !found {
		r.partial = slices.Insert(r.partial, i, &span{from: from, until: until})
	}
	return r.partial[i]
}

// takePartial takes the intervals that have all the wanted quantities, in order, and keeps the last few of the rest. It passes on each that has a new setpoint.
func (r *readings) takePartial(wanted uint8, now protocol.Instant, newSetpoint func(*span)) {
	var kept []*span
	for i, x := range r.partial {
		if x.err == nil && x.until > now.Add(2*protocol.OneMinute) {
			x.err = fmt.Errorf("its interval from %s has yet to end", stamp(x.from))
		}
		// No heating is set to zero, so that is a client's way of giving no value.
		if x.has&(1<<setpoint) != 0 && x.values[setpoint] == 0 {
			x.has, x.void = x.has&^(1<<setpoint), x.void|1<<setpoint
		}
		if x.has&(1<<setpoint) != 0 && x.until > r.setpointAt && x.until <= now.Add(2*protocol.OneMinute) {
			r.setpoint, r.setpointAt = centi(x.values[setpoint]), x.until
			newSetpoint(x)
		}
		// Strips that were offered are waited for only until the next interval has the rest.
		later := i+1 < len(r.partial) && r.partial[i+1].has&needed == needed
		switch {
		case x.err != nil:
			r.unreadable = x.err
		case x.has&wanted == wanted, x.has&needed == needed && (later || x.void != 0):
			r.take(x)
			r.unreadable, kept = nil, nil
		case x.void == 0:
			kept = append(kept, x)
		}
	}
	if len(kept) > keptReadings {
		r.unreadable = fmt.Errorf("its interval from %s lacks indoor_c, setpoint_c or main_s", stamp(kept[0].from))
	}
	r.partial = slices.Clone(kept[max(0, len(kept)-keptReadings):])
}

func centi(celsius float64) protocol.CentiC { return protocol.CentiC(math.Round(100 * celsius)) }

// lowest has a resource's lowest setpoint on each of its last days. OpenADR tells no schedule, and a week of setpoints shows one.
type lowest struct {
	Day       int64              `json:"day"`
	Setpoints [8]protocol.CentiC `json:"setpoints"` // from that day back, or zero
}

func (l lowest) with(at protocol.Instant, setpoint protocol.CentiC) lowest {
	if passed := min(int64(at)/int64(24*protocol.Hour)-l.Day, int64(len(l.Setpoints))); passed > 0 {
		copy(l.Setpoints[passed:], l.Setpoints[:])
		clear(l.Setpoints[:passed])
		l.Day = int64(at) / int64(24*protocol.Hour)
	}
	setpoint = max(setpoint, 1)
	l.Setpoints[0] = min(cmp.Or(l.Setpoints[0], setpoint), setpoint)
	return l
}

func (l lowest) ofWeek() (least protocol.CentiC) {
	for _, setpoint := range l.Setpoints {
		least = min(cmp.Or(least, setpoint), cmp.Or(setpoint, least))
	}
	return least
}

func (r *readings) take(x *span) {
	if run, news := r.totals.Add(x.from, x.until, protocol.Millis(1000*x.values[mainRun]), protocol.Millis(1000*x.values[stripsRun])); news {
		room := device.Room{Indoor: centi(x.values[indoor]), Setpoint: centi(x.values[setpoint])}
		r.last = append(slices.Clone(r.last[max(0, len(r.last)+1-keptReadings):]), device.Reading{RunTime: run, Room: room})
	}
}

// span takes an interval with no duration to have the usual one.
func (i *interval) span(now protocol.Instant) (from, until protocol.Instant, err error) {
	start, err := time.Parse(time.RFC3339, strings.TrimSpace(i.Start))
	if from = protocol.InstantOf(start); err == nil && strings.TrimSpace(i.Duration) == "" {
		// OpenLEADR dates each value by the moment when it was read, which is the end of its interval, and differs a little for each.
		if now.Sub(from) < usualInterval/2 {
			from = from.Add(-usualInterval)
		}
		from = from.Add(usualInterval/10) / protocol.Instant(usualInterval) * protocol.Instant(usualInterval)
		return from, from.Add(usualInterval), nil
	}
	length, lengthErr := time.ParseDuration(strings.ToLower(strings.TrimPrefix(strings.TrimSpace(i.Duration), "PT")))
	if err != nil || lengthErr != nil || length <= 0 || length > longestInterval*time.Second {
		return 0, 0, fmt.Errorf("its interval from %.30q lasts %.20q, and should last about five minutes", i.Start, i.Duration)
	}
	return from, protocol.InstantOf(start.Add(length)), nil
}
