package settle

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Every device in an event's scope has its draw kept by the clock's quarter hours, as billing meters count, from preheating to recovery.

const (
	// Quarter is the length of an interval.
	Quarter = forecast.BlockMinutes
	// Lead is how long before a cut its intervals may begin. No plan preheats earlier.
	Lead protocol.Minute = 9 * 60
)

// trace is what one device drew around one event, in watt-hours less those that it supplied.
type trace struct {
	event protocol.EventID `wire:"1"`
	from  protocol.Minute  `wire:"2"`
	drew  []int16          `wire:"3"`
	// began is its first minute, if that is later than its stay's, as when an earlier event opened the stay.
	// Below level 8 it is left at zero, since an older server may conclude the same figures.
	began protocol.Minute `wire:"4,since8"`
	// withheld has the watts by which a timed hold is taken to have cut each minute of the cut, from level 8.
	withheld []int16 `wire:"5,since8"`
	// told says that an override was known in the usual time, so that the simulation has allowed for it.
	told bool `wire:"6,since8"`
	// carry is what rounding has left over.
	carry float32 `wire:"-"`
}

// Window returns the quarter hours that a cut's intervals can have.
func Window(start, end protocol.Minute) (from, until protocol.Minute) {
	return quarterOf(start - Lead), quarterOf(end + Recovery)
}

func quarterOf(m protocol.Minute) protocol.Minute { return m - m%Quarter }

func (e *entry) findTrace(event protocol.EventID) *trace {
	for i := range e.traces {
		if e.traces[i].event == event {
			return &e.traces[i]
		}
	}
	return nil
}

// record adds some watt-minutes of minute m to an event's trace.
func (e *entry) record(event *Event, m protocol.Minute, wattMinutes float32) {
	if from, until := Window(event.Start, event.End); m < from || m >= until || event.End <= event.Start {
		return
	}
	t := e.findTrace(event.ID)
	if t == nil {
		e.traces = append(e.traces, trace{event: event.ID, from: quarterOf(m)})
		t = &e.traces[len(e.traces)-1]
		if event.Stores && m > max(e.from.Minute(), e.bookedUntil(event.ID)) {
			t.began = m
		}
	}
	if m < t.from {
		return
	}
	i := int((m - t.from) / Quarter)
	if i >= len(t.drew) {
		t.drew = append(t.drew, make([]int16, i+1-len(t.drew))...)
	}
	exact := float32(t.drew[i]) + wattMinutes/60 + t.carry
	t.drew[i] = whole16(exact)
	t.carry = min(max(exact-float32(t.drew[i]), -1), 1)
}

func whole16(exact float32) int16 {
	return int16(min(max(math.Round(float64(exact)), -math.MaxInt16), math.MaxInt16))
}

// at returns the watt-hours of the quarter hour that begins in minute m.
func (t *trace) at(m protocol.Minute) (float32, bool) {
	if t == nil || m < t.from || m >= t.until() {
		return 0, false
	}
	return float32(t.drew[(m-t.from)/Quarter]), true
}

func (t *trace) until() protocol.Minute { return t.from + Quarter*protocol.Minute(len(t.drew)) }

// HomeIntervals is what one home drew around an event, while it was in this shard.
type HomeIntervals struct {
	Home, Transformer, Feeder string
	// Moved means that other shards may have a part of it too, and Final that this one will not change.
	Moved, Final bool `json:",omitempty"`
	stayMark
	// Served means that some device of it held a plan for the event.
	Served  bool           `json:",omitempty"`
	RestsOn schema.RestsOn `json:",omitempty"`
	// CutWh is what its devices drew in the cut, which need not begin or end on a quarter hour.
	CutWh float64
	// BaselineWh and OtherEventsWh are as the model's report has them.
	BaselineWh, OtherEventsWh float64
	// Apart is nil from an owner of format 7.
	Apart *schema.Apart `json:",omitempty"`
	// LeftOut says that it was drawn for the holdout. Draw is nil unless that speaks for it.
	LeftOut bool         `json:",omitempty"`
	Draw    *schema.Draw `json:",omitempty"`
	// Devices and Meter have the watt-hours of each quarter hour from From, or Unread where they are not known for all of it.
	From    protocol.Minute
	Devices []int32
	Meter   []int32 `json:",omitempty"`
	// MeterMinutes is the longest interval that the house meter gave. Such a reading is spread evenly.
	MeterMinutes protocol.Minute `json:",omitempty"`
}

// stayMark places one of a home's stays. Since and After are as in a Part, and Rowless means that it has no Part.
type stayMark struct {
	Since          protocol.Instant `json:",omitempty"`
	After, Rowless bool             `json:",omitempty"`
}

// outranks reports whether a home is listed under this stay rather than another, as its row is.
func (s stayMark) outranks(other stayMark) bool {
	switch {
	case s.Rowless != other.Rowless:
		return other.Rowless
	case s.After != other.After:
		return other.After
	case s.After:
		return s.Since < other.Since
	}
	return s.Since >= other.Since
}

// Unread marks a quarter hour with no reading.
const Unread = math.MinInt16

