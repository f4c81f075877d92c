package ecobee

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/internal/bridge/driver"
	"northmere.example/rebound/protocol"
)

const (
	eventType = "demandResponse"
	// ecobee's temperatures are in tenths of a degree Fahrenheit.
	tenthsPerC, freezing = 18, 320
	// A thermostat passes on readingsAtOnce together, which are readingEvery apart.
	readingEvery, readingsAtOnce = 5 * protocol.OneMinute, 3
	// noLeeway is the lowest setpoint of a thermostat on which a hold would do nothing.
	noLeeway protocol.CentiC = 1
)

func degrees(tenths int) protocol.CentiC {
	return protocol.CentiC(math.Round(100 * float64(tenths) / tenthsPerC))
}

func temperature(tenths int) protocol.CentiC { return degrees(tenths - freezing) }

// described is what is used of ecobee's Thermostat object.
type described struct {
	Identifier, ThermostatTime, UTCTime string

	Settings *struct {
		HVACMode    string
		HasHeatPump bool
	}
	Runtime *struct {
		Connected       bool
		ConnectDateTime string
		DesiredHeat     int
	}
	ExtendedRuntime *readings
	Program         *program
	// Events has those that run first, by their priority.
	Events *[]event
}

type readings struct {
	LastReadingTimestamp                                string
	ActualTemperature, DesiredHeat, HeatPump1, AuxHeat1 []int
}

type program struct {
	// Schedule names the climate of each half hour of each day. Decoding that would be most of a bridge's work.
	Schedule json.RawMessage
	Climates []struct {
		ClimateRef string
		HeatTemp   int
	}
}

type event struct {
	Type, Name, LinkRef                    string
	StartDate, StartTime, EndDate, EndTime string
	Running, IsTemperatureRelative         bool
	HeatRelativeTemp                       int
}

// thermostat is what is kept of one from its last look.
type thermostat struct {
	seenAt protocol.Instant
	// ahead is how far its clock is ahead of the account's zone.
	ahead  time.Duration
	totals driver.Totals
	// ran is the last hold that was seen to run, until it ended or was found gone. Own is the last setpoint of its resident's.
	ran protocol.Hold
	own protocol.CentiC
}

// local writes a minute by the thermostat's clock. It reports false if the clock shows that time twice, as when it goes back.
func (t *thermostat) local(m protocol.Minute, zone *time.Location) (date, clock string, plain bool) {
	at := m.Start().Time().Add(t.ahead).In(zone)
	text := at.Format(time.DateTime)
	date, clock, _ = strings.Cut(text, " ")
	return date, clock, at.Add(time.Hour).Format(time.DateTime) != text && at.Add(-time.Hour).Format(time.DateTime) != text
}

func (t *thermostat) minute(date, clock string, zone *time.Location) (protocol.Minute, error) {
	at, err := time.ParseInLocation(time.DateTime, date+" "+clock, zone)
	return protocol.InstantOf(at.Add(-t.ahead)).Minute(), err
}

// take reads what ecobee says of the thermostat. Nothing that is missing passes for a thermostat with no hold.
func (t *thermostat) take(said *described, zone *time.Location) (shown account.Shown, err error) {
	if said.Runtime != nil && !said.Runtime.Connected {
		return shown, nil
	}
	if said.Runtime == nil || said.Events == nil || said.Settings == nil || said.ExtendedRuntime == nil {
		return shown, errors.New("its runtime, extendedRuntime, events or settings are missing")
	}
	now, utcErr := time.Parse(time.DateTime, said.UTCTime)
	local, localErr := time.Parse(time.DateTime, said.ThermostatTime)
	connected, connectedErr := time.Parse(time.DateTime, said.Runtime.ConnectDateTime)
	if err := errors.Join(utcErr, localErr, connectedErr); err != nil {
		return shown, err
	}
	_, zoneAhead := now.In(zone).Zone()
	t.seenAt, t.ahead = protocol.InstantOf(now), local.Sub(now).Round(15*time.Minute)-time.Duration(zoneAhead)*time.Second
	view := &device.View{Online: protocol.Millis(now.Sub(connected).Milliseconds()), Lowest: said.Program.lowest()}
	running, err := t.takeEvents(*said.Events, zone, view)
	if err != nil {
		return shown, err
	}
	if !slices.Contains([]string{"heat", "auto", "auxHeatOnly"}, said.Settings.HVACMode) {
		view.Lowest = noLeeway
	}
	if shown.Readings, err = t.takeReadings(said.ExtendedRuntime, said.Settings.HasHeatPump, running); err != nil {
		return shown, err
	}
	shown.Online, shown.View = true, view
	view.Setpoint = t.ownSetpoint(t.seenAt.Minute(), temperature(said.Runtime.DesiredHeat), running)
	return shown, nil
}

