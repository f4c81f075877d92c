package forecast

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// extract copies some of a history's devices, without its meter. change gives each hour's draw, or grid.Missing.
func extract(h *grid.History, from, until int, change func(hour int, draw protocol.Watts) protocol.Watts) *grid.History {
	part := &grid.History{Transformer: h.Transformer, Start: h.Start, Interval: h.Interval}
	for _, d := range h.Devices[from:until] {
		d.Power = slices.Clone(d.Power)
		for hour, draw := range d.Power {
			d.Power[hour] = change(hour, draw)
		}
		part.Devices = append(part.Devices, d)
	}
	return part
}

func TestAHistoryTeachesTheSameInWhateverPartsItComes(t *testing.T) {
	same := func(_ int, draw protocol.Watts) protocol.Watts { return draw }
	quarter := func(_ int, draw protocol.Watts) protocol.Watts { return draw / 4 }
	only := func(wanted func(hour int) bool, percent protocol.Watts) func(int, protocol.Watts) protocol.Watts {
		return func(hour int, draw protocol.Watts) protocol.Watts {
			if wanted(hour) {
				return draw * percent / 100
			}
			return grid.Missing
		}
	}
	type parts = []*grid.History
	meter := func(h *grid.History) *grid.History {
		return &grid.History{Transformer: h.Transformer, Start: h.Start, Interval: h.Interval, Load: h.Load}
	}
	for name, split := range map[string]func(h *grid.History) parts{
		"one device again":        func(h *grid.History) parts { return parts{h, extract(h, 0, 1, same)} },
		"two vendors":             func(h *grid.History) parts { return parts{meter(h), extract(h, 0, 10, same), extract(h, 10, 20, same)} },
		"two vendors, meter last": func(h *grid.History) parts { return parts{extract(h, 0, 5, same), extract(h, 5, 20, same), meter(h)} },
		"vendors that overlap":    func(h *grid.History) parts { return parts{meter(h), extract(h, 0, 12, same), extract(h, 8, 20, same)} },
		"one vendor corrected": func(h *grid.History) parts {
			return parts{meter(h), extract(h, 0, 10, quarter), extract(h, 10, 20, same), extract(h, 0, 10, same)}
		},
		"the first hour last": func(h *grid.History) parts {
			return parts{meter(h), extract(h, 0, 20, only(func(hour int) bool { return hour > 0 }, 100)), extract(h, 0, 20, only(func(hour int) bool { return hour == 0 }, 100))}
		},
		"four hours corrected, days apart": func(h *grid.History) parts {
			return parts{h, extract(h, 0, 20, only(func(hour int) bool { return hour%100 < 2 }, 90))}
		},
	} {
		whole, s := newStreet(20), newStreet(20)
		whole.learn(whole.history())
		for _, part := range split(s.history()) {
			s.learn(part)
			s.handOver(t)
		}
		for _, block := range []int{10, 40, 70} {
			near(t, name+": other load", float64(s.view().Other[block]), float64(whole.view().Other[block]), 400)
		}
		for slot := range s.homes {
			got, want := s.devices[slot].upkeep, whole.devices[slot].upkeep
			near(t, name+": the hours that a house was learned from", float64(got.hours), float64(want.hours), 5)
		}
		got, _ := s.errors()
		want, _ := whole.errors()
		near(t, name+": the error in normal draws", got, want, 0.02)
	}
}

func TestAnOvertakenHistoryLeavesTheVerdictToTheLaterOne(t *testing.T) {
	s := newStreet(20)
	right := s.history()
	wrong := grid.History{Transformer: "T", Start: right.Start, Interval: right.Interval}
	for _, load := range right.Load {
		wrong.Load = append(wrong.Load, -load)
	}
	for _, c := range []struct {
		later, earlier grid.History
		reason         string
	}{{*right, wrong, ""}, {wrong, *right, "reversed"}} {
		s.learn(&c.later)
		c.earlier.Overtaken = true
		s.learn(&c.earlier)
		if got := s.doubt(schema.SourceHistory).Reason; got != c.reason {
			t.Errorf("the history is doubted as %q, want %q", got, c.reason)
		}
	}
}
