// Package ecobee drives thermostats through ecobee's API for utilities. It is written from ecobee's published pages, and
// has never met ecobee's servers. docs/bridge.md lists what it assumes.
//
// Each hold is a demand-response event for one thermostat, since cancelling an event frees all that it was issued to.
// The event's name carries its plan's version.
package ecobee

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/internal/bridge/driver"
	"northmere.example/rebound/protocol"
)

// The limits that ecobee publishes.
const (
	Batch       = 25
	SurveyEvery = 3 * protocol.OneMinute
	AtOnce      = 2
)

// Config describes an account.
type Config struct {
	URL string
	// Set is the management set that has the thermostats, which are named by their serial numbers.
	Set         string
	Thermostats []string
	// SecretPath is a file with a Secret.
	SecretPath string
	// Zone says when the clock changes of a thermostat that does not tell its own zone.
	Zone *time.Location
	// StepF is the step in degrees Fahrenheit to which an offset is rounded down.
	StepF float64
	// Transport, if not nil, carries the requests in place of the network.
	Transport http.RoundTripper
}

// Driver implements driver.Driver.
type Driver struct {
	client
	config      Config
	thermostats []thermostat
	positions   map[string]int
}

// Open makes no request.
func Open(config Config) *Driver {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	d := &Driver{config: config, thermostats: make([]thermostat, len(config.Thermostats)), positions: map[string]int{}}
	d.url, d.secretPath = strings.TrimSuffix(config.URL, "/"), config.SecretPath
	// A redirect would take the tokens elsewhere.
	d.http = &http.Client{Transport: cmp.Or[http.RoundTripper](config.Transport, transport), CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	for i, id := range config.Thermostats {
		d.positions[id], d.thermostats[i].zone = i, config.Zone
	}
	return d
}

// Close implements driver.Driver.
func (d *Driver) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.save()
	d.http.CloseIdleConnections()
}

type object = map[string]any

func selection(kind, match string) object {
	return object{"selectionType": kind, "selectionMatch": match}
}

var errAbsent = errors.New("ecobee does not list it")

func absent(count int) []account.Shown {
	return slices.Repeat([]account.Shown{{Fault: protocol.FaultCloudUnknown, Cause: errAbsent}}, count)
}

// Survey implements driver.Driver.
func (d *Driver) Survey(ctx context.Context) ([]account.Shown, error) {
	var summary struct {
		answer
		Revisions *[]string `json:"revisionList"`
	}
	if err := d.call(ctx, http.MethodGet, "thermostatSummary", object{"selection": selection("managementSet", d.config.Set)}, &summary); err != nil {
		return nil, err
	}
	if summary.Revisions == nil {
		return nil, driver.Garbled(errors.New("thermostatSummary: the answer has no revisionList"))
	}
	shown, saved := absent(len(d.thermostats)), ""
	if d.unsavedErr() != nil {
		saved = ":unsaved" // a look tells of that
	}
	for _, line := range *summary.Revisions {
		// It has an id, a name that may have colons, whether it is connected, and the revisions of its settings, alerts, state and readings.
		fields := strings.Split(line, ":")
		i, ours := d.positions[fields[0]]
		switch n := len(fields); {
		case !ours:
		case n < 7 || fields[n-5] != "true" && fields[n-5] != "false":
			shown[i] = account.Shown{Fault: protocol.FaultCloudGarbled, Cause: fmt.Errorf("its summary is %.100q", line)}
		default:
			shown[i] = account.Shown{Online: fields[n-5] == "true", Revision: fields[n-4] + ":" + fields[n-1] + saved}
		}
	}
	return shown, nil
}

func (d *Driver) ids(thermostats []int) []string {
	ids := make([]string, len(thermostats))
	for i, position := range thermostats {
		ids[i] = d.config.Thermostats[position]
	}
	return ids
}

