package ecobee

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/base/localtime"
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
	// A resident's own hold that ends within brief is over before any that is planned now could begin.
	brief = protocol.WriteTime
	// Temperatures lie between coldest and hottest. ecobee gives -5002 for one that it does not know.
	coldest, hottest = -400, 1400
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
		// HeatRangeLow is the lowest setpoint that it can be given, or zero.
		HeatRangeLow int
		// DRAccept says whether its resident lets events run.
		DRAccept string
	}
	Location *struct {
		TimeZone         string
		IsDaylightSaving *bool
	}
	Runtime *struct {
		Connected        bool
		ConnectDateTime  string
		DesiredHeat      int
		DesiredHeatRange []int
	}
	// ExtendedRuntime is decoded apart, so that nothing in it hides the events.
	ExtendedRuntime json.RawMessage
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
	HeatRelativeTemp, HeatHoldTemp         int
}

// thermostat is what is kept of one from its last look.
type thermostat struct {
	seenAt protocol.Instant
	// zone says when its clock changes, and ahead is how far that is ahead of the zone's.
	zone   *time.Location
	ahead  time.Duration
	totals driver.Totals
	// ran is the last hold that was seen to run, until it ended or was found gone. Own is the last setpoint of its resident's.
	ran protocol.Hold
	own protocol.CentiC
	// least is the lowest setpoint that it can be given, or zero.
	least protocol.CentiC
}

// setClock takes the zone that the thermostat names, or else the account's.
func (t *thermostat) setClock(said *described, now, local time.Time, zone *time.Location) {
	if l := said.Location; l != nil && l.IsDaylightSaving != nil && !*l.IsDaylightSaving {
		zone = time.UTC
	} else if l != nil && l.TimeZone != "" {
		if own, err := localtime.NewZone(l.TimeZone); err == nil {
			zone = own
		}
	}
	_, zoneAhead := now.In(zone).Zone()
	t.seenAt, t.zone, t.ahead = protocol.InstantOf(now), zone, local.Sub(now).Round(15*time.Minute)-time.Duration(zoneAhead)*time.Second
}

// local writes a minute by the thermostat's clock. It reports false if the clock shows that time twice, as when it goes back.
func (t *thermostat) local(m protocol.Minute) (date, clock string, plain bool) {
	at := m.Start().Time().Add(t.ahead).In(t.zone)
	text := at.Format(time.DateTime)
	date, clock, _ = strings.Cut(text, " ")
	return date, clock, at.Add(time.Hour).Format(time.DateTime) != text && at.Add(-time.Hour).Format(time.DateTime) != text
}

func (t *thermostat) minute(date, clock string) (protocol.Minute, error) {
	at, err := time.ParseInLocation(time.DateTime, date+" "+clock, t.zone)
	return protocol.InstantOf(at.Add(-t.ahead)).Minute(), err
}

// take reads what ecobee says of the thermostat. Nothing that is missing passes for a thermostat with no hold.
func (t *thermostat) take(said *described, zone *time.Location) (shown account.Shown, err error) {
	if said.Runtime != nil && !said.Runtime.Connected {
		return shown, nil
	}
	if said.Runtime == nil || said.Events == nil {
		return shown, errors.New("its runtime or events are missing")
	}
	now, utcErr := time.Parse(time.DateTime, said.UTCTime)
	local, localErr := time.Parse(time.DateTime, said.ThermostatTime)
	connected, connectedErr := time.Parse(time.DateTime, said.Runtime.ConnectDateTime)
	if err := errors.Join(utcErr, localErr, connectedErr); err != nil {
		return shown, err
	}
	t.setClock(said, now, local, zone)
	view := &device.View{At: t.seenAt, Online: protocol.Millis(now.Sub(connected).Milliseconds()), Adds: true, Thermostat: said.Identifier, Lowest: said.Program.lowest()}
	running, err := t.takeEvents(*said.Events, view)
	if err != nil {
		return shown, err
	}
	t.least = said.least()
	shown.Online, shown.View = true, view
	if shown.Readings, shown.Cause = t.takeReadings(said, running); shown.Cause != nil {
		shown.Unfit = protocol.FaultCloudGarbled
	}
	if heat := said.Runtime.DesiredHeat; heat >= coldest && heat <= hottest {
		view.Setpoint = t.ownSetpoint(t.seenAt.Minute(), temperature(heat), running)
	}
	if said.Settings != nil && !slices.Contains([]string{"heat", "auto", "auxHeatOnly"}, said.Settings.HVACMode) {
		view.Lowest = noLeeway
	}
	if said.Settings != nil && len(view.Entries) == 0 && slices.Contains([]string{"never", "defaultDecline"}, said.Settings.DRAccept) {
		view.Lowest = noLeeway
	}
	t.limit(*said.Events, view)
	return shown, nil
}

// least returns the lowest setpoint that the thermostat takes, or zero.
func (d *described) least() protocol.CentiC {
	tenths := freezing
	if d.Settings != nil {
		tenths = max(tenths, d.Settings.HeatRangeLow)
	}
	if len(d.Runtime.DesiredHeatRange) > 0 {
		tenths = max(tenths, d.Runtime.DesiredHeatRange[0])
	}
	return temperature(min(tenths, hottest))
}

