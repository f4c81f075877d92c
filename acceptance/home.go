package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"math/rand/v2"
	"slices"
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
	meanToOverride  = 12 * time.Hour  // of holding a plan
	winterOverride  = 200 * time.Hour // in place of that, since plans are then held all day
	meanToReboot    = 12 * time.Hour
	meanToSilence   = 95 * time.Minute // with the next, 5% are unreachable
	meanSilence     = 5 * time.Minute
	clockErrorBound = 2 * protocol.Second
)

// home is a house, its twins and its devices. All that happens to it holds its mutex.
type home struct {
	run    *run
	number int64
	log    *audit.Home
	street *street
	habits habits
	watts  atomic.Int32 // for the meter

	mutex   sync.Mutex
	stopped bool
	random  *rand.Rand
	now     time.Time
	moment  moment
	house   house
	twins   []house     // with no plans. All but the first start elsewhere in their cycles
	units   []*unit     // the heater's comes first
	timed   *thermostat // in place of any unit
	silent  bool
	off     time.Time // since when its devices have had no power, or its hub has been dead
}

func (r *run) passwords(ctx context.Context) (map[string]string, error) {
	passwords := map[string]string{}
	err := r.admin.Credentials(ctx, schema.CredentialsRequest{Scope: r.regions()}, func(c schema.Credential) error {
		passwords[c.Device] = c.Password
		return nil
	})
	return passwords, err
}

