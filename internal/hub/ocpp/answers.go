package ocpp

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// heartbeatSeconds is also how often a charger's clock is set.
const heartbeatSeconds = 300

type object = map[string]any

// carIn maps a connector's status. In those that it lacks, no car can charge.
var carIn = map[string]driver.Car{
	"Preparing": driver.Parked, "Finishing": driver.Finished,
	"Charging": driver.Charging, "SuspendedEVSE": driver.Waiting, "SuspendedEV": driver.Declining,
	"Faulted": driver.Untold, "Unavailable": driver.Untold,
}

// request has the fields that the hub reads, of all the calls that a charger makes.
type request struct {
	ConnectorID   int
	TransactionID any
	Status        string
	MeterValue    []moment
	Reason, IDTag string
}

// ending is why the last session ended.
type ending uint8

const (
	unexplained ending = iota
	byHand
	perhapsByHand
	unplugged
	interrupted
)

// ending reads a StopTransaction. The standard lets Local be left out, but so do chargers that give no reasons,
// and some of those repeat the card that began the session. That card is empty if it is unknown.
func (r *request) ending(began string) ending {
	switch card := r.Reason == "" && r.IDTag != "" && r.IDTag != idTag; {
	case r.Reason == "EVDisconnected":
		return unplugged
	case slices.Contains([]string{"PowerLoss", "Reboot", "HardReset", "SoftReset", "Other"}, r.Reason):
		return interrupted
	case slices.Contains([]string{"Local", "Remote", "EmergencyStop", "UnlockCommand"}, r.Reason), card && began != "" && !strings.EqualFold(r.IDTag, began):
		return byHand
	case card:
		return perhapsByHand
	}
	return unexplained
}

