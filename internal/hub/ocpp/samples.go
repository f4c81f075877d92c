package ocpp

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

const (
	// energyRegister is also what a sample is of, if it does not say.
	energyRegister = "Energy.Active.Import.Register"
	// sampleLasts is how long a sample stands for the power. It allows for a charger that insists on one a minute.
	sampleLasts = 70 * time.Second
	// A lag that stays the same for longestQueue is the clock's, even if that was once right.
	longestQueue = 10 * time.Minute
)

type sample struct {
	// Value should be a string, and on some chargers is a number.
	Value                                             json.RawMessage
	Context, Format, Measurand, Phase, Location, Unit string
}

// moment is the samples of one time.
type moment struct {
	Timestamp    string
	SampledValue []sample
}

// queue tells present samples from those that a charger kept while it was cut off.
type queue struct {
	// punctual says that a sample has had the time that the charger was told.
	punctual bool
	// last is the stamp of the last, and lag how old that seemed. It has been the same since steadyAt.
	last, steadyAt time.Time
	lag            time.Duration
}

// present reports whether a sample is of now. A charger that keeps another time shows that by a steady lag, where a queue would catch up.
func (q *queue) present(timestamp string, now time.Time) bool {
	at, err := time.Parse(time.RFC3339, timestamp)
	if err != nil {
		return true
	}
	lag := now.Sub(at)
	steady := at.Sub(q.last) > clockSlack && (lag-q.lag).Abs() < clockSlack
	if !steady {
		q.steadyAt = now
	}
	q.punctual, q.last, q.lag = q.punctual && now.Sub(q.steadyAt) < longestQueue || lag.Abs() <= sampleLasts, at, lag
	return lag <= sampleLasts || steady && !q.punctual
}

// snapshot reports whether it is of a transaction's start or end. Some chargers repeat those beside their live samples.
func (s sample) snapshot() bool { return strings.HasPrefix(s.Context, "Transaction.") }

// remoteness ranks the samples of one measurand. A meter anywhere but at the outlet may count something other than the car.
func (s sample) remoteness() (rank int) {
	if s.snapshot() {
		rank = 2
	}
	if cmp.Or(s.Location, "Outlet") != "Outlet" {
		rank++
	}
	return rank
}

// byPhase returns the best samples of a measurand, in watts, watt-hours or amperes. That of no one phase is under "".
func byPhase(samples []sample, measurand string) map[string]float64 {
	values, best := map[string]float64{}, 0
	for _, s := range samples {
		value, err := strconv.ParseFloat(strings.Trim(string(s.Value), `" `), 64)
		if err != nil || s.Format == "SignedData" || s.Phase == "N" || cmp.Or(s.Measurand, energyRegister) != measurand {
			continue
		}
		if s.Unit == "kW" || s.Unit == "kWh" {
			value *= 1000
		}
		if len(values) == 0 || s.remoteness() < best {
			values, best = map[string]float64{}, s.remoteness()
		}
		if s.remoteness() == best {
			values[s.Phase] = value
		}
	}
	return values
}

// total returns the whole of a measurand if that is given, or else the sum over the phases.
func total(samples []sample, measurand string) driver.Maybe[float64] {
	values := byPhase(samples, measurand)
	if whole, ok := values[""]; ok {
		return driver.Just(whole)
	}
	return sum(values)
}

func sum(values map[string]float64) (all driver.Maybe[float64]) {
	for _, value := range values {
		all = driver.Just(all.Value + value)
	}
	return all
}

// powerOf returns the present power. Currents are not simply added: both legs of a split-phase supply carry the same one,
// and one with no phase may flow in each.
func powerOf(samples []sample, supply driver.Supply) driver.Maybe[protocol.Watts] {
	samples = slices.DeleteFunc(slices.Clone(samples), sample.snapshot)
	if power := total(samples, "Power.Active.Import"); power.Known {
		return driver.Scaled[protocol.Watts](power, 1)
	}
	currents := byPhase(samples, "Current.Import")
	if len(currents) > 1 {
		delete(currents, "")
	}
	if _, unphased := currents[""]; unphased || len(currents) > supply.Phases {
		return driver.Scaled[protocol.Watts](driver.Just(slices.Max(slices.Collect(maps.Values(currents)))), float64(supply.PerAmp()))
	}
	return driver.Scaled[protocol.Watts](sum(currents), float64(supply.Volts))
}
