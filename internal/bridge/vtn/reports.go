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
	for _, r := range offered {
		points := slices.DeleteFunc(r.Descriptions, func(d description) bool {
			_, _, ok := s.point(d.RID)
			return !ok
		})
		if len(points) > 0 && strings.Contains(r.Name, "TELEMETRY") {
			wanted = append(wanted, wantedReport{r.Specifier, points})
		}
	}
	return wanted
}

// readings are a resource's.
type readings struct {
	totals driver.Totals
	// last is never changed in place.
	last []device.Reading
	// unreadable is why its latest could not be read, or nil.
	unreadable error
}

// span is one interval of one resource.
type span struct {
	position    int
	from, until protocol.Instant
	values      [len(quantities)]float64
	err         error
}

// takeReports takes each interval for which a resource has its temperatures and its main stage. What is wrong with one costs only its own resource.
func (s *Server) takeReports(reports []report, now protocol.Instant) {
	type key struct {
		position int
		from     protocol.Instant
	}
	spans, unknown := map[key]*span{}, math.NaN()
	var order []*span
	for _, r := range reports {
		for _, interval := range r.Intervals {
			from, until, timeErr := interval.span()
			for _, p := range interval.Payloads {
				position, quantity, ok := s.point(strings.TrimSpace(p.RID))
				if !ok {
					continue
				}
				x := spans[key{position, from}]
				if x == nil {
					x = &span{position: position, from: from, until: until, values: [...]float64{unknown, unknown, unknown, 0}, err: timeErr}
					spans[key{position, from}], order = x, append(order, x)
				}
				value, err := strconv.ParseFloat(strings.TrimSpace(p.Value), 64)
				if q := quantities[quantity]; err != nil || !(value >= q.least && value <= q.most) {
					x.err = fmt.Errorf("its %s is %.20q", q.name, p.Value)
				}
				x.values[quantity] = value
			}
		}
	}
	slices.SortStableFunc(order, func(a, b *span) int { return cmp.Compare(a.from, b.from) })
	for _, x := range order {
		r := &s.resources[x.position]
		r.unreadable, r.revision = r.take(x, now), r.revision+1
		if id := s.config.Resources[x.position]; r.unreadable == nil && len(r.last) > 0 {
			s.state.Lowest[id] = s.state.Lowest[id].with(r.last[len(r.last)-1])
		}
	}
}

// lowest has a resource's lowest setpoint on each of its last days. OpenADR tells no schedule, and a week of setpoints shows one.
type lowest struct {
	Day       int64              `json:"day"`
	Setpoints [8]protocol.CentiC `json:"setpoints"` // from that day back, or zero
}

func (l lowest) with(r device.Reading) lowest {
	if passed := min(int64(r.At)/int64(24*protocol.Hour)-l.Day, int64(len(l.Setpoints))); passed > 0 {
		copy(l.Setpoints[passed:], l.Setpoints[:])
		clear(l.Setpoints[:passed])
		l.Day = int64(r.At) / int64(24*protocol.Hour)
	}
	setpoint := max(r.Setpoint, 1)
	l.Setpoints[0] = min(cmp.Or(l.Setpoints[0], setpoint), setpoint)
	return l
}

func (l lowest) ofWeek() (least protocol.CentiC) {
	for _, setpoint := range l.Setpoints {
		least = min(cmp.Or(least, setpoint), cmp.Or(setpoint, least))
	}
	return least
}

func (r *readings) take(x *span, now protocol.Instant) error {
	switch {
	case x.err != nil:
		return x.err
	case math.IsNaN(x.values[indoor] + x.values[setpoint] + x.values[mainRun]):
		return fmt.Errorf("its interval from %s lacks indoor_c, setpoint_c or main_s", stamp(x.from))
	case x.until > now.Add(2*protocol.OneMinute):
		return fmt.Errorf("its interval from %s has yet to end", stamp(x.from))
	}
	if run, news := r.totals.Add(x.from, x.until, protocol.Millis(1000*x.values[mainRun]), protocol.Millis(1000*x.values[stripsRun])); news {
		room := device.Room{Indoor: protocol.CentiC(math.Round(100 * x.values[indoor])), Setpoint: protocol.CentiC(math.Round(100 * x.values[setpoint]))}
		r.last = append(slices.Clone(r.last[max(0, len(r.last)+1-keptReadings):]), device.Reading{RunTime: run, Room: room})
	}
	return nil
}

func (i *interval) span() (from, until protocol.Instant, err error) {
	start, err := time.Parse(time.RFC3339, strings.TrimSpace(i.Start))
	length, lengthErr := time.ParseDuration(strings.ToLower(strings.TrimPrefix(strings.TrimSpace(i.Duration), "PT")))
	if err != nil || lengthErr != nil || length <= 0 || length > longestInterval*time.Second {
		return 0, 0, fmt.Errorf("its interval from %.30q lasts %.20q, and should last about five minutes", i.Start, i.Duration)
	}
	return protocol.InstantOf(start), protocol.InstantOf(start.Add(length)), nil
}
