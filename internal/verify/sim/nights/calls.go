package nights

import "fmt"

// minute counts from the first day's midnight.
type minute int

const (
	hour minute = 60
	day         = 24 * hour
	// aftermath is how long a run goes on after its last cut or outage. The guard on debt needs nine hours.
	aftermath = 9*hour + 10
)

func (m minute) String() string { return fmt.Sprintf("d%d %02d:%02d", m/day+1, m%day/hour, m%hour) }

// moment returns a minute from one to another.
func (d dice) moment(from, until minute) minute {
	return minute(d.whole("at", int(from), int(max(from, until))))
}

// cut is what a call asks for.
type cut struct {
	event         string
	start, length minute
	askKW         float64
	// shape, if not empty, replaces the length and the ask in the call.
	shape string
}

func (c cut) end() minute { return c.start + c.length }

func (c cut) keys() string {
	if c.shape != "" {
		return fmt.Sprintf("event: %s, start: %s, shape: %s", c.event, c.start, c.shape)
	}
	return fmt.Sprintf("event: %s, start: %s, duration_min: %d, ask_kw_per_home: %g", c.event, c.start, int(c.length), c.askKW)
}

// schedule is what the control room has booked.
type schedule struct {
	// first is what is asked for at the minute called. main is what stands of that, after any change.
	called      minute
	first, main cut
	ceiling     string // more keys for the call and its amendment
	noHoldout   string // one more, which an amendment keeps by itself
	// lastBooking is when the last request is made that a freeze would refuse. lastEnd is when the last cut or outage ends.
	lastBooking, lastEnd minute
}

func (s *schedule) runStart() minute { return s.called - 100 }

func (d *draft) drawCall(r dice) {
	d.first = cut{event: "E1", start: hour * pick[minute](r, "start", 16, 17, 18, 30), length: hour * minute(r.whole("hours", 1, 4)), askKW: pick(r, "ask", 0.5, 1, 1.5, 2.5)}
	notices := []int{10, 10, 60, 240}
	if d.first.start > day {
		notices = append(notices, 720)
	}
	d.called = d.first.start - minute(pick(r, "notice", notices...))
	d.main, d.lastBooking, d.lastEnd = d.first, d.called, d.first.end()
}

// writeCall comes last, since features change the call. Its step goes before any other of its minute.
func (d *draft) writeCall() {
	d.steps = append([]step{{d.called, fmt.Sprintf("{at: %s, do: call_event, %s%s%s}", d.called, d.first.keys(), d.ceiling, d.noHoldout)}}, d.steps...)
}

// book adds a request that starts or lengthens a cut.
func (d *draft) book(at, end minute, format string, args ...any) {
	d.do(at, format, args...)
	d.lastBooking, d.lastEnd = max(d.lastBooking, at), max(d.lastEnd, end)
}

func (d *draft) anyScope(r dice) string { return pick(r, "scope", "all", "ash", "elm") }

var bookings = []feature{
	{name: "small_ask", pct: 10, add: func(d *draft, r dice) { d.first.askKW = pick(r, "ask", 0.2, 0.3) }},
	{name: "shape", pct: 15, add: func(d *draft, r dice) {
		half, other := int(d.first.length/2), d.first.askKW*pick(r, "other step", 0.5, 0.75)
		asks := [2]float64{d.first.askKW, other}
		if r.percent("rises", 50) {
			asks = [2]float64{other, d.first.askKW}
		}
		d.first.shape = fmt.Sprintf("[{for_min: %d, ask_kw_per_home: %.3g}, {for_min: %d, ask_kw_per_home: %.3g}]", half, asks[0], half, asks[1])
	}},
	{name: "ceiling", pct: 8, add: func(d *draft, r dice) {
		d.ceiling = fmt.Sprint(", rebound_ceiling_pct: ", pick(r, "pct", 105, 110))
	}},
	{name: "no_holdout", pct: 8, add: func(d *draft, _ dice) { d.noHoldout = ", no_holdout: true" }},
	{name: "second_call", pct: 14, add: func(d *draft, r dice) {
		second := cut{event: "E2", start: d.first.start + 11*hour, length: d.first.length, askKW: pick(r, "ask", 0.5, 0.8)}
		d.book(d.called+2, second.end(), "call_event, %s", second.keys())
	}},
	{name: "series", pct: 14, unless: "second_call", add: func(d *draft, r dice) {
		second := cut{event: "E2", start: d.first.start + 10*hour, length: d.first.length, askKW: pick(r, "ask", 0.5, 0.8, 1.5)}
		d.book(d.called, second.end(), "call_event, %s, with: E1", second.keys())
	}},
	{name: "amendment", pct: 15, add: func(d *draft, r dice) {
		d.main = cut{event: "E1a", start: d.first.start + minute(pick(r, "later", 10, 30, 60)), length: d.first.length, askKW: pick(r, "ask", 0.5, 1, 1.5)}
		d.book(r.moment(d.called+3, d.first.start-5), d.main.end(), "call_event, %s, replaces: E1%s", d.main.keys(), d.ceiling)
	}},
	{name: "overlap", pct: 15, add: func(d *draft, r dice) {
		other := cut{event: "E3", start: d.main.start + minute(pick(r, "later", 0, 30, 50)), length: minute(pick(r, "length", 60, 120)), askKW: pick(r, "ask", 0.3, 0.5)}
		d.book(max(other.start-10, d.called+1), other.end(), "call_event, %s, scope: %s", other.keys(), d.anyScope(r))
	}},
	{name: "extension", pct: 12, add: func(d *draft, r dice) {
		at, by := d.main.end()-minute(pick(r, "notice", 25, 45)), pick(r, "by", 30, 60)
		d.main.length += minute(by)
		d.book(at, d.main.end(), "extend_event, event: %s, by_min: %d", d.main.event, by)
	}},
	{name: "shortening", pct: 10, unless: "extension", add: func(d *draft, r dice) {
		d.main.length -= 30
		d.do(r.moment(d.main.start, d.main.end()-15), "extend_event, event: %s, by_min: -30", d.main.event)
	}},
	{name: "retarget", pct: 15, add: func(d *draft, r dice) {
		at := d.main.start + minute(pick(r, "first", 5, 10, 20))
		for i := 0; i < 6 && at+10 < d.main.end(); i++ {
			d.book(at, d.main.end(), "retarget_event, event: %s, ask_kw_per_home: %g", d.main.event, pick(r, fmt.Sprint("ask ", i), 0.3, 0.5, 0.8, 1.2, 2.5))
			at += minute(pick(r, fmt.Sprint("pause ", i), 5, 15, 30))
		}
	}},
}
