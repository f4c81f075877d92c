package steward

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

func pausedCar(t *testing.T, d protocol.Millis) *home {
	h := held(t, driver.Charger, driver.Reading{Car: driver.Charging, Power: driver.Just[protocol.Watts](7200)}, 4*protocol.Second)
	h.idle(driver.Waiting, d)
	return h
}

// idle shows a state in which no power flows, and reports whether a session was asked for.
func (h *home) idle(car driver.Car, d protocol.Millis) (started bool) {
	h.Car, h.Power.Value, h.order.Start = car, 0, false
	for end := h.now.Add(d); h.now < end; started = started || h.order.Start {
		h.run(1)
	}
	return started
}

func TestAChargersFaultPutsOffNoDeadline(t *testing.T) {
	h := pausedCar(t, 20*minute)
	since := h.last.Car.Since
	h.idle(driver.Untold, 20*minute)
	h.idle(driver.Waiting, minute)
	h.expect("the car may be the same, or another that has had nothing", h.last.Car.Since == since && h.keeper.Visit.Given == 0)
	h.idle(driver.NoCar, minute)
	empty := h.now
	h.idle(driver.Untold, 20*minute)
	h.idle(driver.Waiting, minute)
	h.expect("one may have come as the fault began", h.keeper.Visit.Since.Sub(empty) < minute)
}

func TestASessionThatItsResidentStopsStaysStopped(t *testing.T) {
	for _, into := range []protocol.Millis{10 * protocol.Second, minute} {
		h := pausedCar(t, into)
		started := h.idle(driver.Stopped, minute)
		h.restart(protocol.Hour)
		h.idle(driver.Untold, 4*protocol.Second)
		h.expect("none is begun", !started && !h.idle(driver.Finished, 200*minute) && !h.keeper.EndsSessions)
	}
	h := pausedCar(t, 0)
	h.expect("but one that ends with the pause is, whatever reason is given", h.idle(driver.Stopped, minute) && h.idle(driver.Stopped, 5*minute))
}

func TestACarThatIsUnpluggedInAPauseTeachesNothing(t *testing.T) {
	h := pausedCar(t, 10*protocol.Second)
	h.idle(driver.Finished, 4*protocol.Second)
	h.idle(driver.NoCar, minute)
	h.restart(0)
	h.expect("the next can be paused", !h.keeper.EndsSessions)
}

func TestASessionThatIsStoppedAsTheHubRestartsStaysStopped(t *testing.T) {
	h := pausedCar(t, 40*protocol.Second)
	h.restart(4 * protocol.Second)
	h.expect("none is begun", !h.idle(driver.Stopped, 200*minute))
}

func TestAStopThatIsOnlyImpliedStrandsNoPausedCar(t *testing.T) {
	for _, into := range []protocol.Millis{0, 10 * protocol.Second, 5 * minute} {
		h := pausedCar(t, into)
		h.expect("a session is begun", h.idle(driver.PerhapsStopped, 200*minute))
	}
	h := held(t, driver.Charger, driver.Reading{Car: driver.Charging, Power: driver.Just[protocol.Watts](7200)}, 200*minute)
	h.expect("but not for a car that was free", !h.idle(driver.PerhapsStopped, 600*minute))
	h.expect("whose stop is taken as its resident's", h.keeper.Visit.Stopped)
}

func TestNoSessionIsBegunWhileItsChargerCatchesUp(t *testing.T) {
	for car, want := range map[driver.Car]bool{driver.Stopped: false, driver.Finished: true} {
		h := pausedCar(t, minute)
		h.CatchingUp = true
		h.Override(h.timer())
		early := h.idle(driver.Finished, 20*protocol.Second)
		h.CatchingUp = false
		h.expect("the reason for the stop decides", !early && h.idle(car, 4*protocol.Second) == want)
	}
}