func stamp(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05Z") }

// answer takes one of the charger's calls.
func (c *charger) answer(action string, payload []byte) (any, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.time()
	c.endSeeking()
	switch action {
	case "BootNotification":
		c.forget()
		c.upset, c.seekingUntil = true, c.server.now().Add(findsCable)
		return object{"status": "Accepted", "currentTime": stamp(now), "interval": heartbeatSeconds}, nil
	case "Heartbeat":
		return object{"currentTime": stamp(now)}, nil
	case "Authorize":
		var r request
		if err := json.Unmarshal(payload, &r); err != nil {
			return nil, err
		}
		return object{"idTagInfo": idTagInfo(c.gate.authorize(r.IDTag))}, nil
	case "StopTransaction":
		var r request
		_ = json.Unmarshal(payload, &r) // a charger repeats one that is refused
		c.ending, c.unstopped = r.ending(c.last.cardOf(r.TransactionID)), false
		c.last.stop(r.TransactionID, c.ending == byHand)
		if c.ending == unplugged {
			c.reading.Departure, c.gate.admitted = driver.Departed, c.gate.admitted && c.last.replaced(r.TransactionID)
		} else if c.ending != interrupted && c.server.now().Sub(c.attachedAt) < stopGap {
			c.reading.Departure = max(c.reading.Departure, driver.PerhapsDeparted)
		}
		return object{"idTagInfo": idTagInfo(r.IDTag == "" || c.gate.allows(r.IDTag))}, nil // the charger may cache this
	case "StartTransaction":
		var r request
		_ = json.Unmarshal(payload, &r)
		// Some chargers apply a default profile only to a transaction that was running when it came.
		c.taken, c.ending, c.unstopped, c.awaited, c.upset = 0, unexplained, true, false, false
		c.last.start(now.Unix()%(1<<31), r.IDTag)
		return object{"idTagInfo": idTagInfo(c.gate.begin(r.IDTag)), "transactionId": c.last.id}, nil
	case "StatusNotification", "MeterValues":
		var r request
		if err := json.Unmarshal(payload, &r); err != nil {
			return nil, err
		}
		c.hear(&r)
		return object{}, nil
	case "DataTransfer":
		return object{"status": "UnknownVendorId"}, nil
	case "DiagnosticsStatusNotification", "FirmwareStatusNotification", "SecurityEventNotification":
		return object{}, nil
	}
	return nil, errNotImplemented
}

// time returns the time as the charger should have it.
func (c *charger) time() time.Time {
	if !c.ordered {
		c.ahead = c.server.wall().Sub(c.server.now())
	}
	return c.server.now().Add(c.ahead)
}

// hear takes news of the one connector. Connector 0 is the whole charger, whose meter may count the whole house.
func (c *charger) hear(r *request) {
	if r.ConnectorID != 1 {
		return
	}
	if r.Status != "" {
		car := carIn[r.Status]
		if c.seeking = car == driver.NoCar && c.server.now().Before(c.seekingUntil); c.seeking && !c.empty() {
			car = driver.Untold
		}
		c.see(car)
	}
	c.toldMeter = c.toldMeter || len(r.MeterValue) > 0
	for _, moment := range r.MeterValue {
		energy := driver.Scaled[protocol.WattHours](total(moment.SampledValue, energyRegister), 1)
		if !c.queue.present(moment.Timestamp, c.time()) {
			if r.TransactionID != nil {
				c.behindAt, c.unstopped = c.server.now(), true
			}
			if energy.Value > c.reading.Energy.Value {
				c.reading.Energy = driver.Maybe[protocol.WattHours]{} // it has moved on, to this or further
			}
			continue
		}
		if power := powerOf(moment.SampledValue, c.target.Supply); power.Known {
			c.reading.Power, c.sampledAt = power, c.server.now()
		}
		// Some chargers give zero between transactions. The next true figure would count their whole life's energy again.
		if energy.Value > 0 {
			c.reading.Energy, c.countedAt = energy, c.server.now()
		}
	}
}

func (c *charger) empty() bool { return c.toldStatus && c.reading.Car == driver.NoCar }

// see takes the connector's status.
func (c *charger) see(car driver.Car) {
	wasEmpty := c.empty() // the last car's StopTransaction may have come since
	if car != c.reading.Car {
		if car == driver.NoCar || car == driver.Charging || wasEmpty {
			c.ending, c.countedAt = unexplained, c.server.now()
		}
		if car == driver.NoCar {
			c.gate.carLeft()
		}
		c.reading.Car, c.reading.Power = car, driver.Maybe[protocol.Watts]{}
	}
	if car == driver.NoCar && !wasEmpty {
		c.reading.Departure = driver.Departed
	}
	inSession := car == driver.Charging || car == driver.Waiting || car == driver.Declining
	c.toldStatus, c.awaited = true, c.awaited && !inSession
	if c.upset = c.upset && !inSession || car == driver.Untold; wasEmpty || car == driver.NoCar {
		c.last.byHand, c.last.unwanted, c.upset = false, false, false
	}
}

// endSeeking believes that the connector is empty, once the charger has had time to find a cable.
func (c *charger) endSeeking() {
	if c.seeking && !c.server.now().Before(c.seekingUntil) {
		c.seeking = false
		c.see(driver.NoCar)
	}
}

// present returns its state now. A recent sample outranks the status, which may be missing, or a fault that it charges through.
func (c *charger) present() driver.Reading {
	c.endSeeking()
	r := c.reading
	r.Unwanted, r.Interrupted = c.last.unwanted, c.ending == interrupted || c.ending == unexplained && c.upset
	r.Entry, r.Learned, r.RefusedCard = c.gate.entry(), c.gate.learned, c.gate.refused
	r.Early = (!c.toldStatus || !c.toldMeter) && c.server.now().Before(c.answerBy)
	quiet := c.server.now().Sub(c.behindAt)
	r.CatchingUp = min(quiet, c.server.now().Sub(c.attachedAt)) < queueGap || c.unstopped && quiet < stopGap
	if r.Taken = c.taken; c.server.now().Sub(c.sampledAt) > sampleLasts {
		r.Power = driver.Maybe[protocol.Watts]{}
	}
	switch {
	case r.Power.Value > c.target.Supply.Volts: // an ampere is more than standby
		r.Car = driver.Charging
	case !c.toldStatus:
		r.Car = driver.Untold
	case r.Car != driver.Charging:
		r.Power = driver.Just[protocol.Watts](0) // it sends samples only during a transaction
	}
	switch {
	case r.Car == driver.Charging && c.server.now().Sub(c.countedAt) > sampleLasts:
		c.reading.Energy = driver.Maybe[protocol.WattHours]{} // until the next, even if the car stops first
		r.Energy = c.reading.Energy
	case c.ending == byHand && (r.Car == driver.Finished || r.Car == driver.Parked):
		r.Car = driver.Stopped
	case c.ending == perhapsByHand && (r.Car == driver.Finished || r.Car == driver.Parked):
		r.Car = driver.PerhapsStopped
	case c.ending == unplugged && (r.Car == driver.Finished || r.Car == driver.Untold):
		r.Car = driver.NoCar
	}
	return r
}
