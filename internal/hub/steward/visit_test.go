package steward

import (
	"testing"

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
