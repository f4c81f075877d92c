package audit

import (
	"fmt"
	"math"
	"slices"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	maxReportLag = 5 * time.Minute
	// energyTolerance allows for energy that is placed a report or two early or late.
	energyTolerance = 0.03
	// cyclingKW is the standard deviation that thermostat cycles give one home's mean draw.
	cyclingKW = 1.2
)

// checkViews judges what the cluster showed of itself during the run.
func (v *Verdict) checkViews(h *History) {
	for _, view := range h.Ledgers {
		for _, m := range view.Minutes {
			if !v.expect(m.GrantedKW <= m.HeadroomKW+roundingKW, Headroom, "%s: its ledger of %s shows %+v", view.Transformer.ID, view.AsOf, m) {
				break
			}
		}
	}
	owners := map[[2]uint64]string{}
	for _, shard := range h.Owners {
		key := [2]uint64{uint64(shard.ID), shard.Epoch}
		v.expect(owners[key] == "" || owners[key] == shard.Owner, Fencing,
			"shard %d had the owners %s and %s in epoch %d", shard.ID, owners[key], shard.Owner, shard.Epoch)
		owners[key] = shard.Owner
	}
	final := map[string][]schema.Entry{}
	for _, t := range h.Transformers {
		final[t.ID] = shardEntries(t.Record)
	}
	for _, excerpt := range h.Excerpts {
		earlier, later := shardEntries(excerpt.Record), final[excerpt.Transformer]
		v.expect(begins(earlier, later), Record, "%s: the %d entries that %s gave at %s do not begin its final record",
			excerpt.Transformer, len(earlier), excerpt.Server, excerpt.At)
	}
}

// checkStories requires a home's record to have every plan that its devices had answered before it was asked for, wherever the home was then.
func (v *Verdict) checkStories(h *History) {
	for _, story := range h.Stories {
		for _, device := range h.home(story.Home).Devices {
			for _, answer := range device.Answers {
				told := slices.ContainsFunc(story.Record, func(e schema.Entry) bool {
					return e.Kind == schema.EntryPlan && e.Device == device.ID && e.Plan.Version == answer.Version
				})
				v.expect(told || !answer.At.Before(story.Sent), Record, "%s answered plan %d at %s, which the story that %s gave at %s lacks",
					device.ID, answer.Version, answer.At, story.Server, story.Sent)
			}
		}
	}
}

// shardEntries leaves out operators' actions, which another group orders.
func shardEntries(record []schema.Entry) []schema.Entry {
	return slices.DeleteFunc(slices.Clone(record), func(e schema.Entry) bool { return e.Kind == schema.EntryAction })
}

func (v *Verdict) checkReportLag(h *History) {
	var oldest time.Duration
	for _, poll := range h.Polls {
		lag := poll.Sent.Sub(poll.AsOf)
		if poll.Sent.After(h.Calm.Add(maxReportLag)) {
			v.expect(lag <= maxReportLag && poll.MissingShards == 0, Reports,
				"at %s the report of event %d was %s old, with %d shards missing", poll.Sent, poll.Event, lag, poll.MissingShards)
		} else if poll.MissingShards == 0 {
			// A failover is no faster on a fast clock, so under faults the lag is taken in real time.
			v.expect(lag.Seconds()/h.Speed <= maxReportLag.Seconds(), Reports, "at %s the report of event %d was %s old", poll.Sent, poll.Event, lag)
			oldest = max(oldest, lag)
		}
	}
	v.figure("oldest report under faults: %s on the cluster's clock", oldest.Round(time.Second))
}

// checkDelivery compares the steady event's promise and its report with what the homes really drew.
func (v *Verdict) checkDelivery(h *History, event schema.Event) {
	homes := h.homesIn(event)
	until := min(minuteOf(event.End), minuteOf(h.Ended))
	drawn, twin := energyKWh(homes, minuteOf(event.Call.Start), until)
	deliveredKW := (twin - drawn) * 60 / float64(until-minuteOf(event.Call.Start))
	v.expect(event.AdmittedKW > 0 && deliveredKW >= event.AdmittedKW-2*cyclingKW*math.Sqrt(float64(len(homes))), Admission,
		"event %d promised %.0f kW and delivered %.0f kW", event.ID, event.AdmittedKW, deliveredKW)
	v.figure("steady event on %d homes: asked %.0f kW, admitted %.0f, delivered %.0f, reported %.0f",
		len(homes), event.AskedKW, event.AdmittedKW, deliveredKW, h.Report.MeanKW)

	reported := 0.0
	for _, point := range h.Report.Points {
		if minuteOf(point.At) < minuteOf(h.Calm) {
			reported += point.ActualKW * float64(point.Minutes) / 60
		}
	}
	drawn, twin = energyKWh(homes, minuteOf(event.Call.Start), minuteOf(h.Calm))
	v.expect(math.Abs(reported-drawn) <= energyTolerance*twin, Reports,
		"event %d reports that its homes drew %.1f kWh, and they drew %.1f", event.ID, reported, drawn)
	v.checkCutDraw(h, event, homes)
	v.figure("its homes drew %.1f kWh until the faults ended, and it reports %.1f", drawn, reported)
}

// checkCutDraw requires the energy to be reported on the right side of the cut's end, within the report's own error band.
func (v *Verdict) checkCutDraw(h *History, event schema.Event, homes []*Home) {
	until := min(minuteOf(event.End), minuteOf(h.Calm))
	var reported, band float64
	for _, point := range h.Report.Points {
		if minuteOf(point.At) < until {
			reported += point.ActualKW * float64(point.Minutes) / 60
			band += point.ErrorKW * float64(point.Minutes) / 60
		}
	}
	drawn, _ := energyKWh(homes, minuteOf(event.Call.Start), until)
	v.expect(math.Abs(reported-drawn) <= band, Reports,
		"event %d reports a draw of %.1f ± %.1f kWh in its cut, which was really %.1f", event.ID, reported, band, drawn)
}

func energyKWh(homes []*Home, from, until protocol.Minute) (drawn, twin float64) {
	for _, home := range homes {
		for m := from; m < until; m++ {
			drawn += home.DrawnWh[m] / 1000
			twin += home.TwinWh[m] / 1000
		}
	}
	return drawn, twin
}

// checkLast requires that an event called after the faults arms every device that it plans for before it starts.
func (v *Verdict) checkLast(h *History, event schema.Event) {
	armed := 0
	for _, home := range h.homesIn(event) {
		for _, device := range home.Devices {
			if len(device.Sent) == 0 || device.Sent[0].AdoptBy > minuteOf(event.Call.Start) {
				continue
			}
			inTime := slices.ContainsFunc(device.Answers, func(a Answer) bool { return !a.Declined && a.At.Before(event.Call.Start) })
			if v.expect(inTime, Progress, "%s was not armed by the start of event %d", device.ID, event.ID) {
				armed++
			}
		}
	}
	v.expect(event.AdmittedKW > 0 && armed > 0, Progress, "after the faults, event %d was %q and armed %d devices", event.ID, event.Decision, armed)
	v.figure("last event: asked %.0f kW, admitted %.0f, %d devices armed by its start", event.AskedKW, event.AdmittedKW, armed)
}

func (v *Verdict) figure(format string, args ...any) {
	v.Figures = append(v.Figures, fmt.Sprintf(format, args...))
}
