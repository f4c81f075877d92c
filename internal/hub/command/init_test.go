package command

import (
	"testing"

	"northmere.example/rebound/internal/hub"
	"northmere.example/rebound/internal/hub/driver"
)

func TestAMovedInverterIsFoundByItsSerialNumber(t *testing.T) {
	for serial, want := range map[string]string{"same": "new", "other": "old"} {
		config := hub.Config{Devices: []hub.Pairing{{Driver: hub.SunSpec, Name: "same", Target: driver.Target{Address: "old"}}}}
		err := followInverters(&config, []hub.Seen{{Driver: hub.SunSpec, Found: driver.Found{Name: serial, Address: "new"}}})
		if got := config.Devices[0].Address; got != want || (err == nil) != (want == "new") {
			t.Errorf("with the %s serial number, it has the %s address: %v", serial, got, err)
		}
	}
}
