package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/device"
	"northmere.example/rebound/device/link"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// On the cluster's clock.
const (
	tick            = 10 * time.Second
	meanToOverride  = 12 * time.Hour // of holding a plan
	meanToReboot    = 12 * time.Hour
	meanToSilence   = 95 * time.Minute // with the next, 5% are unreachable
	meanSilence     = 5 * time.Minute
	clockErrorBound = 2 * protocol.Second
)

// home is a house, its twin and its devices. All that happens to it holds its mutex.
type home struct {
	run    *run
	number int64
	log    *audit.Home
	watts  atomic.Int32 // for the meter

	mutex       sync.Mutex
	stopped     bool
	random      *rand.Rand
	now         time.Time
	house, twin house
	heater      device.Heater
	battery     device.Battery
	units       []*unit // the heater's, then the battery's if it has one
	silent      bool
}

func (r *run) startHomes(ctx context.Context, running *sync.WaitGroup) error {
	passwords := map[string]string{}
	scope := schema.Scope{r.prefix + steadyRegion, r.prefix + spareRegion, r.prefix + busyRegion}
	err := r.admin.Credentials(ctx, schema.CredentialsRequest{Scope: scope}, func(c schema.Credential) error {
		passwords[c.Device] = c.Password
		return nil
	})
	if err != nil {
		return err
	}
	dialer, err := link.NewDialer(link.Config{Gateways: strings.Split(r.gateways, ","), TLS: r.trust(), KeepAlive: 10 * time.Second})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, dialer.Close)
	homes := map[*audit.Transformer][]*home{}
	for i, t := range r.history.Transformers {
		for j, log := range t.Homes {
			log.DrawnWh, log.TwinWh = map[protocol.Minute]float64{}, map[protocol.Minute]float64{}
			h := &home{run: r, number: int64(i*homesPerTransformer + j), log: log, random: r.random(log.ID), now: r.clock.now()}
			h.house = newHouse(h.random)
			h.twin = h.house
			for _, deviceLog := range log.Devices {
				h.units = append(h.units, &unit{home: h, log: deviceLog, dialer: dialer, password: passwords[deviceLog.ID], asked: map[uint64]time.Time{}})
			}
			if err := h.boot(); err != nil {
				return err
			}
			h.heater.Thermostat.Running, h.heater.Thermostat.Calling = h.house.heating, h.house.heating
			homes[t] = append(homes[t], h)
			running.Go(func() { h.live(ctx) })
		}
	}
	running.Go(func() { r.feedMeters(ctx, homes) })
	return nil
}

func (r *run) trust() *tls.Config {
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM([]byte(r.config.CAPEM))
	return &tls.Config{RootCAs: authorities, ServerName: "gateway.rebound.invalid"}
}

// timer is the devices' timer, which here runs true.
func (h *home) timer() protocol.Millis {
	return protocol.Millis(h.now.Sub(h.run.clock.start).Milliseconds()) + protocol.Hour
}

// boot starts the devices from what they last saved. One time in four they have lost their clocks.
func (h *home) boot() (err error) {
	boot := device.Boot{Timer: h.timer(), Tick: protocol.Millis(tick.Milliseconds())}
	if h.random.IntN(4) > 0 {
		boot.Clock, boot.ClockError = protocol.InstantOf(h.now), clockErrorBound
	}
	boot.Store, boot.Memory = h.units[0], h.units[0].memory
	h.units[0].follower = &h.heater.Follower
	if h.heater, err = device.NewHeater(heatPump, boot); err != nil || len(h.units) == 1 {
		return err
	}
	boot.Store, boot.Memory = h.units[1], h.units[1].memory
	h.units[1].follower = &h.battery.Follower
	h.battery, err = device.NewBattery(battery, boot)
	return err
}

func (h *home) live(ctx context.Context) {
	period := h.run.clock.real(tick)
	for wait := rand.N(period); sleep(ctx, wait); wait = period {
		h.do(h.tick)
	}
	h.do(func() { h.stopped = true })
}

// do brings the house up to the present, and then acts.
func (h *home) do(act func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.stopped {
		return
	}
	now := h.run.clock.now()
	passed, minute := now.Sub(h.now), protocol.InstantOf(h.now).Minute()
	h.now = now
	h.house.warm(h.units[0].watts, passed)
	h.log.DeepestC = max(h.log.DeepestC, setpointC-h.house.indoorC)
	h.log.TwinWh[minute] += float64(h.twin.followThermostat(passed)) * passed.Hours()
	for _, u := range h.units {
		wh := float64(u.watts) * passed.Hours()
		h.log.DrawnWh[minute] += wh
		u.drawnWh, u.suppliedWh = u.drawnWh+max(wh, 0), u.suppliedWh+max(-wh, 0)
	}
	act()
}

func (h *home) tick() {
	h.meddle()
	heating := heatPump.Draw(h.heater.Step(h.timer(), h.room()))
	h.units[0].draw(heating)
	total := heating
	for _, u := range h.units[1:] {
		u.draw(h.battery.Step(h.timer(), h.charge()))
		total += u.watts
	}
	h.watts.Store(int32(total))
	outage := h.run.outage.Load()
	for _, u := range h.units {
		u.connect(outage == 0 || h.number%outage != 0)
		// Gateways take one packet a second from a device, however fast the clock runs.
		if h.now.Sub(u.reported) >= max(tick*9/10, time.Duration(1.5*h.run.clock.speed)*time.Second) {
			u.report()
		}
	}
}

// meddle lets silences, overrides and reboots happen.
func (h *home) meddle() {
	happens := func(mean time.Duration) bool { return h.random.Float64() < float64(tick)/float64(mean) }
	switch {
	case h.run.calm.Load():
		h.silent = false
	case h.silent && happens(meanSilence), !h.silent && happens(meanToSilence):
		h.silent = !h.silent
	case happens(meanToOverride):
		for _, u := range h.units {
			if u.follower.Override(h.timer(), 0) {
				u.report()
			}
		}
	case happens(meanToReboot):
		if err := h.boot(); err != nil {
			h.run.incident(audit.Interface, "%s cannot restart from its own memory: %v", h.log.ID, err)
		}
	}
}

func (h *home) room() device.Room {
	return device.Room{Indoor: protocol.CentiC(h.house.indoorC * 100), Setpoint: setpointC * 100}
}

func (h *home) charge() device.Charge {
	const restingWh = batteryWh * 0.9
	u := h.units[1]
	stored := protocol.WattHours(restingWh + 0.9*u.drawnWh - u.suppliedWh)
	return device.Charge{Stored: stored, Resting: restingWh, Reserve: reserveWh, HomeLoad: otherWatts + h.units[0].watts}
}