// Look implements driver.Driver.
func (d *Driver) Look(ctx context.Context, thermostats []int) ([]account.Shown, error) {
	ids := d.ids(thermostats)
	wanted := selection("thermostats", strings.Join(ids, ","))
	for _, part := range [...]string{"includeRuntime", "includeExtendedRuntime", "includeEvents", "includeProgram", "includeSettings", "includeLocation"} {
		wanted[part] = true
	}
	var list struct {
		answer
		Thermostats []json.RawMessage `json:"thermostatList"`
	}
	if err := d.call(ctx, http.MethodGet, "thermostat", object{"selection": wanted}, &list); err != nil {
		return nil, err
	}
	shown, unsaved := absent(len(ids)), d.unsavedErr()
	for _, text := range list.Thermostats {
		var said described
		err := json.Unmarshal(text, &said) // it fills in what it can
		i := slices.Index(ids, said.Identifier)
		if i >= 0 && err == nil {
			shown[i], err = d.thermostats[thermostats[i]].take(&said, d.config.Zone)
		}
		if i >= 0 && err != nil {
			shown[i] = account.Shown{Fault: protocol.FaultCloudGarbled, Cause: err}
		} else if i >= 0 && unsaved != nil {
			shown[i].Unfit, shown[i].Cause = protocol.FaultBridgeStore, unsaved
		}
	}
	return shown, nil
}

// An event's name is a version in base 62, in all of ecobee's 12 characters. The first is always zero, as in no name that a person would choose.
const nameBase, nameLength = 62, 12

func nameOf(v protocol.Version) string {
	return fmt.Sprintf("%0*s", nameLength, new(big.Int).SetUint64(uint64(v)).Text(nameBase))
}

// versionOf reports false for the name of an event that no bridge issued.
func versionOf(name string) (protocol.Version, bool) {
	n, ok := new(big.Int).SetString(name, nameBase)
	if !ok || !n.IsUint64() || nameOf(protocol.Version(n.Uint64())) != name {
		return 0, false
	}
	return protocol.Version(n.Uint64()), true
}

// Write implements driver.Driver.
func (d *Driver) Write(ctx context.Context, thermostat int, e device.Entry) error {
	t, step := &d.thermostats[thermostat], 10*cmp.Or(d.config.StepF, 0.1)
	tenths := int(math.Round(math.Floor(e.Hold.Offset.C()*tenthsPerC/step+1e-6) * step))
	fromDate, fromTime, plainStart := t.local(max(e.Hold.From, t.seenAt.Minute()))
	untilDate, untilTime, plainEnd := t.local(e.Hold.Until)
	if tenths == 0 || !plainStart || !plainEnd {
		return driver.Refused(protocol.FaultCloudRejects, "a hold of %.1f °C is under one step, or its clock shows %s or %s twice", e.Hold.Offset.C(), fromTime, untilTime)
	}
	name := nameOf(e.Version)
	return d.call(ctx, http.MethodPost, "demandResponse", object{
		"operation": "create", "selection": selection("thermostats", d.config.Thermostats[thermostat]),
		"demandResponse": object{
			"name": name, "sendEmail": false, "randomizeStartTime": false, "randomizeEndTime": false,
			"event": object{
				"type": eventType, "name": name, "startDate": fromDate, "startTime": fromTime, "endDate": untilDate, "endTime": untilTime,
				"isOptional": true, "isTemperatureRelative": true, "isTemperatureAbsolute": false, "heatRelativeTemp": tenths, "coolRelativeTemp": 0,
			},
		},
	}, new(answer))
}

// Remove implements driver.Driver.
func (d *Driver) Remove(ctx context.Context, _ int, e device.Entry, _ protocol.Minute) error {
	err := d.call(ctx, http.MethodPost, "demandResponse", object{"operation": "cancel", "demandResponse": object{"demandResponseRef": e.Ref}}, new(answer))
	// An event that is cancelled twice may be refused the second time, so only a removal that keeps failing is a fault.
	if f, failed := errors.AsType[*driver.Failure](err); failed && f.Fault == protocol.FaultCloudRejects {
		return f.Cause
	}
	return err
}
