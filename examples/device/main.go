// Command device is a complete heat pump thermostat for a rebound dispatcher,
// with a make-believe house in place of the hardware. Press Enter to override.
//
//	REBOUND_DEVICE_PASSWORD=... go run ./examples/device -id ID -ca ca.pem -gateways HOST:PORT
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/device/link"
	"northmere.example/rebound/protocol"
)

const (
	tick           = protocol.Second
	reportInterval = 10 * time.Second
)

var spec = device.HeaterSpec{Rated: 3000, Deadband: 100, MinRun: 5 * protocol.OneMinute, MinRest: 5 * protocol.OneMinute}

func main() {
	id := flag.String("id", "", "the device's id")
	authority := flag.String("ca", "ca.pem", "the cluster's certificate authority")
	gateways := flag.String("gateways", "127.0.0.1:8883", "gateway addresses, separated by commas")
	state := flag.String("state", "device-state", "directory that stands for flash memory; deleting it is a factory reset")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, *id, os.Getenv("REBOUND_DEVICE_PASSWORD"), *authority, strings.Split(*gateways, ","), *state)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, id, password, authority string, gateways []string, state string) error {
	if id == "" || password == "" {
		return errors.New("give -id, and the password in REBOUND_DEVICE_PASSWORD")
	}
	t, err := boot(state)
	if err != nil {
		return err
	}
	if dialer, err := newDialer(authority, gateways); err != nil {
		log.Printf("heating with no link, until a restart: %v", err)
	} else {
		defer dialer.Close()
		t.link = dialer.Open(id, password, link.Handler{Up: t.up, Receive: t.receive, Down: func(cause error) { log.Print(cause) }})
	}
	go func() {
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			t.overrides <- struct{}{}
		}
	}()
	t.loop(ctx)
	return nil
}

func newDialer(authority string, gateways []string) (*link.Dialer, error) {
	certificate, err := os.ReadFile(authority)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificate) {
		return nil, fmt.Errorf("%s holds no certificate", authority)
	}
	return link.NewDialer(link.Config{Gateways: gateways, TLS: &tls.Config{RootCAs: roots}})
}

// thermostat is the host that package device asks for. Only loop's goroutine touches the heater.
type thermostat struct {
	heater device.Heater
	house  *house
	link   *link.Link
	booted time.Time

	downlinks      chan protocol.Downlink
	ups, overrides chan struct{}
}

func boot(state string) (*thermostat, error) {
	// No failure of storage may keep the house from being heated.
	store := device.FileStore(filepath.Join(state, "memory.json"))
	folderErr := os.MkdirAll(state, 0o700)
	memory, err := store.Load()
	house, meterErr := openHouse(filepath.Join(state, "meter"))
	if err := errors.Join(folderErr, err, meterErr); err != nil {
		log.Printf("storage has failed: %v", err)
	}
	t := &thermostat{house: house, booted: time.Now(), downlinks: make(chan protocol.Downlink, 16), ups: make(chan struct{}, 1), overrides: make(chan struct{})}
	t.heater, err = device.NewHeater(spec, device.Boot{
		Tick: tick, Store: store, Memory: memory, Clock: protocol.InstantOf(t.booted), ClockError: 30 * protocol.Second,
		Without: protocol.PicksUp, // it cannot tell when its power failed; one that can sets PowerLost
	})
	return t, err
}

// timer never runs backwards, whatever happens to the wall clock.
func (t *thermostat) timer() protocol.Millis {
	return protocol.Millis(time.Since(t.booted).Milliseconds())
}

func (t *thermostat) up() {
	log.Print("connected")
	offer(t.ups, struct{}{})
}

func (t *thermostat) receive(payload []byte) {
	if downlink, err := protocol.DecodeDownlink(payload); err != nil {
		log.Printf("ignoring a downlink: %v", err)
	} else {
		offer(t.downlinks, downlink)
	}
}

// offer never blocks the link. The dispatcher repeats whatever matters.
func offer[T any](to chan T, value T) {
	select {
	case to <- value:
	default:
	}
}

func (t *thermostat) loop(ctx context.Context) {
	steps, reports := time.Tick(tick.Duration()), time.Tick(reportInterval)
	for {
		report := false
		select {
		case <-ctx.Done():
			return
		case <-steps:
		case <-reports:
			report = true
		case <-t.ups:
			report = true
		case downlink := <-t.downlinks:
			report = t.heater.Receive(t.timer(), &downlink)
		case <-t.overrides:
			report = t.heater.Override(t.timer(), 0)
		}
		t.house.drive(spec.Draw(t.heater.Step(t.timer(), t.house.room())))
		if report && t.link != nil {
			t.report()
		}
	}
}

func (t *thermostat) report() {
	room := t.house.room()
	r := protocol.Report{Power: t.house.power, Drawn: t.house.readMeter(), Indoor: room.Indoor, Setpoint: room.Setpoint}
	t.heater.FillReport(t.timer(), &r)
	_ = t.link.Send(protocol.AppendReport(nil, &r)) // offline, the plan goes on and the next report says it all
	log.Printf("%.2f °C, %d W, holding plan %d, mode %d", r.Indoor.C(), r.Power, r.Held, r.Mode)
}