func (r *run) startHomes(ctx context.Context, running *sync.WaitGroup) error {
	passwords, err := r.passwords(ctx)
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
		behind := &street{Transformer: t}
		r.streets = append(r.streets, behind)
		for j, log := range t.Homes {
			log.DrawnWh, log.TwinWh = map[protocol.Minute]float64{}, map[protocol.Minute]float64{}
			h := &home{run: r, number: int64(i*homesPerTransformer + j), log: log, random: r.random(log.ID), now: r.clock.now()}
			h.street, h.habits = behind, r.habitsOf(log)
			h.house, h.moment = newHouse(h.random, h.habits, h.now), h.habits.at(h.now)
			h.house.plugged = h.moment.car != visit{} // and full
			h.twins = []house{h.house}
			for r.winter && len(h.twins) < audit.Twins {
				twin := newHouse(h.random, h.habits, h.now)
				twin.plugged = h.house.plugged
				h.twins = append(h.twins, twin)
			}
			homes[t] = append(homes[t], h)
			if i := slices.IndexFunc(r.makers, func(m maker) bool { return log.Has(m.kind()) }); i >= 0 {
				wall := device.Thermostat{Spec: heatPump, Running: h.house.heating, Calling: h.house.heating}
				h.timed = &thermostat{maker: r.makers[i], log: log.Devices[0], wall: wall, ticked: h.now.Truncate(tick)}
				running.Go(func() { h.live(ctx) })
				continue
			}
			for _, deviceLog := range log.Devices {
				h.units = append(h.units, &unit{home: h, log: deviceLog, equipment: newEquipment(deviceLog.Kind), dialer: dialer, password: passwords[deviceLog.ID], asked: map[uint64]time.Time{}})
			}
			if err := h.boot(time.Time{}); err != nil {
				return err
			}
			switch e := h.units[0].equipment.(type) {
			case *heater:
				e.Thermostat.Running, e.Thermostat.Calling = h.house.heating, h.house.heating
			case *hubHeater:
				e.wall.Running, e.wall.Calling = h.house.heating, h.house.heating
			}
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

// boot starts the devices from what they last saved. They have lost their clocks one time in four, and always with their power.
func (h *home) boot(powerLost time.Time) (err error) {
	boot := device.Boot{Timer: h.timer(), Tick: protocol.Millis(tick.Milliseconds())}
	if !powerLost.IsZero() {
		boot.PowerLost = protocol.InstantOf(powerLost)
	} else if h.random.IntN(4) > 0 {
		boot.Clock, boot.ClockError = protocol.InstantOf(h.now), clockErrorBound
	}
	for _, u := range h.units {
		boot.Store, boot.Memory = u, u.memory
		if u.follower, err = u.equipment.boot(boot); err != nil {
			return err
		}
	}
	return nil
}

func (h *home) reboot(powerLost time.Time) {
	if err := h.boot(powerLost); err != nil {
		h.run.incident(audit.Interface, "%s cannot restart from its own memory: %v", h.log.ID, err)
	}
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
	from, passed, minute := h.now, now.Sub(h.now), protocol.InstantOf(h.now).Minute()
	h.now, h.moment = now, h.habits.at(now)
	h.moment.dark = h.street.Dark.Cover(now)
	if h.house.plugged && h.moment.car == (visit{}) {
		h.log.CarLackedWh = append(h.log.CarLackedWh, h.house.carNeedsWh-h.twins[0].carNeedsWh)
	}
	h.house.take(h.supply(), h.moment, passed)
	h.log.DeepestC, h.log.WarmestC = max(h.log.DeepestC, setpointC-h.house.indoorC), max(h.log.WarmestC, h.house.indoorC-setpointC)
	var twins [audit.Twins]supply
	for i := range h.twins {
		twins[i] = h.twins[i].runFree(h.moment, passed)
	}
	var drawnWh float64
	if h.timed != nil {
		drawnWh = float64(h.timed.watts()) * passed.Hours()
	}
	for _, u := range h.units {
		wh := float64(u.watts) * passed.Hours()
		drawnWh += wh
		u.drawnWh, u.suppliedWh = u.drawnWh+max(wh, 0), u.suppliedWh+max(-wh, 0)
	}
	if h.run.winter {
		h.measure(from, passed, twins)
	} else {
		h.log.DrawnWh[minute] += drawnWh
		h.log.TwinWh[minute] += float64(twins[0].total()) * passed.Hours()
	}
	act()
}

func (h *home) supply() (s supply) {
	if h.timed != nil {
		s.heat = h.timed.watts()
	}
	for _, u := range h.units {
		switch u.log.Kind {
		case audit.Heater, audit.HubHeater:
			s.heat = u.watts
		case audit.Tank:
			s.tank = u.watts
		case audit.Charger:
			s.car = u.watts
		}
	}
	return s
}

func (h *home) hubDead() bool { return h.log.HubDead.Cover(h.now) }

// lapse passes a tick with no power, or with a dead hub, whose thermostat goes on by itself.
func (h *home) lapse() {
	if h.off.IsZero() {
		h.off = h.now
	}
	for _, u := range h.units {
		u.connect(false)
		if u.watts = 0; !h.moment.dark {
			u.watts = u.equipment.step(u)
		}
	}
}

// revive ends a lapse.
func (h *home) revive() {
	if h.street.Dark.Cover(h.off) {
		h.reboot(h.off)
		h.silent = true // its router takes a while
	} else {
		h.reboot(time.Time{})
	}
	h.off = time.Time{}
}

func (h *home) tick() {
	if h.moment.dark || h.hubDead() {
		h.lapse()
		return
	}
	if h.off.IsZero() {
		h.meddle()
	} else {
		h.revive()
	}
	var total protocol.Watts
	if h.timed != nil {
		h.timed.tick(h)
		total = h.timed.watts()
	}
	for _, u := range h.units {
		u.draw(u.equipment.step(u))
		total += u.watts
	}
	h.checkAppliances()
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
	case h.run.winter && happens(winterOverride), !h.run.winter && happens(meanToOverride):
		if h.timed != nil {
			h.timed.dismissed = h.timed.log.OffsetAt(h.now) > 0
		}
		for _, u := range h.units {
			if u.follower.Override(h.timer(), 0) {
				u.report()
			}
		}
	case happens(meanToReboot):
		h.reboot(time.Time{})
	}
}

func (h *home) room() device.Room {
	return device.Room{Indoor: protocol.CentiC(h.house.indoorC * 100), Setpoint: setpointC * 100}
}
