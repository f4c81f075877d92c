package steward

import (
	"cmp"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// charger is given its plan as a schedule, which it keeps on its own clock.
type charger struct {
	spec    Spec
	charger device.Charger
	keeper  *keeper
	courier courier

	offer protocol.Watts
	sent  protocol.Schedule
	epoch protocol.Instant // by that schedule, when the timer read zero
	stint stint
	// drewAt is when the car last drew power, restedAt when its session was suspended, and learnedAt when its end taught EndsSessions.
	// untoldAt is when the charger ceased to say whether there is a car. Each may be zero.
	drewAt, restedAt, learnedAt, untoldAt protocol.Millis
	// The last time in which it may have changed cars unseen was from lostAt until foundAt.
	lostAt, foundAt protocol.Millis
	// unservedAt is since when a car has had no session at a charger that begins none, or zero.
	unservedAt protocol.Millis
	setbacks   setbacks
	// ended says that the car was last seen with no session.
	ended bool
	// stalled says that the car waits for the hub to begin a session. One was last asked for at startedAt.
	stalled, catchingUp  bool
	startedAt, startWait protocol.Millis
	// guessed says that the session which it replaced may yet prove to be one that its resident stopped, and mistaken that it has.
	guessed, mistaken   bool
	stoppedAt, stopWait protocol.Millis
}

func newCharger(spec Spec, boot device.Boot, k *keeper) (equipment, *device.Follower, error) {
	follower, err := device.NewCharger(device.ChargerSpec{Rated: spec.Rated, Least: spec.Least}, boot)
	c := &charger{spec: spec, charger: follower, keeper: k, courier: courier{keeper: k}, offer: spec.Rated}
	return c, &c.charger.Follower, err
}

func (c *charger) observe(timer protocol.Millis, r *driver.Reading) (power protocol.Watts, turned bool) {
	c.courier.see(r)
	running := c.sent.At(c.epoch.Add(timer).Minute())
	if running == 0 || running == protocol.Free || c.courier.waiting() {
		running = c.spec.Rated
	}
	power = drawOf(r, running, r.Car == driver.Charging || r.Car == driver.Untold && c.keeper.Visit.Since != 0 && c.offer > 0)
	c.watchCar(timer, r, power)
	c.catchingUp = r.CatchingUp
	if c.stalled = c.wantsSession(timer, r); !c.keeper.Visit.Paused && c.unservedAt == 0 && !c.keeper.Visit.Declined {
		c.startWait = 0 // but not for a full car, whose charger may end every session
	}
	return power, false
}

func (c *charger) step(timer protocol.Millis, _ *driver.Reading, power protocol.Watts) protocol.Watts {
	k := c.keeper
	v, now := &k.Visit, k.now(timer)
	since := cmp.Or(v.Since, now) // an empty charger's schedule must suit a car that comes now
	car := device.Car{
		Plugged: v.Since != 0, Full: v.Declined, FullGuessed: true, NeverPause: k.EndsSessions,
		Power: power, Most: cmp.Or(v.Most, k.CarMost), Stayed: now.Sub(since), Given: protocol.WattHours(v.Given),
	}
	car.DueIn, car.HasDue = c.dueIn(since, now)
	c.offer = c.charger.Step(timer, car)
	return c.offer
}

// TimeOfDay is the layout of Spec.ReadyBy.
const TimeOfDay = "15:04"

// dueIn returns the time until the first ReadyBy of the car's stay.
func (c *charger) dueIn(came, now protocol.Instant) (protocol.Millis, bool) {
	clock, err := time.Parse(TimeOfDay, c.spec.ReadyBy)
	if err != nil {
		return 0, false
	}
	return protocol.InstantOf(nextTimeOfDay(clock, came.Time(), time.Local)).Sub(now), true
}

// nextTimeOfDay returns when clocks first reach a time of day, from a moment on.
func nextTimeOfDay(clock, from time.Time, zone *time.Location) time.Time {
	year, month, day := from.In(zone).Date()
	for wall := time.Date(year, month, day, clock.Hour(), clock.Minute(), 0, 0, time.UTC); ; wall = wall.AddDate(0, 0, 1) {
		for _, at := range append([]time.Time{localtime.Reached(wall, zone)}, localtime.Moments(wall, zone)...) {
			if !at.Before(from) {
				return at
			}
		}
	}
}

func (c *charger) order(timer protocol.Millis, leaving bool) (driver.Order, bool) {
	offers, now, dated := c.charger.Ahead(timer, c.offer)
	if leaving {
		offers = nil
	}
	_, changed := offers.FirstDifference(c.sent, now.Minute())
	serial, send := c.courier.send(timer, changed, len(offers) > 0, leaving)
	start := c.stalled && (c.offer > 0 && !c.catchingUp || leaving) && timer >= c.startedAt+c.startWait
	if start {
		serial, send, c.startedAt, c.startWait = c.courier.serial, true, timer, backOff(c.startWait)
		c.guessed, c.stopWait = c.keeper.Visit.Rested, 0
	}
	stop := c.mistaken && timer >= c.stoppedAt+c.stopWait
	if stop {
		serial, send, c.stoppedAt, c.stopWait = c.courier.serial, true, timer, backOff(c.stopWait)
	}
	if send {
		c.sent, c.epoch = offers, now.Add(-timer)
	}
	return driver.Order{Serial: serial, Offers: offers, Now: now, Dated: dated, Start: start, Stop: stop}, send
}

func (c *charger) waiting() bool { return c.courier.waiting() }

func (c *charger) doubting() bool { return false }

func (c *charger) fill(timer protocol.Millis, _ *driver.Reading, report *protocol.Report) {
	c.charger.FillReport(timer, report)
}
