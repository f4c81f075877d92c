package ecobee

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/protocol"
)

// History implements driver.Historian.
func (d *Driver) History(ctx context.Context, thermostats []int, from, until protocol.Minute) ([]account.Shown, error) {
	ids := d.ids(thermostats)
	wanted := object{"selection": selection("thermostats", strings.Join(ids, ",")), "columns": "zoneCalendarEvent,zoneHeatTemp"}
	for name, m := range map[string]protocol.Minute{"start": from, "end": until} { // these are in UTC, and the rows in the thermostat's time
		at := m.Start().Time().UTC()
		wanted[name+"Date"], wanted[name+"Interval"] = at.Format(time.DateOnly), (60*at.Hour()+at.Minute())/int(readingEvery/protocol.OneMinute)
	}
	var list struct {
		answer
		Reports []struct {
			ThermostatIdentifier string
			RowList              []string
		} `json:"reportList"`
	}
	if err := d.call(ctx, http.MethodGet, "runtimeReport", wanted, &list); err != nil {
		return nil, err
	}
	shown := make([]account.Shown, len(ids))
	for _, report := range list.Reports {
		i := slices.Index(ids, report.ThermostatIdentifier)
		if i < 0 {
			continue
		}
		for _, row := range report.RowList {
			if m, known := d.thermostats[thermostats[i]].moment(row); known {
				shown[i].History = append(shown[i].History, m)
			}
		}
	}
	return shown, nil
}

// moment reads a row of a runtime report. It reports false for one that is blank, or ruled by neither a bridge nor the resident.
func (t *thermostat) moment(row string) (m device.Moment, known bool) {
	fields := strings.Split(row, ",")
	if len(fields) < 4 {
		return m, false
	}
	at, atErr := t.minute(fields[0], fields[1])
	fahrenheit, heatErr := strconv.ParseFloat(fields[3], 64)
	if atErr != nil || heatErr != nil || !(10*fahrenheit >= coldest && 10*fahrenheit <= hottest) {
		return m, false
	}
	version, ours := versionOf(fields[2])
	m = device.Moment{At: at, Version: version, Setpoint: temperature(int(math.Round(10 * fahrenheit)))}
	return m, ours || slices.Contains([]string{"", "hold", "auto"}, fields[2])
}
