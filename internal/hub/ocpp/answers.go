package ocpp

import (
	"encoding/json"
	"strconv"
	"time"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// heartbeatSeconds is also how often a charger's clock is set.
const heartbeatSeconds = 300

type object = map[string]any

// carIn maps a connector's status. In those that it lacks, no car can charge.
var carIn = map[string]driver.Car{
	"Preparing": driver.Parked, "Finishing": driver.Parked,
	"Charging": driver.Charging, "SuspendedEVSE": driver.Waiting, "SuspendedEV": driver.Declining,
}

// request has the fields that the hub reads, of all the calls that a charger makes.
type request struct {
	ConnectorID int
	Status      string
	MeterValue  []struct{ SampledValue []sample }
}

type sample struct{ Value, Format, Measurand, Phase, Location, Unit string }

func stamp(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05Z") }

// answer takes one of the charger's calls. The hub is no gatekeeper: whoever can plug in may charge.
func (c *charger) answer(action string, payload []byte) (any, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, accepted := c.server.now().Add(c.ahead), object{"status": "Accepted"}
	switch action {
	case "BootNotification":
		c.forget()
		return object{"status": "Accepted", "currentTime": stamp(now), "interval": heartbeatSeconds}, nil
	case "Heartbeat":
		return object{"currentTime": stamp(now)}, nil
	case "Authorize", "StopTransaction":
		return object{"idTagInfo": accepted}, nil
	case "StartTransaction":
		// Some chargers apply a default profile only to a transaction that was running when it came.
		c.taken = 0
		return object{"idTagInfo": accepted, "transactionId": now.Unix() % (1 << 31)}, nil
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

// hear takes news of the one connector. Connector 0 is the whole charger, whose meter may count the whole house.
func (c *charger) hear(r *request) {
	if r.ConnectorID != 1 {
		return
	}
	if car := carIn[r.Status]; r.Status != "" && car != c.reading.Car {
		c.reading.Car, c.reading.Power = car, driver.Maybe[protocol.Watts]{}
	}
	c.told = c.told || r.Status != ""
	for _, moment := range r.MeterValue {
		power := driver.Scaled[protocol.Watts](total(moment.SampledValue, "Power.Active.Import"), 1)
		if !power.Known {
			power = driver.Scaled[protocol.Watts](total(moment.SampledValue, "Current.Import"), float64(c.target.Supply.Volts))
		}
		if power.Known {
			c.reading.Power = power
		}
		if energy := driver.Scaled[protocol.WattHours](total(moment.SampledValue, energyRegister), 1); energy.Known {
			c.reading.Energy = energy
		}
		if !c.told && power.Value > 0 {
			c.reading.Car = driver.Charging
		}
	}
}

// energyRegister is also what a sample is of, if it does not say.
const energyRegister = "Energy.Active.Import.Register"

// total returns a measurand in watts, watt-hours or amperes: the whole if that is given, or else the sum over the phases.
func total(samples []sample, measurand string) (sum driver.Maybe[float64]) {
	phases := map[string]float64{}
	for _, s := range samples {
		value, err := strconv.ParseFloat(s.Value, 64)
		if err != nil || s.Format == "SignedData" || s.Measurand != measurand && (s.Measurand != "" || measurand != energyRegister) {
			continue
		}
		if s.Unit == "kW" || s.Unit == "kWh" {
			value *= 1000
		}
		if s.Phase == "" {
			return driver.Just(value)
		}
		if s.Phase != "N" {
			phases[s.Phase] = value
		}
	}
	for _, value := range phases {
		sum = driver.Just(sum.Value + value)
	}
	return sum
}