// Intervals returns every home in an event's scope, in order. Until the event is final they lack what silent devices have yet to report.
func (b *Book) Intervals(id protocol.EventID, held forecast.Held) []HomeIntervals {
	var all []HomeIntervals
	for _, s := range b.sheets {
		a := s.account(id)
		if a == nil || a.Void || a.End <= a.Start {
			continue
		}
		d, feederOf := b.draft(s, a, held, true), b.feeders(a)
		draws := s.draws(d, b.asOf(s))
		for _, e := range s.entries {
			t, r := cmp.Or(d.traces[e], e.findTrace(id)), d.row(e, id)
			if t == nil && r != nil && !r.late { // it has yet to be heard
				t = &trace{from: quarterOf(a.Start)}
			}
			if t == nil || !a.includes(e) {
				continue
			}
			home := HomeIntervals{Home: e.home, Transformer: e.transformer, Feeder: feederOf(e.transformer), Draw: draws[e.home], From: t.from, Devices: make([]int32, len(t.drew))}
			home.Moved, home.Final = e.since != 0 || e.left != 0, a.final && !a.uncommitted
			home.stayMark, home.Apart = stayMark{e.since, a.cameAfter(e), r == nil}, new(schema.Apart)
			known := t.began.Start()
			if e.since == 0 { // or else an earlier stay has the time before
				known = max(known, e.from)
			}
			for i, wh := range t.drew {
				m := t.from + Quarter*protocol.Minute(i)
				home.Devices[i] = int32(wh)
				if m.Start() < known.Add(-forecast.SilentAfter) || !a.final && e.left == 0 && m+Quarter > e.at.Minute() {
					home.Devices[i] = Unread
				}
			}
			for m := t.until(); !a.final && e.left == 0 && m < quarterOf(min(s.through, a.until())); m += Quarter {
				home.Devices = append(home.Devices, Unread)
			}
			if r != nil {
				home.Served, home.RestsOn, home.CutWh = r.served && !r.late, r.restsOn(a), float64(r.actual)/60
				home.LeftOut, home.BaselineWh, home.OtherEventsWh = r.leftOut, float64(r.baseline)/60, float64(r.elsewhere)/60
				if r.idle() {
					home.BaselineWh, home.OtherEventsWh = home.CutWh, 0
				}
				if home.Apart.HeldKWh = (float64(r.held) + r.heldForFuel(a)) / perKWh; waits(e.kind) {
					home.Apart.AppliancesKWh, home.Apart.AppliancesBaselineKWh = home.CutWh/1000, home.BaselineWh/1000
				}
			}
			if meter := a.meterOf(e.home); meter != nil {
				home.MeterMinutes = meter.longest
				for m := t.from; m < a.until(); m += Quarter {
					wh, read := meter.at(m)
					if !read {
						wh = Unread
					}
					home.Meter = append(home.Meter, int32(wh))
				}
			}
			all = append(all, home)
		}
	}
	return JoinIntervals(all)
}

// draws describes the homes that a section's holdout speaks for.
func (s *sheet) draws(d *draft, asOf protocol.Instant) map[string]*schema.Draw {
	if d.account.sample == nil {
		return nil
	}
	draws, seed := map[string]*schema.Draw{}, strconv.FormatUint(d.account.sample.seed, 10)
	for _, h := range s.sampledHomes(d, asOf) {
		draws[h.Home] = &schema.Draw{
			Seed: seed, Stratum: h.Stratum, Unit: h.Unit, Weight: h.Weight,
			MeanKW: h.Mean, CycleKW: h.Cycle, PowerKW: h.Power, ColdC: h.Cold, LaterKW: h.Later, Metered: h.Metered, MeterBeforeKW: h.MeterBefore,
		}
	}
	return draws
}

// JoinIntervals adds up the parts that are of one home, as when it has several devices or has moved. It reorders them.
func JoinIntervals(parts []HomeIntervals) (homes []HomeIntervals) {
	slices.SortStableFunc(parts, func(a, b HomeIntervals) int { return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.From, b.From)) })
	for _, p := range parts {
		if len(homes) == 0 || homes[len(homes)-1].Home != p.Home {
			homes = append(homes, HomeIntervals{Home: p.Home, Transformer: p.Transformer, Feeder: p.Feeder, stayMark: p.stayMark, Apart: new(schema.Apart), From: p.From, Final: true})
		}
		homes[len(homes)-1].add(&p)
	}
	return homes
}

func (h *HomeIntervals) add(later *HomeIntervals) {
	if later.outranks(h.stayMark) {
		h.Transformer, h.Feeder, h.stayMark = later.Transformer, later.Feeder, later.stayMark
	}
	if sum, more := h.Apart, later.Apart; sum == nil || more == nil {
		h.Apart = nil
	} else {
		sum.AppliancesKWh, sum.AppliancesBaselineKWh = sum.AppliancesKWh+more.AppliancesKWh, sum.AppliancesBaselineKWh+more.AppliancesBaselineKWh
		sum.HeldKWh += more.HeldKWh
	}
	h.Served, h.RestsOn, h.CutWh = h.Served || later.Served, h.RestsOn.With(later.RestsOn), h.CutWh+later.CutWh
	h.BaselineWh, h.OtherEventsWh = h.BaselineWh+later.BaselineWh, h.OtherEventsWh+later.OtherEventsWh
	h.LeftOut, h.Draw = h.LeftOut || later.LeftOut, cmp.Or(h.Draw, later.Draw)
	h.Moved, h.Final = h.Moved || later.Moved, h.Final && later.Final
	h.MeterMinutes = max(h.MeterMinutes, later.MeterMinutes)
	first := int((later.From - h.From) / Quarter)
	for i, wh := range later.Devices {
		for first+i >= len(h.Devices) {
			h.Devices = append(h.Devices, 0)
		}
		if sum := &h.Devices[first+i]; wh == Unread || *sum == Unread {
			*sum = Unread
		} else {
			*sum += wh
		}
	}
	for i, wh := range later.Meter {
		for first+i >= len(h.Meter) {
			h.Meter = append(h.Meter, Unread)
		}
		if wh != Unread {
			h.Meter[first+i] = wh
		}
	}
}