func TestAStopThatIsToldLateEndsTheHubsSession(t *testing.T) {
	for _, running := range []driver.Car{driver.Charging, driver.Waiting} {
		for into, residents := range map[protocol.Millis]bool{minute: true, 0: false} {
			h := pausedCar(t, into)
			h.idle(driver.Finished, 2*protocol.Second)
			h.Override(h.timer())
			h.expect("a session is begun", h.idle(driver.Finished, minute))
			if h.Car = running; running == driver.Charging {
				h.Power.Value = 7200
			}
			h.run(4 * protocol.Second)
			h.Unwanted = true
			h.run(2 * protocol.Second)
			if h.expect("it is ended unless the pause ended the last", h.order.Stop == residents); !residents {
				continue
			}
			h.expect("no other is begun", !h.idle(driver.Finished, 20*minute) && h.keeper.Visit.Stopped)
			h.Car, h.order.Stop = driver.Charging, false
			h.run(10 * minute)
			h.expect("and the next is left alone", !h.order.Stop)
		}
	}
}

func TestAnUnwantedSessionIsEndedThoughItIsSlowToShow(t *testing.T) {
	for _, shown := range []driver.Car{driver.Parked, driver.Finished, driver.Stopped} {
		h := pausedCar(t, minute)
		h.idle(driver.Finished, 2*protocol.Second)
		h.Override(h.timer())
		h.expect("a session is begun", h.idle(driver.Finished, minute))
		h.Unwanted = true
		h.expect("and no other", !h.idle(shown, minute))
		h.Car, h.Power.Value, h.order.Stop = driver.Charging, 7200, false
		h.run(2 * protocol.Second)
		h.expect("it is ended once it shows", h.order.Stop)
		h.expect("and stays so", !h.idle(driver.Finished, 20*minute) && h.keeper.Visit.Stopped)
	}
}

// free returns a home with no plan, whose empty charger has an entry.
func free(t *testing.T, entry driver.Entry) *home {
	h := held(t, driver.Charger, driver.Reading{Entry: entry}, 800*minute)
	h.Receive(h.timer(), protocol.Downlink{Plan: &protocol.Plan{Version: 2, AdoptBy: h.now.Minute() + 2}})
	return h
}

func TestAChargerThatWaitsForItsCentralSystemIsStarted(t *testing.T) {
	h := free(t, driver.AwaitsHub)
	h.expect("its charger has time to begin a session", !h.idle(driver.Parked, 10*protocol.Second))
	h.expect("then the hub asks for one", h.idle(driver.Parked, 20*protocol.Second))
	h.expect("and again", h.idle(driver.Parked, minute))
	h.idle(driver.Declining, minute)
	h.restart(0)
	h.expect("one that has ended is not begun again", !h.idle(driver.Parked, 30*minute))
	h.Interrupted = true
	h.expect("unless the charger lost power", h.idle(driver.Finished, minute))
	h.Interrupted = false
	h.idle(driver.NoCar, minute)
	h.expect("the next car gets one too", h.idle(driver.Parked, minute))
	for _, entry := range []driver.Entry{driver.Unguarded, driver.NeedsCard, driver.TurnedAway} {
		h := free(t, entry)
		h.expect("a charger that takes cards is left to them", !h.idle(driver.Parked, 30*minute))
	}
}

func TestTheEndOfACutLetsInOnlyACarThatHadACard(t *testing.T) {
	for entry, want := range map[driver.Entry]bool{driver.Admitted: true, driver.NeedsCard: false, driver.TurnedAway: false} {
		h := held(t, driver.Charger, driver.Reading{Entry: driver.NeedsCard}, minute)
		h.Entry = entry
		h.idle(driver.Parked, minute)
		if h.restart(0); entry == driver.Admitted {
			h.Entry = driver.NeedsCard // the driver has forgotten
		}
		h.expect("only that one gets a session", h.idle(driver.Parked, 200*minute) == want)
	}
}

func TestACarIsDueAtItsOwnTimeAroundAChangeOfClocks(t *testing.T) {
	zone, err := time.LoadLocation("America/New_York")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range [][3]string{
		{"02:30", "2027-03-13T20:00:00-05:00", "2027-03-14T03:00:00-04:00"},
		{"02:30", "2027-03-14T20:00:00-04:00", "2027-03-15T02:30:00-04:00"},
		{"01:30", "2027-11-06T20:00:00-04:00", "2027-11-07T01:30:00-04:00"},
		{"01:30", "2027-11-07T01:45:00-04:00", "2027-11-07T01:30:00-05:00"},
	} {
		clock, _ := time.Parse(TimeOfDay, c[0])
		came, _ := time.Parse(time.RFC3339, c[1])
		if due := nextTimeOfDay(clock, came, zone).Format(time.RFC3339); due != c[2] {
			t.Errorf("a car that comes at %s is due at %s, not %s", c[1], due, c[2])
		}
	}
}

