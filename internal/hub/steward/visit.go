package steward

import (
	"cmp"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

const (
	// A car has reached its power after rampsWithin.
	rampsWithin = 30 * protocol.Second
	// A session that ends within endsWithin of a pause was ended by it.
	endsWithin = 30 * protocol.Second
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
}

// stint is a time in which a car has charged under one offer.
type stint struct {
	from        protocol.Millis
	offer, peak protocol.Watts
}

// watchCar keeps the visit up to date. Wherever the readings leave doubt, the car wants more.
func (c *charger) watchCar(timer protocol.Millis, r *driver.Reading, power protocol.Watts) {
	k := c.keeper
	v, before := &k.Visit, k.Visit
	if v.Since == 0 && r.Car != driver.NoCar && r.Car != driver.Untold {
		*v = Visit{Since: max(k.now(timer-min(k.unwatched, longestUnseenStay)), 1), Undated: !k.Dated}
		if k.Seen == 0 {
			v.Since = max(k.now(timer), 1) // the charger was not seen empty
		}
	}
	switch {
	case r.Car == driver.NoCar, v.Since == 0:
		*v = Visit{}
	case r.Car == driver.Untold:
	case power > c.spec.Rated/standbyShare:
		v.Paused, v.Declined, c.drewAt = false, false, timer
	case c.offer == 0, k.unwatched > 0 && k.Limited:
		v.Paused = !v.Declined
	default:
		// One that declines after a pause may have fallen asleep, which package device finds out.
		v.Declined = !v.Paused && (r.Car == driver.Declining || r.Car == driver.Finished)
	}
	if k.unwatched > shortestTrip {
		v.Given, v.Declined = 0, false
	}
	learned := !k.EndsSessions && v.Paused && r.Car == driver.Finished && c.drewAt != 0 && timer-c.drewAt <= endsWithin
	k.EndsSessions = k.EndsSessions || learned
	c.measureCar(timer, r)
	if learned || k.dirty || v.Since != before.Since || v.Paused != before.Paused || v.Declined != before.Declined || before.Most == 0 && v.Most != 0 {
		k.save()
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
		v.Given += energy(float64(min(sure, c.spec.Rated)), timer-k.Seen)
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
