package story

import (
	"fmt"
	"slices"

	"northmere.example/rebound/schema"
)

// words is how a story speaks of one kind of device.
type words struct {
	// held says what a cap of zero does to it, and runsAnyway why it draws under one. ranAnyway is a whole sentence, with a place for its name.
	name, held, runsAnyway, ranAnyway string
}

func heater(name string) words {
	return words{name, "held", "runs to keep the comfort floor", "The house cooled to its comfort floor, so %s ran."}
}

var kinds = map[string]words{
	"heat_pump": heater("the heat pump"), "resistance": heater("the electric heating"), "furnace": heater("the furnace"),
	"battery": {"the battery", "kept from charging", "charges all the same", "Whatever its plan, %s charged."},
	"water_heater": {
		"the water heater", "held", "heats to keep the water hot and safe",
		"The hot water ran low, or was due its cycle against legionella, so %s ran.",
	},
	"car_charger": {
		"the car charger", "paused", "charges because the car cannot wait",
		"The car could wait no longer for its deadline, or had not woken in its turn, so %s was freed.",
	},
}

// wordsFor returns the words for a device. One that the home no longer has is taken for a heater, and goes by its id.
func (t Teller) wordsFor(id string) words {
	for _, device := range t.Devices {
		if w, known := kinds[device.Kind]; known && device.ID == id {
			if slices.ContainsFunc(t.Devices, func(other schema.DeviceState) bool { return other.Kind == device.Kind && other.ID != id }) {
				w.name += " " + id
			}
			return w
		}
	}
	return heater("device " + id)
}

func (t Teller) device(id string) string { return t.wordsFor(id).name }

// describeCar returns a sentence about the car at a charger, if it is waiting for power.
func (t Teller) describeCar(car *schema.Car) []string {
	switch {
	case car == nil || car.Due.IsZero():
		return nil
	case car.State == "asleep":
		return []string{"The car did not wake in its turn, so no plan holds it until it is unplugged."}
	}
	return []string{fmt.Sprintf("Whatever the plan, it charges in time for the car to be full by %s.", t.clock(car.Due))}
}
