package main

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/verify/sim/cloud"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// cloudDelay is the longest that a maker takes to pass a change on to a thermostat that is in touch.
const cloudDelay = 90 * time.Second

// maker is a thermostat maker's cloud, with the thermostats' own stores.
type maker interface {
	kind() audit.Kind
	install(id string)
	// open starts serving or polling, and returns the driver's flags and its secret. The port is free for the bridge to listen on.
	open(ctx context.Context, port int) (flags []string, secret []byte, err error)
	// live lets a tick pass in a thermostat, and returns the holds that it then stores, oldest first.
	live(now time.Time, id string, m world.Moment) []protocol.Hold
	setDown(down bool)
}

// addAccount follows docs/bridge.md.
func (n *node) addAccount(ctx context.Context) error {
	thermostats := table("device_id,thermostat_id,variable_speed\n")
	for _, t := range n.run.history.Transformers {
		for _, home := range t.Homes {
			if d := home.Devices[0]; d.Kind == n.maker.kind() {
				thermostats.row("%s,%s,no", d.ID, serial(d))
				n.maker.install(serial(d))
			}
		}
	}
	flags, secret, err := n.maker.open(ctx, n.port+mqttPort)
	err = errors.Join(err, os.WriteFile(n.dir+".thermostats", thermostats, 0o600), os.WriteFile(n.dir+".secret", secret, 0o600),
		execute(ctx, n.binary, "credential", "export", "--profile", n.run.profile, "--out", n.dir+".passwords"))
	if err != nil {
		return err
	}
	driver := string(n.maker.kind())
	return execute(ctx, n.binary, append([]string{
		"bridge", "account", driver, "--dir", n.dir, "--driver", driver, "--requests-per-min", "300",
		"--thermostats", n.dir + ".thermostats", "--secret-file", n.dir + ".secret", "--passwords", n.dir + ".passwords",
	}, flags...)...)
}

func serial(d *audit.Device) string { return fmt.Sprint("serial-", d.ID) }

// ecobee is the project's stand-in, which was written from ecobee's pages and apart from the driver.
type ecobee struct{ *cloud.Ecobee }

func newEcobee(seed uint64) ecobee {
	e := ecobee{cloud.NewEcobee(seed, time.UTC)}
	e.Change(func(c *cloud.Conditions) {
		*c = cloud.Conditions{Delay: protocol.Millis(cloudDelay.Milliseconds()), LossPct: 3, FailurePct: 2, PerMinute: 300}
	})
	return e
}

func (ecobee) kind() audit.Kind    { return audit.Ecobee }
func (e ecobee) install(id string) { e.Install(id, cloud.Thermostat{HeatPump: true}) }
func (e ecobee) setDown(down bool) { e.Change(func(c *cloud.Conditions) { c.Down = down }) }

func (e ecobee) open(ctx context.Context, _ int) ([]string, []byte, error) {
	server := httptest.NewServer(e.Ecobee)
	context.AfterFunc(ctx, server.Close)
	return []string{"--url", server.URL}, e.Secret(), nil
}

func (e ecobee) live(now time.Time, id string, m world.Moment) (holds []protocol.Hold) {
	for _, entry := range e.Live(protocol.InstantOf(now), id, m) {
		holds = append(holds, entry.Hold)
	}
	return holds
}

// thermostat is one that takes only timed holds, and ends them by its own clock.
type thermostat struct {
	maker     maker
	log       *audit.Device
	wall      device.Thermostat
	stages    device.Stages
	ticked    time.Time
	dismissed bool // its resident is doing that in this tick
}

func (t *thermostat) watts() protocol.Watts { return heatPump.Draw(t.stages) }

// tick goes in whole ticks, so that no five minutes have more run time than that. It logs each change in what is stored.
func (t *thermostat) tick(h *home) {
	for ; h.now.Sub(t.ticked) >= tick; t.dismissed = false {
		t.ticked = t.ticked.Add(tick)
		holds := t.maker.live(t.ticked, serial(t.log), world.Moment{
			Room: h.room(), Stages: t.stages, Lasts: protocol.Millis(tick.Milliseconds()), Up: !h.silent, Overridden: t.dismissed,
		})
		t.log.Show(audit.Shown{At: h.now, Holds: holds, Dismissed: t.dismissed})
	}
	room := h.room()
	room.Setpoint -= t.log.OffsetAt(h.now)
	t.stages = t.wall.Step(h.timer(), room)
}
