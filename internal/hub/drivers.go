package hub

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/hub/homeassistant"
	"northmere.example/rebound/internal/hub/ocpp"
	"northmere.example/rebound/internal/hub/sunspec"
	"northmere.example/rebound/internal/hub/zigbee"
)

// OCPP names the driver whose devices connect to the hub, and so are not found by looking.
const OCPP = "ocpp"

// HomeAssistant names the driver whose devices may have their sensors apart.
const HomeAssistant = "home-assistant"

// SunSpec names the driver whose devices can change their addresses, and are named by their serial numbers.
const SunSpec = "sunspec"

// Drivers are those that a hub is set up for, by name.
type Drivers map[string]driver.Driver

// Connect starts the drivers. It fails only for a setting that could never work.
func (c *Config) Connect(now func() time.Time) (Drivers, error) {
	drivers := Drivers{}
	var failed error
	add := func(name string, wanted bool, connect func() (driver.Driver, error)) {
		if wanted && failed == nil {
			var d driver.Driver
			if d, failed = connect(); failed == nil {
				drivers[name] = d
			}
		}
	}
	add("zigbee2mqtt", c.Zigbee.URL != "", func() (driver.Driver, error) { return zigbee.Connect(c.Zigbee) })
	add(OCPP, c.OCPP.Listen != "", func() (driver.Driver, error) { return ocpp.New(c.OCPP, now) })
	add(SunSpec, c.SunSpec != "", func() (driver.Driver, error) { return sunspec.New(c.SunSpec, now) })
	add(HomeAssistant, c.HomeAssistant.URL != "", func() (driver.Driver, error) { return homeassistant.New(c.HomeAssistant) })
	for _, p := range c.Devices {
		if drivers[p.Driver] == nil && failed == nil {
			failed = fmt.Errorf("device %s is paired through %s, so --%[2]s is needed", p.ID, p.Driver)
		}
	}
	if failed != nil {
		drivers.Close()
		return nil, failed
	}
	return drivers, nil
}

// Close stops them.
func (ds Drivers) Close() {
	for _, d := range ds {
		d.Close()
	}
}

// Seen is a device that some driver has found.
type Seen struct {
	Driver string
	driver.Found
}

// List returns what every driver finds, and why any could not look.
func (ds Drivers) List(ctx context.Context) (seen []Seen, failed error) {
	for _, name := range slices.Sorted(maps.Keys(ds)) {
		found, err := ds[name].List(ctx)
		failed = errors.Join(failed, err)
		for _, f := range found {
			seen = append(seen, Seen{name, f})
		}
	}
	return seen, failed
}
