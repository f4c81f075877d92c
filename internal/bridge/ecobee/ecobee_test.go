package ecobee_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/internal/bridge/driver"
	"northmere.example/rebound/internal/bridge/ecobee"
	"northmere.example/rebound/internal/verify/sim/cloud"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// rig has a driver for two thermostats, and for a third that the account lacks.
type rig struct {
	*testing.T
	*ecobee.Driver
	cloud  *cloud.Ecobee
	server *httptest.Server
	config ecobee.Config
	now    protocol.Instant
	moment world.Moment
	// stored is what the first thermostat has.
	stored []device.Entry
}

func newRig(t *testing.T, start string, first cloud.Thermostat) *rig {
	zone, _ := time.LoadLocation("America/New_York")
	at, _ := time.ParseInLocation(time.DateTime, start, zone)
	r := &rig{T: t, cloud: cloud.NewEcobee(1, zone), now: protocol.InstantOf(at)}
	r.moment = world.Moment{Room: device.Room{Indoor: 2000, Setpoint: 2000}, Stages: device.Stages{Main: true}, Lasts: protocol.OneMinute, Up: true}
	r.server = httptest.NewServer(r.cloud)
	t.Cleanup(r.server.Close)
	r.cloud.Install("1", first)
	r.cloud.Install("2", cloud.Thermostat{HeatPump: true})
	r.config = ecobee.Config{URL: r.server.URL, Set: "/", Thermostats: []string{"1", "2", "3"}, SecretPath: filepath.Join(t.TempDir(), "secret"), Zone: zone}
	r.check(os.WriteFile(r.config.SecretPath, r.cloud.Secret(), 0o600))
	r.Driver = ecobee.Open(r.config)
	r.pass(20)
	return r
}

const evening = "2027-01-18 17:00:00"

func (r *rig) check(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) pass(minutes int) {
	for range minutes {
		r.now = r.now.Add(protocol.OneMinute)
		r.stored = r.cloud.Live(r.now, "1", r.moment)
		r.cloud.Live(r.now, "2", r.moment)
	}
}

// look tries again if the token has expired.
func (r *rig) look() account.Shown {
	r.Helper()
	shown, err := r.Look(r.Context(), []int{0})
	if faultOf(err) == protocol.FaultCloudLogin {
		shown, err = r.Look(r.Context(), []int{0})
	}
	r.check(err)
	if shown[0].Fault != 0 {
		r.Fatal(shown[0].Cause)
	}
	return shown[0]
}

func (r *rig) write(from, until protocol.Minute) (device.Entry, error) {
	r.look()
	e := device.Entry{Version: 7<<50 | 3, Hold: protocol.Hold{From: r.now.Minute() + from, Until: r.now.Minute() + until, Offset: 190}}
	return e, r.Write(r.Context(), 0, e)
}

func faultOf(err error) protocol.Fault {
	if f, explained := errors.AsType[*driver.Failure](err); explained {
		return f.Fault
	} else if err != nil {
		return protocol.FaultCloudDown
	}
	return 0
}

func TestAHoldIsWrittenInItsThermostatsOwnTime(t *testing.T) {
	for name, c := range map[string]struct {
		start      string
		hoursAhead int
	}{"in the account's zone": {evening, 0}, "in the next zone": {evening, -1}, "as the clocks go forward": {"2027-03-14 00:00:00", 0}} {
		r := newRig(t, c.start, cloud.Thermostat{HoursAhead: c.hoursAhead})
		wrote, err := r.write(10, 300)
		r.check(err)
		r.pass(1)
		entries := r.look().View.Entries
		if len(entries) != 1 || entries[0].Version != wrote.Version || !entries[0].Keeps(wrote.Hold, 0) || !r.stored[0].Keeps(wrote.Hold, 0) {
			t.Fatalf("%s: %+v was written, %+v is stored, and %+v read back", name, wrote, r.stored, entries)
		}
		r.check(r.Remove(t.Context(), 0, entries[0], 0))
		if r.pass(1); len(r.look().View.Entries) > 0 {
			t.Errorf("%s: it was not removed", name)
		}
	}
	r := newRig(t, "2027-11-06 23:00:00", cloud.Thermostat{})
	if _, err := r.write(10, 130); faultOf(err) != protocol.FaultCloudRejects {
		t.Errorf("an end in the hour that happens twice gave %v", err)
	}
}

