package audit

import (
	"math"
	"slices"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Sampled is an event that is large and light enough to have a holdout.
type Sampled struct {
	Event    protocol.EventID
	Glimpses []Glimpse
	// The final account of it.
	Evidence []schema.Evidence
	Report   schema.Reduction
}

// Glimpse is what a viewer was given of it.
type Glimpse struct {
	Heard    time.Time
	Evidence bool // it was exported
	Named    int  // rows, plans and answers that named a home or a device
	Marked   int  // homes whose pages said that they were left out
}

const (
	// A holdout has at least fewestLeftOut homes, and about mostLeftOut of them all at most.
	fewestLeftOut, mostLeftOut = 103, 0.105
	// bandsOff is how many of its own bands a total may be from the truth. Each is two standard deviations.
	bandsOff = 2
)

// LeftOut returns the homes of a holdout, in order.
func LeftOut(evidence []schema.Evidence) (homes []string) {
	for _, row := range evidence {
		if row.Group == schema.GroupHoldout {
			homes = append(homes, row.Home)
		}
	}
	slices.Sort(homes)
	return homes
}

func (v *Verdict) checkHoldout(h *History, event schema.Event, records map[string][]schema.Entry) {
	f, homes := h.Sampled, h.homesIn(event)
	leftOut := LeftOut(f.Evidence)
	v.expect(len(leftOut) >= fewestLeftOut && float64(len(leftOut)) <= mostLeftOut*float64(len(homes)), Holdout,
		"event %d left out %d of %d homes", event.ID, len(leftOut), len(homes))
	for _, glimpse := range f.Glimpses {
		if glimpse.Heard.Before(event.End) {
			v.expect(!glimpse.Evidence && glimpse.Marked == 0 && glimpse.Named == 0, Holdout, "in the cut of event %d, a viewer was given %+v", event.ID, glimpse)
		}
	}
	rows := map[string][]schema.Evidence{}
	for _, row := range f.Evidence {
		rows[row.Home] = append(rows[row.Home], row)
	}
	v.expect(len(rows) == len(homes), Holdout, "the evidence of event %d has %d homes, for %d in scope", event.ID, len(rows), len(homes))
	var statedKWh float64
	for _, home := range homes {
		if !v.expect(len(rows[home.ID]) == 1, Holdout, "%s has %d rows in the evidence of event %d", home.ID, len(rows[home.ID]), event.ID) {
			continue
		}
		row, booked := rows[home.ID][0], home.bookedFor(event.ID, records)
		statedKWh += row.CutKWh
		switch row.Group {
		case schema.GroupHoldout:
			v.expect(!booked && !home.Medical, Holdout, "%s is in the holdout of event %d, though it is medical or was booked for it", home.ID, event.ID)
		case schema.GroupHeld:
			v.expect(booked, Holdout, "%s counts as held in event %d, and had no plan for it", home.ID, event.ID)
		default:
			v.expect(!home.cutFor(event), Holdout, "%s counts as free in event %d, and was cut for it", home.ID, event.ID)
		}
	}
	drawnKWh, twinKWh := energyKWh(homes, minuteOf(event.Call.Start), minuteOf(event.End))
	v.expect(math.Abs(statedKWh-drawnKWh) <= energyTolerance*twinKWh, Holdout, "the evidence of event %d has a draw of %.1f kWh, which was really %.1f", event.ID, statedKWh, drawnKWh)
	v.figure("sampled event: %d homes left out; gave %.0f kWh, and its %s report says %.0f", len(leftOut), twinKWh-drawnKWh, f.Report.Method, f.Report.CutKWh)
	// Rows that are held, as after a forced gate, put a holdout out of use.
	held := slices.ContainsFunc(h.Rows, func(row schema.Settlement) bool { return row.Event == event.ID && row.HeldFor != "" })
	if by := f.Report.Holdout; v.expect(by != nil || held, Holdout, "the report of event %d does not use its holdout", event.ID) && by != nil {
		v.expect(math.Abs(by.AloneKWh-(twinKWh-drawnKWh)) <= bandsOff*by.AloneErrorKWh, Holdout,
			"the holdout of event %d shows %.0f ± %.0f kWh, and homes gave %.0f", event.ID, by.AloneKWh, by.AloneErrorKWh, twinKWh-drawnKWh)
		v.figure("its holdout alone says %.0f ± %.0f", by.AloneKWh, by.AloneErrorKWh)
	}
}
