// Package sunspec drives home batteries by SunSpec's storage model, 124, over Modbus TCP.
// Every limit is given with a revert timer, so a battery whose hub has died goes back to its own programme.
package sunspec

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/simonvetter/modbus"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// usualMeterUnit is where Fronius puts the grid's meter.
const usualMeterUnit = 200

// place is where an inverter and the grid's meter answer.
type place struct {
	host        string
	unit, meter uint8
}

// parse reads HOST[:PORT][/UNIT[/METER_UNIT]].
func parse(address string) (p place, err error) {
	wrong := fmt.Errorf("--sunspec must be like 192.168.1.30:502/1/200, with the inverter's unit and its meter's; %q is not", address)
	u, err := url.Parse("tcp://" + address)
	if err != nil || u.Hostname() == "" {
		return p, wrong
	}
	p = place{host: net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "502")), unit: 1, meter: usualMeterUnit}
	for i, text := range strings.FieldsFunc(u.Path, func(c rune) bool { return c == '/' }) {
		unit, err := strconv.ParseUint(text, 10, 8)
		if err != nil || i > 1 {
			return p, wrong
		}
		*[]*uint8{&p.unit, &p.meter}[i] = uint8(unit)
	}
	return p, nil
}

func (p place) String() string { return fmt.Sprintf("%s/%d/%d", p.host, p.unit, p.meter) }

// Inverters is a driver.Driver.
type Inverters struct {
	places []place
	opened []*battery
	now    func() time.Time
}

// New takes the inverters' addresses, with commas between. Modbus cannot find devices by itself.
func New(addresses string, now func() time.Time) (*Inverters, error) {
	all := Inverters{now: now}
	for address := range strings.SplitSeq(addresses, ",") {
		p, err := parse(strings.TrimSpace(address))
		if err != nil {
			return nil, err
		}
		all.places = append(all.places, p)
	}
	return &all, nil
}

// List implements driver.Driver.
func (all *Inverters) List(context.Context) (found []driver.Found, failed error) {
	for _, p := range all.places {
		b := &battery{place: p, now: all.now}
		if err := b.connect(); err != nil {
			failed = errors.Join(failed, err)
			continue
		}
		common, _ := b.find(1).read(b.client) // a name is not needed
		f := driver.Found{Address: p.String(), Name: cmp.Or(common.text(48, 16), p.String()), Model: common.text(0, 16) + " " + common.text(16, 16), Kind: driver.Battery}
		if _, err := b.read(); err != nil {
			f.Unfit = err.Error()
		}
		b.hangUp()
		found = append(found, f)
	}
	return found, failed
}

// Open implements driver.Driver.
func (all *Inverters) Open(target driver.Target) driver.Port {
	p, _ := parse(target.Address) // List wrote it
	all.opened = append(all.opened, &battery{place: p, now: all.now})
	return all.opened[len(all.opened)-1]
}

// Close implements driver.Driver.
func (all *Inverters) Close() {
	for _, b := range all.opened {
		b.hangUp()
	}
}

// connect finds the models afresh on each connection, since an update of the firmware can move them.
func (b *battery) connect() error {
	if b.client != nil {
		return nil
	}
	client, err := modbus.NewClient(&modbus.ClientConfiguration{URL: "tcp://" + b.host, Timeout: driver.Patience / 2, Logger: log.New(io.Discard, "", 0)})
	if err == nil {
		err = client.Open()
	}
	if err == nil {
		b.client = client
		b.models, err = walk(client, b.unit)
	}
	if err == nil {
		err = b.findLease()
	}
	if err != nil {
		b.hangUp()
		return fmt.Errorf("the inverter at %s: %w; check --sunspec, and that its Modbus TCP is on", b.host, err)
	}
	if b.find(meters...).id == 0 {
		theirs, _ := walk(client, b.meter) // reading says that there is no meter
		b.models = append(b.models, theirs...)
	}
	return nil
}

// findLease allows for Fronius, which restarts its timer at any message. The hub's readings then keep a short one
// running, and that still runs out between another program's polls.
func (b *battery) findLease() error {
	const twoReadings = 4
	common, err := b.find(1).read(b.client)
	b.lease = uint16(driver.Lease / protocol.Second)
	if b.readsRenew = strings.Contains(strings.ToLower(common.text(0, 16)), "fronius"); b.readsRenew {
		b.lease = twoReadings
	}
	return err
}

func (b *battery) hangUp() {
	if b.client != nil {
		_ = b.client.Close()
		b.client = nil
	}
}