func TestReadingsHaveTheResidentsOwnSetpointAndWholeRunTimes(t *testing.T) {
	r := newRig(t, evening, cloud.Thermostat{})
	_, err := r.write(12, 72)
	r.check(err)
	var last device.Reading
	for minute := range 120 {
		if r.pass(1); minute == 40 {
			r.moment.Setpoint = 1800
		}
		if minute%3 != 0 {
			continue
		}
		shown := r.look()
		for _, reading := range shown.Readings {
			if last.At != 0 && reading.Main-last.Main != reading.At.Sub(last.At) {
				t.Errorf("a heater that never stops went from %+v to %+v", last, reading)
			}
			if last = reading; reading.Setpoint != 2000 && reading.Setpoint != 1800 {
				t.Errorf("minute %d: the resident is said to have set %d", minute, reading.Setpoint)
			}
		}
		if minute > 45 && shown.View.Setpoint != 1800 {
			t.Errorf("minute %d: the view has %d", minute, shown.View.Setpoint)
		}
	}
	r.pass(45)
	if next := r.look().Readings[0]; next.Main-last.Main <= next.At.Sub(last.At)+protocol.Hour {
		t.Errorf("totals that lack some readings could pass for whole: %+v, then %+v", last, next)
	}
}

func TestAResidentsOwnSettingsAreSeen(t *testing.T) {
	r := newRig(t, evening, cloud.Thermostat{SleepsAt: 1400})
	if lowest := r.look().View.Lowest; lowest != 1400 {
		t.Errorf("the schedule's lowest is %d", lowest)
	}
	for _, useless := range []cloud.Thermostat{{Off: true}, {ResidentHolds: true}} {
		if r.cloud.Install("1", useless); r.look().View.Lowest >= protocol.LowestHold {
			t.Errorf("%+v may be given a hold", useless)
		}
	}
	r.cloud.Install("1", cloud.Thermostat{})
	_, err := r.write(5, 60)
	r.check(err)
	if r.pass(10); r.look().View.Outranked {
		t.Error("a hold is outranked by nothing")
	}
	if r.cloud.Install("1", cloud.Thermostat{ResidentHolds: true}); !r.look().View.Outranked {
		t.Error("the resident's own hold does not outrank it")
	}
}

func TestEachFailureIsNamed(t *testing.T) {
	r := newRig(t, evening, cloud.Thermostat{Garbles: true})
	surveyed, err := r.Survey(t.Context())
	if r.check(err); !surveyed[0].Online || surveyed[2].Fault != protocol.FaultCloudUnknown {
		t.Errorf("%+v", surveyed)
	}
	shown, err := r.Look(t.Context(), []int{0, 1})
	if r.check(err); shown[0].Fault != protocol.FaultCloudGarbled || shown[0].View != nil || shown[1].View == nil {
		t.Errorf("with one that is malformed: %+v", shown)
	}
	r.cloud.Install("1", cloud.Thermostat{Rejects: true})
	if _, err := r.write(10, 60); faultOf(err) != protocol.FaultCloudRejects {
		t.Errorf("a refused hold gave %v", err)
	}
	for conditions, want := range map[*cloud.Conditions]protocol.Fault{
		{Down: true}: protocol.FaultCloudDown, {FailurePct: 100}: protocol.FaultCloudDown, {Garbles: true}: protocol.FaultCloudGarbled, {PerMinute: 1}: protocol.FaultCloudThrottles,
	} {
		r.cloud.Change(func(c *cloud.Conditions) { *c = *conditions })
		err := r.Write(t.Context(), 0, device.Entry{Version: 1, Hold: protocol.Hold{Until: r.now.Minute() + 60, Offset: 100}})
		// Only a refusal shows that nothing was written.
		if f, explained := errors.AsType[*driver.Failure](err); faultOf(err) != want || (explained && f.Unsent) != (want == protocol.FaultCloudThrottles) {
			t.Errorf("%+v gave fault %d: %v", *conditions, faultOf(err), err)
		}
	}
}

