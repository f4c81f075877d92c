package api

import (
	"fmt"
	"slices"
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
	// more, unless it is nil, gives further headers, which depend on the rows and are the same for all.
	more func(Row) []string
}

var settlementSheet = sheet[schema.Settlement]{
	header: []string{
		"event", "home_id", "transformer_id", "baseline_kwh", "actual_kwh", "reduction_kwh", "rebound_kwh", "overrode", "unconfirmed", "final", "feeder",
		"other_events_kwh", "unearned_kwh", "pooled_kwh", "held_for", "held_kwh", "ruling", "rests_on", "holdout_kwh",
	},
	cells: func(s schema.Settlement) []string {
		return []string{
			fmt.Sprint(s.Event), fleetcsv.Text(s.Home), fleetcsv.Text(s.Transformer),
			number(s.BaselineKWh), number(s.ActualKWh), number(s.ReductionKWh), number(s.ReboundKWh),
			strconv.FormatBool(s.Overrode), strconv.FormatBool(s.Unconfirmed), strconv.FormatBool(s.Final), fleetcsv.Text(s.Feeder),
			number(s.OtherEventsKWh), number(s.UnearnedKWh), number(s.PooledKWh), string(s.HeldFor), number(s.HeldKWh), string(s.Ruling), string(s.RestsOn), number(s.HoldoutKWh),
		}
	},
}

var evidenceSheet = sheet[schema.Evidence]{
	header: slices.Concat([]string{
		"event", "start", "end", "final", "home_id", "transformer_id", "feeder", "group", "rests_on", "cut_kwh", "baseline_kwh", "other_events_kwh", "meter_minutes",
	}, drawHeader, apartHeader, []string{"model_error_kwh"}),
	more: func(e schema.Evidence) (headers []string) {
		for _, source := range []string{"devices_kwh ", "meter_kwh "} {
			for i := range e.DevicesKWh {
				headers = append(headers, source+stamp(e.From.Add(time.Duration(i)*15*time.Minute)))
			}
		}
		return headers
	},
	cells: func(e schema.Evidence) []string {
		cells := []string{
			fmt.Sprint(e.Event), stamp(e.Start), stamp(e.End), strconv.FormatBool(e.Final), fleetcsv.Text(e.Home), fleetcsv.Text(e.Transformer), fleetcsv.Text(e.Feeder),
			string(e.Group), string(e.RestsOn), number(e.CutKWh), number(e.BaselineKWh), number(e.OtherEventsKWh), fmt.Sprint(e.MeterMinutes),
		}
		cells = append(cells, drawCells(e.Draw)...)
		cells = append(append(cells, apartCells(e.Apart)...), number(e.ModelErrorKWh))
		for _, kWh := range slices.Concat(e.DevicesKWh, e.MeterKWh) {
			if cells = append(cells, ""); kWh != nil {
				cells[len(cells)-1] = number(*kWh)
			}
		}
		return cells
	},
}

var apartHeader = []string{"appliances_kwh", "appliances_baseline_kwh", "held_kwh", "ruled_kwh"}

func apartCells(a *schema.Apart) []string {
	if a == nil {
		return make([]string, len(apartHeader))
	}
	return []string{number(a.AppliancesKWh), number(a.AppliancesBaselineKWh), number(a.HeldKWh), number(a.RuledKWh)}
}

var drawHeader = []string{"seed", "stratum", "unit", "weight", "mean_kw", "cycle_kw", "power_kw", "cold_c", "later_kw", "metered", "meter_before_kw"}

func drawCells(d *schema.Draw) []string {
	if d == nil {
		return make([]string, len(drawHeader))
	}
	metered := "0" // it is a covariate
	if d.Metered {
		metered = "1"
	}
	return []string{
		d.Seed, d.Stratum, fleetcsv.Text(d.Unit), strconv.FormatFloat(d.Weight, 'f', -1, 64),
		number(d.MeanKW), number(d.CycleKW), number(d.PowerKW), number(d.ColdC), number(d.LaterKW), metered, number(d.MeterBeforeKW),
	}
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