// lowest returns the lowest setpoint of the week, or zero if the account may not see the schedule.
func (p *program) lowest() (lowest protocol.CentiC) {
	if p == nil {
		return 0
	}
	for _, climate := range p.Climates {
		used := bytes.Contains(p.Schedule, strconv.AppendQuote(nil, climate.ClimateRef))
		if heat := max(temperature(climate.HeatTemp), noLeeway); used && (lowest == 0 || heat < lowest) {
			lowest = heat
		}
	}
	return lowest
}

// takeEvents puts a bridge's events in a view. It reports whether one of them rules the thermostat now.
func (t *thermostat) takeEvents(events []event, zone *time.Location, view *device.View) (running bool, err error) {
	now, outranked, lasting := t.seenAt.Minute(), false, false
	for _, e := range events {
		version, ours := versionOf(e.Name)
		until, untilErr := t.minute(e.EndDate, e.EndTime, zone)
		if !ours || e.Type != eventType {
			outranked, lasting = outranked || e.Running && !running, lasting || e.Running && e.Type == "hold" && until > now+protocol.Horizon
			continue
		}
		from, fromErr := t.minute(e.StartDate, e.StartTime, zone)
		if err := errors.Join(fromErr, untilErr); err != nil || e.LinkRef == "" {
			return false, errors.Join(fmt.Errorf("its event %s has no linkRef or no times", e.Name), err)
		}
		if !e.Running && until <= now {
			continue
		}
		hold := protocol.Hold{From: from, Until: until, Offset: degrees(e.HeatRelativeTemp)}
		if !e.IsTemperatureRelative || hold.Offset <= 0 {
			hold.Offset = protocol.LowestHold // no plan has that, so it is removed
		}
		view.Entries = append(view.Entries, device.Entry{Version: version, Hold: hold, Ref: e.LinkRef})
		if view.Outranked = view.Outranked || e.Running && outranked; e.Running && !outranked && !running {
			if running = true; t.ran.Until >= from && t.ran.Offset == hold.Offset { // its end was moved
				hold.From = min(from, t.ran.From)
			}
			t.ran = hold
		}
	}
	if !running {
		t.ran.Until = min(t.ran.Until, now)
	}
	if lasting && len(view.Entries) == 0 { // the resident holds a setpoint until further notice, and that outranks any event
		view.Lowest = noLeeway
	}
	return running, nil
}

// ownSetpoint returns the resident's setpoint from the one that was in force. Where a hold may or may not have been in it, the resident is taken to have changed least.
func (t *thermostat) ownSetpoint(m protocol.Minute, shown protocol.CentiC, running bool) protocol.CentiC {
	h, raised := t.ran, shown+t.ran.Offset
	surely := running && h.At(m-protocol.EarlyRise) != 0 && h.At(m+protocol.EarlyRise) != 0
	perhaps := h.From-protocol.EarlyRise <= m && m <= h.Until+protocol.EarlyRise
	if surely || perhaps && (t.own == 0 && running || 2*t.own > shown+raised) {
		shown = raised
	}
	if max(shown-t.own, t.own-shown) > 1 { // less is the rounding of the two units
		t.own = shown
	}
	return t.own
}

func (t *thermostat) takeReadings(r *readings, heatPump, running bool) (taken []device.Reading, err error) {
	last, err := time.Parse(time.DateTime, r.LastReadingTimestamp)
	if err != nil || protocol.InstantOf(last) > t.seenAt.Add(readingEvery) {
		return nil, errors.Join(fmt.Errorf("its last reading is dated %.30q", r.LastReadingTimestamp), err)
	}
	const coldest, hottest, longestRun = -400, 1400, int(readingEvery / protocol.Second)
	within := func(values []int, least, most int) bool {
		return len(values) == readingsAtOnce && slices.Min(values) >= least && slices.Max(values) <= most
	}
	if !within(r.ActualTemperature, coldest, hottest) || !within(r.DesiredHeat, coldest, hottest) || !within(r.HeatPump1, 0, longestRun) || !within(r.AuxHeat1, 0, longestRun) {
		return nil, fmt.Errorf("its readings are out of range: %.200s", fmt.Sprint(*r))
	}
	for i := range readingsAtOnce {
		at := protocol.InstantOf(last).Add(protocol.Millis(i+1-readingsAtOnce) * readingEvery)
		main, strips := r.HeatPump1[i], r.AuxHeat1[i]
		if !heatPump { // its first stage is then listed as auxiliary heat
			main, strips = strips, 0
		}
		if run, news := t.totals.Add(at.Add(-readingEvery), at, protocol.Millis(main)*protocol.Second, protocol.Millis(strips)*protocol.Second); news {
			room := device.Room{Indoor: temperature(r.ActualTemperature[i]), Setpoint: t.ownSetpoint(at.Minute(), temperature(r.DesiredHeat[i]), running)}
			taken = append(taken, device.Reading{RunTime: run, Room: room})
		}
	}
	return taken, nil
}