func TestTokensAreKeptAndNeverShown(t *testing.T) {
	r := newRig(t, evening, cloud.Thermostat{})
	r.look()
	r.pass(61)
	r.look()
	r.Driver = ecobee.Open(r.config) // only the newest refresh token works
	if r.look(); r.cloud.Counts().Tokens != 3 {
		t.Errorf("%+v", r.cloud.Counts())
	}
	if info, _ := os.Stat(r.config.SecretPath); info.Mode().Perm() != 0o600 {
		t.Errorf("the secret has the mode %v", info.Mode())
	}
	r.cloud.Deauthorize()
	for range 2 {
		if _, err := r.Survey(t.Context()); faultOf(err) != protocol.FaultCloudLogin || strings.Contains(err.Error(), "stand-in") {
			t.Errorf("with no token that works: %v", err)
		}
	}
	r.check(os.WriteFile(r.config.SecretPath, r.cloud.Secret(), 0o600))
	r.look()
	if _, err := ecobee.ParseSecret(bytes.TrimSuffix(r.cloud.Secret(), []byte("}"))); err == nil || strings.Contains(err.Error(), "stand-in") {
		t.Errorf("a secret that is cut short gave %v", err)
	}
}

func TestARefreshTokenOutlivesAStopAndAFolderThatCannotBeWritten(t *testing.T) {
	r := newRig(t, evening, cloud.Thermostat{})
	ctx, stop := context.WithCancel(t.Context())
	r.config.Transport = roundTrip(func(request *http.Request) (*http.Response, error) {
		response, err := http.DefaultTransport.RoundTrip(request)
		if stop(); request.Context().Err() != nil {
			return nil, request.Context().Err()
		}
		return response, err
	})
	_, _ = ecobee.Open(r.config).Survey(ctx) // it is stopped as the token comes
	r.look()

	folder := filepath.Dir(r.config.SecretPath)
	r.config.Transport = roundTrip(func(request *http.Request) (*http.Response, error) {
		if _, err := os.Stat(folder + ".away"); request.URL.Path == "/token" && err != nil {
			r.check(errors.Join(os.Rename(folder, folder+".away"), os.WriteFile(folder, nil, 0o600))) // even root cannot write under a file
		}
		return http.DefaultTransport.RoundTrip(request)
	})
	r.Driver = ecobee.Open(r.config)
	for range 2 {
		if r.pass(61); r.look().Unfit != protocol.FaultBridgeStore {
			t.Error("it does not say that its token is unsaved")
		}
	}
	r.check(errors.Join(os.Remove(folder), os.Rename(folder+".away", folder)))
	if r.look().Unfit != 0 {
		t.Error("its token is still unsaved")
	}
	r.config.Transport = nil
	r.Driver = ecobee.Open(r.config)
	r.look()
}

type roundTrip func(*http.Request) (*http.Response, error)

func (f roundTrip) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// edit changes what the cloud says of each thermostat.
func (r *rig) edit(change func(said map[string]any)) {
	r.config.Transport = roundTrip(func(request *http.Request) (*http.Response, error) {
		answer := httptest.NewRecorder()
		r.cloud.ServeHTTP(answer, request)
		var body map[string]any
		r.check(json.Unmarshal(answer.Body.Bytes(), &body))
		list, _ := body["thermostatList"].([]any)
		for _, said := range list {
			change(said.(map[string]any))
		}
		answer.Body.Reset()
		r.check(json.NewEncoder(answer.Body).Encode(body))
		return answer.Result(), nil
	})
	r.Driver = ecobee.Open(r.config)
}

