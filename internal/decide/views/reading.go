package views

import (
	"fmt"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var carStates = map[protocol.CarState]string{protocol.CarWants: "wants", protocol.CarFull: "full", protocol.CarAsleep: "asleep"}

func carView(car protocol.Car) *schema.Car {
	if car.State == protocol.CarAway {
		return nil
	}
	view := &schema.Car{State: carStates[car.State], NeedsKWh: float64(car.Needs) / 1000}
	if car.State != protocol.CarFull && car.Due != 0 {
		view.Due = timeOf(car.Due)
	}
	return view
}

// reading words what a device senses.
func reading(kind grid.Kind, d *schema.DeviceState) string {
	switch {
	case kind.Warms() && d.IndoorC == 0:
		return ""
	case kind.Warms():
		return fmt.Sprintf("%.1f °C, set to %.1f", d.IndoorC, d.SetpointC)
	case kind.Stores():
		return fmt.Sprintf("%.1f kWh stored", d.StoredKWh)
	case d.Car == nil:
		return "no car"
	case d.Car.State == carStates[protocol.CarFull]:
		return "car full"
	case d.Car.NeedsKWh == 0:
		return "car's charge unknown"
	}
	return fmt.Sprintf("car needs %.1f kWh", d.Car.NeedsKWh)
}
