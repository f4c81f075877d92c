package api

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/internal/operate/story"
	"northmere.example/rebound/schema"
)

// sheet lays out rows for a spreadsheet. Every cell that users could have worded goes through fleetcsv.Text.
type sheet[Row any] struct {
	header []string
	cells  func(Row) []string
}

var settlementSheet = sheet[schema.Settlement]{
	header: []string{
		"event", "home_id", "transformer_id", "baseline_kwh", "actual_kwh", "reduction_kwh", "rebound_kwh", "overrode", "unconfirmed", "final", "feeder",
		"other_events_kwh", "unearned_kwh", "pooled_kwh", "held_for", "held_kwh", "ruling", "rests_on",
	},
	cells: func(s schema.Settlement) []string {
		return []string{
			fmt.Sprint(s.Event), fleetcsv.Text(s.Home), fleetcsv.Text(s.Transformer),
			number(s.BaselineKWh), number(s.ActualKWh), number(s.ReductionKWh), number(s.ReboundKWh),
			strconv.FormatBool(s.Overrode), strconv.FormatBool(s.Unconfirmed), strconv.FormatBool(s.Final), fleetcsv.Text(s.Feeder),
			number(s.OtherEventsKWh), number(s.UnearnedKWh), number(s.PooledKWh), string(s.HeldFor), number(s.HeldKWh), string(s.Ruling), string(s.RestsOn),
		}
	},
}

var recordSheet = sheet[schema.Entry]{
	header: []string{"committed_at", "happened_at", "kind", "events", "transformer_id", "home_id", "device_id", "operator", "plan_version", "description"},
	cells: func(e schema.Entry) []string {
		operator, version := "", e.Version
		switch {
		case e.Action != nil:
			operator = e.Action.Operator
		case e.Plan != nil:
			version = e.Plan.Version
		case e.Note != nil:
			version = e.Note.Plan
		}
		line := story.Teller{Zone: time.UTC}.Line(e)
		return []string{
			stamp(e.At), stamp(line.At), story.KindOf(e), strings.Trim(fmt.Sprint(e.Events), "[]"),
			fleetcsv.Text(e.Transformer), fleetcsv.Text(e.Home), fleetcsv.Text(e.Device), fleetcsv.Text(operator),
			fmt.Sprint(version), fleetcsv.Text(line.Text),
		}
	},
}

var heatingSheet = sheet[schema.Heating]{
	header: []string{"transformer_id", "from", "until", "peak_hot_spot_c", "loss_of_life_min", "nameplate_kw", "limit_kw", "proposed_limit_kw", "note"},
	cells: func(h schema.Heating) []string {
		var hotSpot, lossOfLife string
		if !h.From.IsZero() {
			hotSpot, lossOfLife = number(h.PeakHotSpotC), number(h.LossOfLifeMin)
		}
		return []string{
			fleetcsv.Text(h.Transformer), stamp(h.From), stamp(h.Until), hotSpot, lossOfLife,
			number(h.NameplateKW), number(h.LimitKW), number(h.ProposedLimitKW), h.Note,
		}
	},
}

var credentialSheet = sheet[schema.Credential]{
	header: []string{"device_id", "password"},
	cells: func(c schema.Credential) []string {
		return []string{fleetcsv.Text(c.Device), fleetcsv.Text(c.Password)}
	},
}

func number(value float64) string { return strconv.FormatFloat(value, 'f', 3, 64) }

func stamp(at time.Time) string {
	if at.IsZero() {
		return ""
	}
	return at.UTC().Format(time.RFC3339)
}