func TestAThermostatsOwnZoneSaysWhenItsClockChanges(t *testing.T) {
	r := newRig(t, "2027-03-14 00:00:00", cloud.Thermostat{})
	r.config.Zone = time.UTC
	r.edit(func(said map[string]any) {
		said["location"] = map[string]any{"timeZone": "America/New_York", "isDaylightSaving": true}
	})
	wrote, err := r.write(150, 300)
	r.check(err)
	if r.pass(1); !r.stored[0].Keeps(wrote.Hold, 0) || !r.look().View.Entries[0].Keeps(wrote.Hold, 0) {
		t.Errorf("%+v was written, and %+v is stored", wrote, r.stored)
	}
}

func TestAnUnknownReadingHidesNoHold(t *testing.T) {
	r := newRig(t, evening, cloud.Thermostat{})
	_, err := r.write(5, 60)
	r.check(err)
	r.pass(10)
	r.edit(func(said map[string]any) {
		said["extendedRuntime"].(map[string]any)["actualTemperature"].([]any)[2] = -5002
		said["runtime"].(map[string]any)["desiredHeat"] = -5002
	})
	if shown := r.look(); len(shown.View.Entries) != 1 || shown.View.Setpoint != 0 || len(shown.Readings) != 2 || shown.Unfit != protocol.FaultCloudGarbled {
		t.Errorf("it shows %+v, with %+v", shown, shown.View)
	}
}

func TestARestartJustAfterAMovedEndReadsTheResidentsOwnSetpoint(t *testing.T) {
	r := newRig(t, evening, cloud.Thermostat{})
	r.moment.Setpoint = 1700
	_, err := r.write(5, 200)
	r.check(err)
	r.pass(60)
	old := r.look().View.Entries[0]
	_, err = r.write(-55, 30)
	r.check(errors.Join(err, r.Remove(t.Context(), 0, old, 0)))
	r.pass(4)
	r.Driver = ecobee.Open(r.config)
	for range 3 {
		if got := r.look().View.Setpoint; got < 1690 || got > 1710 {
			t.Fatalf("the resident is said to have set %d", got)
		}
		r.pass(1)
	}
}

func TestNoHoldIsPlannedThatWouldDoNothingOrTooMuch(t *testing.T) {
	event := func(kind, from, until string, tenths int) func(map[string]any) {
		return func(said map[string]any) {
			said["events"] = append(said["events"].([]any), map[string]any{
				"type": kind, "name": "own", "running": from < "17:20:00", "heatHoldTemp": tenths,
				"startDate": "2027-01-18", "startTime": from, "endDate": "2027-01-18", "endTime": until,
			})
		}
	}
	for name, c := range map[string]struct {
		edit    func(map[string]any)
		deepest protocol.CentiC
	}{
		"a vacation at 14 °C":        {event("vacation", "18:00:00", "23:00:00", 572), 50},
		"a hold until the next step": {event("hold", "16:00:00", "22:00:00", 700), 0},
		"a hold that is about over":  {event("hold", "16:00:00", "17:22:00", 700), 650},
		"events switched off":        {func(said map[string]any) { said["settings"].(map[string]any)["drAccept"] = "never" }, 0},
		"a lowest setting of 19 °C":  {func(said map[string]any) { said["settings"].(map[string]any)["heatRangeLow"] = 662 }, 100},
	} {
		r := newRig(t, evening, cloud.Thermostat{})
		r.edit(c.edit)
		view := r.look().View
		if deepest := max(protocol.Leeway{Lowest: view.Lowest}.Deepest(view.Setpoint), 0); deepest != c.deepest {
			t.Errorf("with %s, a hold may be %d deep", name, deepest)
		}
	}
}

func TestATokenThatTheCloudRepeatsIsNotShown(t *testing.T) {
	r := newRig(t, evening, cloud.Thermostat{})
	echo := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/token" {
			r.cloud.ServeHTTP(w, request)
			return
		}
		fmt.Fprintf(w, `{"status": {"code": 14, "message": "%s has expired"}}`, request.Header.Get("Authorization"))
	}))
	defer echo.Close()
	r.config.URL = echo.URL
	if _, err := ecobee.Open(r.config).Survey(t.Context()); err == nil || !strings.Contains(err.Error(), "has expired") || strings.Contains(err.Error(), "stand-in") {
		t.Error(err)
	}
}