// limit lowers a view's Lowest by what else the resident has arranged, so that no hold is planned which would do nothing, or too much.
func (t *thermostat) limit(events []event, view *device.View) {
	lower := func(to protocol.CentiC) { view.Lowest = min(cmp.Or(view.Lowest, to), to) }
	// A hold that it has is removed for a low setpoint, so then only those count that the hold would meet.
	now, free := t.seenAt.Minute(), len(view.Entries) == 0
	for _, e := range events {
		from, fromErr := t.minute(e.StartDate, e.StartTime)
		until, untilErr := t.minute(e.EndDate, e.EndTime)
		if _, ours := versionOf(e.Name); ours && e.Type == eventType || e.Type == "template" || fromErr != nil || untilErr != nil || until <= now {
			continue
		}
		meets := free && from < now+protocol.Horizon || slices.ContainsFunc(view.Entries, func(o device.Entry) bool { return from < o.Hold.Until && o.Hold.From < until })
		if meets && !e.IsTemperatureRelative && e.HeatHoldTemp > 0 {
			lower(max(temperature(e.HeatHoldTemp), noLeeway))
		}
		if free && e.Running && e.Type == "hold" && until > now+brief { // it outranks any event
			lower(noLeeway)
		}
	}
	if room := view.Setpoint - t.least; free && view.Setpoint != 0 && t.least > protocol.LowestHold {
		lower(protocol.LowestHold + max(room, 0))
	}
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
func (t *thermostat) takeEvents(events []event, view *device.View) (running bool, err error) {
	now, outranked := t.seenAt.Minute(), false
	for _, e := range events {
		version, ours := versionOf(e.Name)
		until, untilErr := t.minute(e.EndDate, e.EndTime)
		if !ours || e.Type != eventType {
			outranked = outranked || e.Running && !running
			continue
		}
		from, fromErr := t.minute(e.StartDate, e.StartTime)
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
	return running, nil
}

// ownSetpoint returns the resident's setpoint from the one that was in force. Where a hold may or may not have been in it, the resident is taken to have changed least.
func (t *thermostat) ownSetpoint(m protocol.Minute, shown protocol.CentiC, running bool) protocol.CentiC {
	h, raised := t.ran, shown+t.ran.Offset
	surely := running && h.At(m-protocol.EarlyRise) != 0 && h.At(m+protocol.EarlyRise) != 0
	perhaps := h.From-protocol.EarlyRise <= m && m <= h.Until+protocol.EarlyRise
	switch {
	case perhaps && shown <= t.least+1: // the hold can go no lower, so it may have taken off less
		shown = min(max(t.own, shown), raised)
	case surely || perhaps && (t.own == 0 && running || 2*t.own > shown+raised):
		shown = raised
	}
	if max(shown-t.own, t.own-shown) > 1 { // less is the rounding of the two units
		t.own = shown
	}
	return t.own
}

// takeReadings returns those that are new and sound. Its error says why the latest is not.
func (t *thermostat) takeReadings(said *described, running bool) (taken []device.Reading, err error) {
	var r readings
	if json.Unmarshal(said.ExtendedRuntime, &r) != nil || said.Settings == nil {
		return nil, errors.New("its extendedRuntime or settings are missing")
	}
	last, err := time.Parse(time.DateTime, r.LastReadingTimestamp)
	if err != nil || protocol.InstantOf(last) > t.seenAt.Add(readingEvery) {
		return nil, errors.Join(fmt.Errorf("its last reading is dated %.30q", r.LastReadingTimestamp), err)
	}
	// A moved end is written as a hold from then on. At a first look, readings with the present setpoint were held as the present is.
	if t.own == 0 && running && !slices.ContainsFunc(r.DesiredHeat, func(heat int) bool { return heat != said.Runtime.DesiredHeat }) {
		t.ran.From = min(t.ran.From, protocol.InstantOf(last).Add(-readingsAtOnce*readingEvery).Minute())
	}
	const longestRun = int(readingEvery / protocol.Second)
	for i := range readingsAtOnce {
		within := func(values []int, least, most int) bool {
			return len(values) == readingsAtOnce && values[i] >= least && values[i] <= most
		}
		if err = nil; !within(r.ActualTemperature, coldest, hottest) || !within(r.DesiredHeat, coldest, hottest) || !within(r.HeatPump1, 0, longestRun) || !within(r.AuxHeat1, 0, longestRun) {
			err = fmt.Errorf("its readings are out of range: %.200s", fmt.Sprint(r))
			continue
		}
		at := protocol.InstantOf(last).Add(protocol.Millis(i+1-readingsAtOnce) * readingEvery)
		main, strips := r.HeatPump1[i], r.AuxHeat1[i]
		if !said.Settings.HasHeatPump { // its first stage is then listed as auxiliary heat
			main, strips = strips, 0
		}
		if run, news := t.totals.Add(at.Add(-readingEvery), at, protocol.Millis(main)*protocol.Second, protocol.Millis(strips)*protocol.Second); news {
			room := device.Room{Indoor: temperature(r.ActualTemperature[i]), Setpoint: t.ownSetpoint(at.Minute(), temperature(r.DesiredHeat[i]), running)}
			taken = append(taken, device.Reading{RunTime: run, Room: room})
		}
	}
	return taken, err
}
