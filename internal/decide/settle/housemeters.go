package settle

import (
	"cmp"
	"iter"
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// MeterPatience is how long after its recovery an event waits for house meters that it needs, if they are being sent.
	MeterPatience protocol.Minute = 36 * 60
	// beside is how long before and after a cut a home's meter is read for the rest of its load.
	beside protocol.Minute = 4 * 60
)

// houseMeter is an enrolled home's readings around one event.
type houseMeter struct {
	home     string    `wire:"1"`
	channels []channel `wire:"2"`
	// longest is the length of its longest reading, and at least a Quarter.
	longest protocol.Minute `wire:"3"`
	// Those readings begin offset minutes after a multiple of their length, as by the local hour in a zone that is on the half hour.
	// uneven says that not all do, or that they do not begin on a quarter hour.
	offset protocol.Minute `wire:"8700,since8"`
	uneven bool            `wire:"8701,since8"`
}

// began returns when the longest reading that has minute m began.
func (h *houseMeter) began(m protocol.Minute) protocol.Minute { return m - (m-h.offset)%h.longest }

// noteReading takes the length and the start of one.
func (h *houseMeter) noteReading(length, from protocol.Minute) {
	if length > Quarter {
		h.uneven = h.uneven || from%Quarter != 0 || h.longest > Quarter && (from-h.offset)%min(length, h.longest) != 0
		if length >= h.longest {
			h.offset = from % length
		}
	}
	h.longest = max(h.longest, length, Quarter)
}

// covers reports whether every quarter hour of a span has been read.
func (h *houseMeter) covers(from, until protocol.Minute) bool {
	for m := quarterOf(from + Quarter - 1); m < until; m += Quarter {
		if _, read := h.at(m); !read {
			return false
		}
	}
	return true
}

// drawing returns how many meters of what the home draws have sent readings.
func (h *houseMeter) drawing() (n int) {
	for _, c := range h.channels {
		if !c.exported {
			n++
		}
	}
	return n
}

// channel is what one meter counted in one direction: watt-hours by the quarter hour, or Unread.
type channel struct {
	mark     uint32          `wire:"1"`
	exported bool            `wire:"2"`
	net      bool            `wire:"3"`
	from     protocol.Minute `wire:"4"`
	read     []int16         `wire:"5"`
}

func (c *channel) at(m protocol.Minute) int16 {
	if i := int((m - c.from) / Quarter); m >= c.from && i < len(c.read) {
		return c.read[i]
	}
	return Unread
}

func (c *channel) set(m protocol.Minute, wh int16) {
	if len(c.read) == 0 {
		c.from = m
	}
	for ; m < c.from; c.from -= Quarter {
		c.read = slices.Insert(c.read, 0, Unread)
	}
	i := int((m - c.from) / Quarter)
	for i >= len(c.read) {
		c.read = append(c.read, Unread)
	}
	c.read[i] = wh
}

// at returns what the home drew in a quarter hour, less what it gave back. All that count what it draws must have been read.
func (h *houseMeter) at(m protocol.Minute) (wh float32, read bool) {
	for _, c := range h.channels {
		netted := c.exported && slices.ContainsFunc(h.channels, func(other channel) bool {
			return other.net && intake.MayBeOne(other.mark, c.mark, intake.Mark(h.home))
		})
		switch counted := c.at(m); {
		case counted == Unread && !c.exported:
			return 0, false
		case counted != Unread && !netted:
			wh, read = wh+float32(counted), read || !c.exported
		}
	}
	return wh, read
}

// channelOf returns the channel of some readings. One file may name their meter and the next only its home.
func (h *houseMeter) channelOf(r *grid.HouseReadings) *channel {
	mark, whole := intake.Mark(r.Meter), intake.Mark(h.home)
	for i := range h.channels {
		if c := &h.channels[i]; c.mark != whole && mark != whole {
			c.mark = intake.Respelt(c.mark, r.Meter)
		}
	}
	i := slices.IndexFunc(h.channels, func(c channel) bool { return c.exported == r.Exported && intake.MayBeOne(c.mark, mark, whole) })
	if i < 0 {
		i, h.channels = len(h.channels), append(h.channels, channel{mark: mark, exported: r.Exported})
	} else if mark != whole {
		h.channels[i].mark = mark
	}
	h.channels[i].net = r.Net
	return &h.channels[i]
}

func (a *account) findMeter(home string) (int, bool) {
	return slices.BinarySearchFunc(a.meters, home, func(h *houseMeter, home string) int { return cmp.Compare(h.home, home) })
}

func (a *account) meterOf(home string) *houseMeter {
	if i, found := a.findMeter(home); found {
		return a.meters[i]
	}
	return nil
}

// TakeHouseMeter keeps the believed readings of a meter on a feeder, which are in order, for the events that measure its home.
// A quarter hour counts if they cover it whole.
func (b *Book) TakeHouseMeter(feeder string, meter *grid.HouseReadings, readings iter.Seq[intake.Interval]) {
	s := b.sheet(feeder)
	if s == nil {
		return
	}
	stays := s.staysOf(meter.Home)
	for _, a := range s.accounts {
		if !a.final && a.Start < a.End && slices.ContainsFunc(stays, a.includes) {
			a.takeReadings(meter, readings)
		}
	}
}

func (a *account) takeReadings(meter *grid.HouseReadings, readings iter.Seq[intake.Interval]) {
	var c *channel
	var quarter, minutes protocol.Minute
	var wh float32
	for r := range readings {
		for m := max(r.From, quarterOf(a.Start-Lead)); m < min(r.Until, quarterOf(a.until())); {
			if quarterOf(m) != quarter {
				quarter, minutes, wh = quarterOf(m), 0, 0
			}
			part := min(r.Until, quarter+Quarter) - m
			m, minutes, wh = m+part, minutes+part, wh+float32(r.Load)*float32(part)/60
			if minutes < Quarter {
				continue
			}
			if c == nil {
				i, found := a.findMeter(meter.Home)
				if !found {
					a.meters = slices.Insert(a.meters, i, &houseMeter{home: meter.Home})
				}
				c = a.meters[i].channelOf(meter)
				a.meters[i].noteReading(meter.Interval, r.From)
			}
			c.set(quarter, whole16(wh))
		}
	}
}

// awaitsMeters reports whether an account has figures that house meters would mend, and those are on their way.
// Readings come in any order, so a street has been read only once most of the meters that are wanted there have the hours around the cut.
func (s *sheet) awaitsMeters(a *account) bool {
	type street struct {
		whole, partial int
	}
	streets := map[string]street{}
	for _, e := range s.entries {
		r := e.findRow(a.ID)
		if r == nil || e.left != 0 || !a.WantsMeters && (!r.served || !r.lacksFigures()) || e.housesRead <= a.Start-2*protocol.Horizon {
			continue
		}
		if e.housesRead < a.End+beside {
			return true
		}
		t := streets[e.transformer]
		switch meter := a.meterOf(e.home); {
		case meter == nil:
			if e.housesRead > a.until() { // the street's readings have passed the event's, so those may have been skipped
				t.partial++
			}
		case meter.drawing() < e.houses.MetersOf(e.home, a.Start-2*protocol.Horizon):
			return true // what has come would pass for the whole home
		case meter.covers(max(a.Start-beside, min(e.from.Minute(), quarterOf(a.Start))), a.End+beside):
			t.whole++
		default:
			t.partial++
		}
		streets[e.transformer] = t
	}
	for _, t := range streets {
		if t.partial > t.whole {
			return true
		}
	}
	return false
}
