package cloud

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/protocol"
)

// week is a schedule with a climate for each half hour.
var week = slices.Repeat([][]string{slices.Concat(slices.Repeat([]string{"sleep"}, 12), slices.Repeat([]string{"home"}, 36))}, 7)

func utc(at protocol.Instant) string { return at.Time().Format(time.DateTime) }

func (c *Ecobee) local(t *thermostat, at protocol.Instant) string {
	return at.Add(protocol.Millis(t.HoursAhead) * protocol.Hour).Time().In(c.zone).Format(time.DateTime)
}

// report answers with a runtime report. Its rows are blank where a thermostat has yet to pass them on.
func (c *Ecobee) report(ids []string, r *request) (int, object) {
	first, firstErr := time.Parse(time.DateOnly, r.StartDate)
	last, lastErr := time.Parse(time.DateOnly, r.EndDate)
	if firstErr != nil || lastErr != nil || r.Columns != "zoneCalendarEvent,zoneHeatTemp" {
		return status(7, "Validation error.")
	}
	from, through := protocol.InstantOf(first).Add(protocol.Millis(r.StartInterval)*readingEvery), protocol.InstantOf(last).Add(protocol.Millis(r.EndInterval)*readingEvery)
	list := make([]object, len(ids))
	for i, id := range ids {
		t, rows := c.thermostats[id], []string{}
		for at := from; at <= through; at = at.Add(readingEvery) {
			values := ","
			if k := slices.IndexFunc(t.history, func(r reading) bool { return r.at == at }); k >= 0 && at <= t.passed[len(t.passed)-1].at {
				values = fmt.Sprintf("%s,%.1f", t.history[k].event, float64(t.history[k].desired)/10)
			}
			rows = append(rows, strings.Replace(c.local(t, at), " ", ",", 1)+","+values+",")
		}
		list[i] = object{"thermostatIdentifier": id, "rowCount": len(rows), "rowList": rows}
	}
	code, answer := status(0, "")
	answer["columns"], answer["reportList"] = r.Columns, list
	return code, answer
}

// describe returns a Thermostat object.
func (c *Ecobee) describe(id string, t *thermostat) object {
	local := func(at protocol.Instant) string { return c.local(t, at) }
	describeEvent := func(kind string, e event) object {
		fromDate, fromTime, _ := strings.Cut(local(e.from), " ")
		untilDate, untilTime, _ := strings.Cut(local(e.until), " ")
		return object{
			"type": kind, "name": e.name, "running": e.runs(t.now), "startDate": fromDate, "startTime": fromTime, "endDate": untilDate, "endTime": untilTime,
			"isOptional": true, "isTemperatureRelative": e.offset != 0, "isTemperatureAbsolute": e.offset == 0, "heatRelativeTemp": e.offset, "linkRef": e.ref,
		}
	}
	events := []object{}
	if t.ResidentHolds {
		events = append(events, describeEvent("hold", event{name: "auto", from: t.now.Add(-protocol.Hour), until: t.now.Add(10_000 * protocol.Hour)}))
	}
	for _, running := range [...]bool{true, false} {
		for _, e := range t.events {
			if e.runs(t.now) == running {
				events = append(events, describeEvent("demandResponse", e))
			}
		}
	}
	mode, sleepsAt := "heat", t.setpoint
	if t.Off {
		mode = "off"
	}
	if t.SleepsAt != 0 {
		sleepsAt = tenthsF(t.SleepsAt)
	}
	said := object{
		"identifier": id, "name": "Hall: ground floor", "thermostatTime": local(c.now), "utcTime": utc(c.now), "events": events,
		"settings":        object{"hvacMode": mode, "hasHeatPump": t.HeatPump},
		"runtime":         object{"connected": t.connectedAt != 0, "connectDateTime": utc(cmp.Or(t.connectedAt, c.now)), "desiredHeat": t.desired},
		"extendedRuntime": t.describeReadings(),
		"program": object{"schedule": week, "currentClimateRef": "home", "climates": []object{
			{"climateRef": "home", "heatTemp": t.setpoint}, {"climateRef": "sleep", "heatTemp": sleepsAt}, {"climateRef": "away", "heatTemp": 450},
		}},
	}
	if t.Garbles {
		said["events"] = "unavailable"
	}
	return said
}

func (t *thermostat) describeReadings() object {
	var last protocol.Instant
	var indoor, desired, pump, auxiliary []int
	for _, r := range t.passed {
		main, strips := int(r.main.Seconds()), int(r.strips.Seconds())
		if last = r.at; !t.HeatPump {
			main, strips = 0, main
		}
		indoor, desired, pump, auxiliary = append(indoor, r.indoor), append(desired, r.desired), append(pump, main), append(auxiliary, strips)
	}
	return object{"lastReadingTimestamp": utc(last), "actualTemperature": indoor, "desiredHeat": desired, "heatPump1": pump, "auxHeat1": auxiliary}
}