func TestACarThatTakesAnothersPlaceUnseenHasItsOwnStay(t *testing.T) {
	charged := func() *home {
		h := free(t, driver.AwaitsHub)
		h.Car, h.Power = driver.Charging, driver.Just[protocol.Watts](7200)
		h.run(protocol.Hour)
		h.now = h.now.Add(5 * minute)
		return h
	}
	h := charged()
	lost := h.now.Add(-5 * minute)
	h.idle(driver.Parked, 10*protocol.Second)
	h.expect("one with no session may have had nothing", h.keeper.Visit.Given == 0)
	h.Departure = driver.Departed
	h.run(beat)
	h.Departure = driver.NoDeparture
	h.expect("it may have come at once", h.keeper.Visit.Since == lost)
	h.expect("and gets a session", h.idle(driver.Parked, minute))

	for departure, kept := range map[driver.Departure]bool{driver.NoDeparture: true, driver.PerhapsDeparted: false, driver.Departed: false} {
		h := charged()
		h.Departure = departure
		h.run(beat)
		h.expect("only a session that went on keeps its energy", h.keeper.Visit.Given > 7000 == kept)
	}
}

func TestAnInterruptedSessionIsBegunAgainAfterARestart(t *testing.T) {
	h := free(t, driver.AwaitsHub)
	h.idle(driver.Declining, minute)
	h.Interrupted = true
	h.idle(driver.Parked, beat)
	h.Interrupted = false
	h.restart(0)
	h.expect("a session is begun", h.idle(driver.Parked, minute))
}

func TestAStopDoesNotOutlastALongTimeInWhichTheChargerCouldNotTell(t *testing.T) {
	h := free(t, driver.AwaitsHub)
	h.idle(driver.Declining, minute)
	h.idle(driver.Stopped, minute)
	h.restart(protocol.Hour)
	h.idle(driver.Untold, 10*protocol.Second)
	h.expect("what may be another car gets a session", h.idle(driver.Parked, minute))
}

func TestAFullCarWhoseSessionsAreEndedIsTriedEveryTenMinutes(t *testing.T) {
	h := free(t, driver.AwaitsHub)
	interrupt := func() {
		h.Interrupted = false
		h.idle(driver.Declining, 8*protocol.Second)
		h.Interrupted = true
	}
	for range 2 {
		interrupt()
		h.expect("the first tries are prompt", h.idle(driver.Finished, 5*minute))
	}
	for range 60 {
		interrupt()
		h.expect("then it is left alone", !h.idle(driver.Finished, 10*minute-10*protocol.Second))
		h.expect("but its own timer may have come", h.idle(driver.Finished, 20*protocol.Second))
	}
	h.Car, h.Power, h.Interrupted = driver.Charging, driver.Just[protocol.Watts](7200), false
	h.run(5 * minute)
	interrupt()
	h.expect("one that has charged since is served at once", h.idle(driver.Finished, minute))
}

func TestACarThatChargesIsServedAtOnceHoweverOftenItIsInterrupted(t *testing.T) {
	for name, trouble := range map[string]func(*home){
		"a reboot":  func(*home) {},
		"a fault":   func(h *home) { h.idle(driver.Untold, 10*protocol.Second) },
		"an outage": func(h *home) { h.now = h.now.Add(75 * protocol.Second) },
	} {
		h := free(t, driver.AwaitsHub)
		for range 6 {
			h.Car, h.Power, h.Interrupted = driver.Charging, driver.Just[protocol.Watts](7200), false
			h.run(70 * protocol.Second)
			trouble(h)
			h.Interrupted = true
			h.expect("it has a session after "+name, h.idle(driver.Parked, 30*protocol.Second))
		}
	}
}
