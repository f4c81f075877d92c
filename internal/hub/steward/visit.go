package steward

import (
	"cmp"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

const (
	// A car has reached its power after rampsWithin.
	rampsWithin = 30 * protocol.Second
	// A session that ends within endsWithin of a pause was ended by it, unless somebody is said to have stopped it.
	// Some chargers say that of every session, so it is not believed within endsAtOnce.
	endsWithin, endsAtOnce = 30 * protocol.Second, 6 * protocol.Second
	// A car that waits with no session gets one from the hub after awaitsCard, in which its charger could have begun one.
	awaitsCard = 20 * protocol.Second
	// After promptRetries interruptions between which a car took less than fruitfulWh, it waits retriesAfter for each session.
	// It may be full, or may only be waiting for its own timer, and then begins that much late at most.
	promptRetries, fruitfulWh, retriesAfter = 2, 100, 10 * protocol.OneMinute
	// A charger that was cut off has told what happened meanwhile within toldWithin.
	toldWithin = 2 * protocol.OneMinute
	// In shortestTrip a car can go and come back, or another take its place.
	shortestTrip = 15 * protocol.OneMinute
	// A car that came while nobody watched is taken to have come at once, but no more than longestUnseenStay ago.
	longestUnseenStay = 10 * protocol.Hour
)

// Visit is a car's stay, which is stored so that a restart does not put its deadline off. It is zero while there is no car.
type Visit struct {
	// Since is when it was plugged in. If that is Undated, it moves when the time is learned.
	Since   protocol.Instant `json:"since"`
	Undated bool             `json:"undated,omitempty"`
	// Given is what it has surely drawn. Files of format 5 have Drawn, the charger's total when it came.
	Given float64  `json:"given_wh"`
	Drawn *float64 `json:"drawn_wh,omitempty"`
	// Most is what it last took when it could have had more, and Peak the highest of those. They are zero until one is seen.
	Most protocol.Watts `json:"most_w,omitempty"`
	Peak protocol.Watts `json:"peak_w,omitempty"`
	// Paused says that it has drawn nothing since it was offered nothing, and Declined that it has taken nothing of a true offer.
	Paused   bool `json:"paused,omitempty"`
	Declined bool `json:"declined,omitempty"`
	// Stopped says that its resident has ended its session, so the hub begins no other.
	Stopped bool `json:"stopped,omitempty"`
	// Rested says that its session has been suspended for endsAtOnce, and has not ended with that.
	Rested bool `json:"rested,omitempty"`
	// Admitted says that it has had a session, or a card that was accepted.
	Admitted bool `json:"admitted,omitempty"`
	// Interrupted says that trouble at its charger ended its session, and that it has had none since.
	Interrupted bool `json:"interrupted,omitempty"`
}

// stint is a time in which a car has charged under one offer.
type stint struct {
	from        protocol.Millis
	offer, peak protocol.Watts
}

// setbacks counts the interruptions of a visit since its car last charged.
type setbacks struct {
	visit protocol.Instant
	count int
	// takenWh is what has been drawn since the latest. Visit.Given cannot tell that, since any doubt of the car resets it.
	takenWh float64
}

func (s *setbacks) add(v *Visit) {
	if v.Since != s.visit || s.takenWh >= fruitfulWh {
		s.count = 0
	}
	*s = setbacks{visit: v.Since, count: s.count + 1}
}

// wait returns for how long a car goes without a session before the hub begins one.
func (s *setbacks) wait(v *Visit) protocol.Millis {
	if !v.Admitted || v.Since != s.visit || s.count <= promptRetries {
		return awaitsCard
	}
	return retriesAfter
}

// watchCar keeps the visit up to date. Wherever the readings leave doubt, the car wants more.
func (c *charger) watchCar(timer protocol.Millis, r *driver.Reading, power protocol.Watts) {
	k := c.keeper
	v, before := &k.Visit, k.Visit
	unseen := max(k.unwatched, timer-cmp.Or(c.untoldAt, timer))
	if c.untoldAt = 0; r.Car == driver.Untold {
		c.untoldAt = timer - unseen
	}
	if unseen > 0 {
		c.lostAt, c.foundAt = timer-unseen, timer
	}
	if r.Departure == driver.Departed {
		if *v = (Visit{}); c.foundAt != 0 && timer-c.foundAt < toldWithin {
			unseen = timer - c.lostAt
		}
	}
	if v.Since == 0 && r.Car != driver.NoCar && r.Car != driver.Untold {
		*v = Visit{Since: max(k.now(timer-min(unseen, longestUnseenStay)), 1), Undated: !k.Dated}
		if k.Seen == 0 {
			v.Since = max(k.now(timer), 1) // the charger was not seen empty
		}
	}
	anotherCar := r.Car == driver.Parked && unseen > shortestTrip
	c.watchSession(timer, r.Car, anotherCar)
	c.checkGuess(r)
	c.watchEntry(r, anotherCar && r.Entry == driver.AwaitsHub)
	switch {
	case r.Car == driver.NoCar, v.Since == 0:
		*v = Visit{}
	case r.Car == driver.Untold:
	case power > c.spec.Rated/standbyShare:
		v.Paused, v.Declined, c.drewAt = false, false, timer
	case v.Stopped:
		v.Paused, v.Declined = false, true
	case c.offer == 0, k.unwatched > 0 && k.Limited:
		v.Paused = !v.Declined
	default:
		// One that declines after a pause may have fallen asleep, which package device finds out.
		v.Declined = !v.Paused && (r.Car == driver.Declining || r.Car == driver.Finished)
	}
	if unseen > shortestTrip {
		v.Given, v.Declined = 0, false
	} else if unseen > 0 && sessionless(r.Car) || r.Departure == driver.PerhapsDeparted {
		v.Given = 0 // its session ended unseen, so this may be another car
	}
	if v.Interrupted && !before.Interrupted {
		c.setbacks.add(v)
	}
	c.learnEnding(timer, r.Car)
	c.measureCar(timer, r)
	if k.dirty || v.Admitted != before.Admitted || v.Interrupted != before.Interrupted || v.Rested != before.Rested || v.Stopped != before.Stopped || v.Since != before.Since || v.Paused != before.Paused || v.Declined != before.Declined || before.Most == 0 && v.Most != 0 {
		k.save()
	}
}

func sessionless(car driver.Car) bool {
	return car == driver.Parked || car == driver.Finished || car == driver.Stopped || car == driver.PerhapsStopped
}

// watchSession notes whether the resident has ended the session. The charger says so only once.
func (c *charger) watchSession(timer protocol.Millis, car driver.Car, anotherCar bool) {
	switch v := &c.keeper.Visit; {
	case sessionless(car):
		c.ended = true
		paused := v.Paused || c.offer == 0
		v.Stopped = v.Stopped && !anotherCar || car == driver.Stopped && (v.Rested || !paused) || car == driver.PerhapsStopped && !paused
	case car == driver.Waiting, car == driver.Declining:
		if c.restedAt == 0 || c.ended {
			c.restedAt, v.Rested = timer, v.Rested && !c.ended
		}
		c.ended, v.Stopped, v.Rested = false, false, v.Rested || timer-c.restedAt >= endsAtOnce
	case car != driver.Untold:
		c.restedAt, c.ended, v.Stopped, v.Rested = 0, false, false, false
	}
}

// watchEntry notes whether the car has been let in, and stores what the driver has learned.
func (c *charger) watchEntry(r *driver.Reading, anotherCar bool) {
	k := c.keeper
	hasHadSession := r.Car != driver.NoCar && r.Car != driver.Parked && r.Car != driver.Untold
	k.Visit.Admitted = r.Entry != driver.TurnedAway && (k.Visit.Admitted && !anotherCar || hasHadSession || r.Entry == driver.Admitted)
	if r.Car != driver.Untold {
		k.Visit.Interrupted = sessionless(r.Car) && (k.Visit.Interrupted || r.Interrupted)
	}
	if r.Learned != k.Learned {
		k.Learned, k.dirty = r.Learned, true
	}
}

// wantsSession reports whether the car will not charge unless the hub begins a session.
func (c *charger) wantsSession(timer protocol.Millis, r *driver.Reading) bool {
	v := &c.keeper.Visit
	unserved := r.Entry == driver.AwaitsHub && sessionless(r.Car) && !v.Stopped && (!v.Admitted || v.Interrupted)
	if !unserved {
		c.unservedAt = 0
	} else if c.unservedAt == 0 {
		c.unservedAt = timer
	}
	shutOut := r.Entry == driver.TurnedAway || r.Entry == driver.NeedsCard && !v.Admitted
	return v.Paused && sessionless(r.Car) && !shutOut || unserved && timer-c.unservedAt >= c.setbacks.wait(v)
}

// checkGuess has a resident's stop stand however late it is told. No wait for a charger's queue is sure to be long enough.
func (c *charger) checkGuess(r *driver.Reading) {
	if c.mistaken = c.guessed && r.Unwanted; c.mistaken && sessionless(r.Car) {
		c.keeper.Visit.Stopped, c.mistaken = true, false
		c.guessed = c.stopWait == 0 // until the hub has ended its session, that may have yet to show
	}
}

// learnEnding finds whether pauses end this charger's sessions. It takes that back if another cause shows soon after.
func (c *charger) learnEnding(timer protocol.Millis, car driver.Car) {
	switch k := c.keeper; {
	case !k.EndsSessions && k.Visit.Paused && sessionless(car) && car != driver.Parked && c.drewAt != 0 && timer-c.drewAt <= endsWithin:
		k.EndsSessions, k.dirty, c.learnedAt = true, true, timer
	case c.learnedAt != 0 && timer-c.learnedAt <= endsWithin && (car == driver.NoCar || k.Visit.Stopped):
		k.EndsSessions, k.dirty, c.learnedAt = false, true, 0
	}
}

// measureCar learns what the car has had, and how fast it charges.
func (c *charger) measureCar(timer protocol.Millis, r *driver.Reading) {
	k := c.keeper
	v, sure := &k.Visit, r.Power.Value
	if !r.Power.Known && c.offer > 0 {
		sure = c.spec.Least
	}
	if r.Car == driver.Charging && k.unwatched == 0 {
		wh := energy(float64(min(sure, c.spec.Rated)), timer-k.Seen)
		v.Given += wh
		c.setbacks.takenWh += wh
	}
	if r.Car != driver.Charging || r.Power.Value < c.spec.Least/2 || c.offer != c.stint.offer || c.courier.waiting() || k.unwatched > 0 {
		c.stint = stint{from: timer, offer: c.offer}
		return
	}
	if c.stint.peak = max(c.stint.peak, r.Power.Value); timer-c.stint.from < rampsWithin {
		return
	}
	if peak := c.stint.peak; c.offer == c.spec.Rated || peak < c.offer*3/4 || peak > cmp.Or(v.Most, k.CarMost, c.spec.Rated) {
		v.Most, v.Peak = peak, max(v.Peak, peak)
		k.CarMost = v.Peak
	}
	c.stint = stint{from: timer, offer: c.offer}
}
