// Package steward follows plans on behalf of one device that cannot. Package device says what the plan allows. A steward
// turns that into orders, checks that they are obeyed, and tells the resident's doings from its own.
//
// It has no I/O, clock or goroutine. Its host passes each reading to Observe and carries out the order that comes back,
// calls Step every second, and moves downlinks and reports. Stewards are not safe for concurrent use.
package steward

import (
	"errors"
	"fmt"
	"math"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

const (
	// lead is how early a cap is applied, so that the order has reached the device when the cap begins.
	lead = 10 * protocol.Second
	// A device that has not been read for staleAfter is out of reach.
	staleAfter = 30 * protocol.Second
	// patience is how long a device may disobey before the dispatcher is told. Its meter can lag by a minute.
	patience = 90 * protocol.Second

	// A device that draws no more than a standbyShare of its rating is idle.
	standbyShare = 50

	unlimited protocol.Watts = math.MaxInt32
)

// Spec describes a device by its nameplate.
type Spec struct {
	Kind     driver.Kind     `json:"kind"`
	Rated    protocol.Watts  `json:"rated_w"`
	Strips   protocol.Watts  `json:"strips_w,omitempty"`
	Deadband protocol.CentiC `json:"deadband_centi_c,omitempty"`
	MinRun   protocol.Millis `json:"min_run_ms,omitempty"`
	// Capacity is what a battery holds, or a tank above cold water when it is Hot. It heats by itself at RestartsAt, unless it says otherwise.
	Capacity   protocol.WattHours `json:"capacity_wh,omitempty"`
	Hot        protocol.CentiC    `json:"hot_centi_c,omitempty"`
	RestartsAt protocol.CentiC    `json:"restarts_at_centi_c,omitempty"`
	// Least is the lowest power that a charger can offer.
	Least protocol.Watts `json:"least_w,omitempty"`
	// ReadyBy is the time of day, in the hub's zone, by which its car must be charged, or empty.
	ReadyBy   string `json:"ready_by,omitempty"`
	MayExport bool   `json:"may_export,omitempty"`
}

// Check says why a device that gives a reading could not be held safely, if it could not.
func (spec *Spec) Check(r *driver.Reading) error {
	switch {
	case spec.Kind != driver.Thermostat && spec.Kind != driver.Tank:
	case !r.Temperature.Known:
		return errors.New("it gives no temperature; if it has just been installed, try again in a few minutes")
	case spec.Kind == driver.Tank && r.On.Known && spec.restartsAt(r) < coolestRestart:
		return fmt.Errorf("if the hub died it would stay off; set it to heat by itself at %.0f °C or more", coolestRestart.C())
	}
	return nil
}

// equipment is what differs among the kinds of device.
type equipment interface {
	// observe takes a reading, and returns the power that the device draws, and whether its resident has undone an order.
	observe(timer protocol.Millis, r *driver.Reading) (power protocol.Watts, turned bool)
	// step follows the plan, and returns the most that the device should draw.
	step(timer protocol.Millis, r *driver.Reading, power protocol.Watts) (limit protocol.Watts)
	// order returns what to tell the device now, if anything. With leaving, that is to behave as if there were no hub.
	order(timer protocol.Millis, leaving bool) (driver.Order, bool)
	// waiting reports whether the device has yet to take its last order.
	waiting() bool
	// doubting reports whether it shows a change that may yet prove to be its resident's.
	doubting() bool
	// fill completes a report.
	fill(timer protocol.Millis, r *driver.Reading, report *protocol.Report)
}

// Steward looks after one device.
type Steward struct {
	spec      Spec
	follower  *device.Follower
	equipment equipment
	keeper    keeper

	reading driver.Reading
	power   protocol.Watts
	readAt  protocol.Millis
	read    bool
	leaving bool
	// limit is the most that it should draw, and held says that it may be other than as its resident had it.
	limit protocol.Watts
	held  bool
	// watched is when its setting was last seen with no change in doubt.
	watched protocol.Instant
	// freedUntil is the end of the override with which it started.
	freedUntil protocol.Minute
	// offered is the largest cap of the last plan that it was sent.
	offered protocol.Watts

	// wrong says that the device is not doing as it was told, and changed when that began or ended.
	// defied says that it lasted, and disobeys that it did or that the device cannot be held for now.
	wrong, defied, disobeys bool
	changed                 protocol.Millis
	news                    bool
}

// New starts a steward.
func New(spec Spec, start Start) (*Steward, error) {
	s := &Steward{spec: spec, keeper: keeper{Kept: start.Kept, store: start.Keep}}
	if start.Boot != s.keeper.Boot {
		s.meterLastRun()
	}
	boot := s.keeper.boot(start)
	s.watched, s.freedUntil = s.keeper.now(s.keeper.Seen), start.Memory.OverrideUntil
	var err error
	switch spec.Kind {
	case driver.Thermostat:
		s.equipment, s.follower, err = newThermostat(spec, boot, &s.keeper)
	case driver.Tank:
		s.equipment, s.follower, err = newTank(spec, boot, &s.keeper)
	case driver.Charger:
		s.equipment, s.follower, err = newCharger(spec, boot, &s.keeper)
	case driver.Battery:
		s.equipment, s.follower, err = newBattery(spec, boot, &s.keeper)
	default:
		err = fmt.Errorf("%q is no kind of device that this hub knows", spec.Kind)
	}
	s.keeper.store = func(k *Kept) error {
		s.follower.Flush() // an override is stored before the change that made it is forgotten
		return start.Keep(k)
	}
	return s, err
}

// Observe takes a reading, and returns the order that should follow it, if any.
func (s *Steward) Observe(timer protocol.Millis, r driver.Reading) (driver.Order, bool) {
	if r.Early {
		return driver.Order{}, false
	}
	k := &s.keeper
	if k.unwatched = 0; !s.InReach(timer) {
		k.unwatched = max(timer-k.Seen, 1)
	}
	s.keepTime(timer)
	if settable := (driver.Settable{Least: r.Scale.Least, Most: r.Scale.Most}); settable != k.Settable {
		k.Settable, k.dirty = settable, true
	}
	power, turned := s.equipment.observe(timer, &r)
	r.Scale.Lacks = k.Dial.Lacks
	if turned && s.mayHaveBeenHeld(timer) {
		s.Override(timer)
	}
	if !s.equipment.doubting() {
		s.watched = k.now(timer)
	}
	s.news = s.news || !s.InReach(timer)
	s.meter(timer, &r, power)
	s.reading, s.power, s.readAt, s.read = r, power, timer, true
	s.Step(timer)
	return s.equipment.order(timer, s.leaving)
}

// mayHaveBeenHeld reports whether a change since the device was last watched can have come in the episode or pickup that it is in now.
func (s *Steward) mayHaveBeenHeld(timer protocol.Millis) bool {
	plan, now := s.Holds(), s.keeper.now(timer).Minute()
	if s.keeper.Dated && s.follower.Now(timer) == 0 && plan != nil && plan.OverrideEnd(now) <= s.freedUntil && !s.follower.PickingUp() {
		return false // with no clock, a change that is found again after a crash would free it for later episodes too
	}
	return s.follower.PickingUp() || plan != nil && (!s.keeper.Dated || now < plan.OverrideEnd(s.watched.Minute()) || plan.Caps.At(now) != protocol.Free)
}

// blind reports whether the device has lost the sensor without which it cannot be held.
func (s *Steward) blind() bool {
	r := &s.reading
	return !r.Temperature.Known && (s.spec.Kind == driver.Tank || s.spec.Kind == driver.Thermostat && r.Setpoint.Known && !r.Ungoverned)
}

// InReach reports whether the device has been read lately.
func (s *Steward) InReach(timer protocol.Millis) bool { return s.read && timer-s.readAt < staleAfter }

// Step follows the plan, and reports whether to send a report now.
func (s *Steward) Step(timer protocol.Millis) (reportNow bool) {
	if s.keepTime(timer); s.InReach(timer) {
		s.limit = s.equipment.step(timer, &s.reading, s.power)
		s.judge(timer, s.limit)
		if k := &s.keeper; k.PowerLost != 0 && !s.follower.PickingUp() {
			k.PowerLost = 0
			k.save()
		}
		// If the hub dies, its last report is how the operator knows that the device may be held.
		held := restrained(s.follower) || s.setBack()
		s.held, s.news = held, s.news || held != s.held
	}
	s.keeper.tick(timer)
	return s.news
}

// setBack reports whether a heater is held though no cap applies: just before one, or until it has taken its resident's setting again.
func (s *Steward) setBack() bool {
	t, ok := s.equipment.(interface{ holding() bool })
	return ok && s.limit == unlimited && s.follower.Mode() == protocol.ModeNormal && t.holding()
}

// judge decides whether the device obeys. Once it has not, only keeping to a cap or the end of its plan clears it.
func (s *Steward) judge(timer protocol.Millis, limit protocol.Watts) {
	const toleratedShare = 10
	over := s.power-s.spec.Rated/toleratedShare > limit
	if wrong := over || s.equipment.waiting(); wrong != s.wrong {
		s.wrong, s.changed = wrong, timer
	}
	switch lasted := timer - s.changed; {
	case s.wrong:
		s.defied = s.defied || lasted >= patience+s.spec.MinRun || s.equipment.waiting() && lasted >= patience
	case s.follower.Plan() == nil && !s.follower.PickingUp(), limit < s.spec.Rated && lasted >= patience:
		s.defied = false
	}
	disobeys := s.defied || (s.blind() || s.keeper.Dial.Lost) && (s.Holds() != nil || s.follower.PickingUp())
	if disobeys && !s.disobeys && s.equipment.waiting() {
		s.keeper.Dial.Lacks = nil // it may only have been deaf to them
	}
	s.disobeys, s.news = disobeys, s.news || disobeys != s.disobeys
}

// Override frees the device for its resident, and reports whether there was anything to override.
func (s *Steward) Override(timer protocol.Millis) bool {
	overrode := s.follower.Override(timer, 0)
	s.news = s.news || overrode
	return overrode
}

// Receive takes a downlink.
func (s *Steward) Receive(timer protocol.Millis, d protocol.Downlink) {
	if d.Plan != nil {
		if s.offered = d.Plan.RestartLoad(); !s.takes(timer, d.Plan) {
			d.Plan = nil
		}
	}
	s.news = s.follower.Receive(timer, &d) || s.news
}

// Report returns what to tell the dispatcher, or nil. Of a device that is out of reach nothing is known, so it falls silent.
// The report is valid until the next call on s.
func (s *Steward) Report(timer protocol.Millis) *protocol.Report {
	if s.news = false; !s.InReach(timer) || s.spec.Kind == driver.Tank && !s.keeper.Water.Known {
		return nil
	}
	s.keepTime(timer)
	r := &protocol.Report{Power: s.power}
	s.equipment.fill(timer, &s.reading, r)
	r.Abilities |= protocol.Tethered
	if s.setBack() {
		r.Mode = protocol.ModePlan
	}
	if s.disobeys && r.Fault == 0 {
		r.Fault = protocol.FaultDisobeys
	}
	if s.leaving && s.Left() {
		r.Abilities |= protocol.GivenBack
	}
	if (s.disobeys || r.Abilities.Has(protocol.GivenBack)) && r.Mode != protocol.ModeOverride {
		r.Mode = protocol.ModeNormal
	}
	s.keeper.account(timer, r)
	return r
}

// Leave has the steward give the device back to its resident, since the hub is about to stop.
// That is stored at once. A computer that shuts down may kill the hub before Stop, and its time off would then pass for a power cut.
func (s *Steward) Leave() {
	s.leaving, s.keeper.Stopped = true, true
	s.keeper.save()
}

// Left reports whether the device is as its resident had it.
func (s *Steward) Left() bool { return !s.keeper.Altered() }

// Settled reports whether it has been so for too long for that to be its bridge's echo.
func (s *Steward) Settled() bool { return s.Left() && !s.keeper.Dial.Ended.Unsure }

// Stop stores the last state of a hub that has stopped on purpose.
func (s *Steward) Stop() {
	k := &s.keeper
	k.Stopped, k.Drawn.Ceiling, k.Supplied.Ceiling = true, k.Drawn.shown, k.Supplied.shown
	k.save()
}

// SetReadyBy changes Spec.ReadyBy.
func (s *Steward) SetReadyBy(readyBy string) {
	if c, ok := s.equipment.(*charger); ok {
		c.spec.ReadyBy = readyBy
	}
}

// Learned returns what a charger's driver must be told again when it is opened.
func (s *Steward) Learned() driver.Learned { return s.keeper.Learned }

// Settable returns the dial's range as it was last read, by which a driver that is opened again tells its unit.
func (s *Steward) Settable() driver.Settable { return s.keeper.Settable }

// RefusedCard returns the last card that a charger turned away, if any.
func (s *Steward) RefusedCard() string { return s.reading.RefusedCard }

// Unheld says why the hub leaves the device alone whatever its plan, if it does.
func (s *Steward) Unheld() error {
	switch {
	case s.keeper.Dial.Lost:
		return errors.New("its resident's setting was lost with a damaged file, so it may be set back; set it again")
	case s.read && s.blind():
		return errors.New("it gives no temperature, so it cannot be held; check its sensor")
	case s.spec.Kind == driver.Tank && s.spec.tooCool(&s.reading, s.keeper.Dial.Own):
		return fmt.Errorf("it is set no higher than the %.0f °C at which it would be held; pair it with a lower --restarts-at-c", s.spec.heldAt(&s.reading).C())
	}
	return nil
}

// Misrated says how the nameplate that the hub was given differs from what the plan or the meter shows, if it does.
func (s *Steward) Misrated() error {
	if s.spec.Kind != driver.Thermostat && s.spec.Kind != driver.Tank {
		return nil
	}
	if most := s.spec.Rated + s.spec.Strips; s.power > most+most/4 {
		return fmt.Errorf("it draws %g kW, and was paired as %g; check --kw and --strips-kw, and its enrolment", s.power.KW(), most.KW())
	}
	turn := s.offered
	if plan := s.Holds(); plan != nil {
		turn = plan.RestartLoad()
	}
	if s.keeper.RunsStrips && 0 < turn && turn < s.spec.Rated+s.spec.Strips {
		return fmt.Errorf("turns of %g kW do not cover --kw and --strips-kw; if the next plan's do not either, pair it with its enrolment's ratings", turn.KW())
	}
	if 0 < turn && turn < s.spec.Rated {
		return fmt.Errorf("its turns of %g kW are too small for --kw %g, so it gets no heat in them; pair it with its enrolment's rated_kw", turn.KW(), s.spec.Rated.KW())
	}
	return nil
}

// HasNews reports whether to send a report now.
func (s *Steward) HasNews() bool { return s.news }

// Follower returns the part that keeps the plan, for a simulator to watch.
func (s *Steward) Follower() *device.Follower { return s.follower }

// Holds returns the plan that the device follows, or nil.
func (s *Steward) Holds() *protocol.Plan { return s.follower.Plan() }
