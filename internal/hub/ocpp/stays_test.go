package ocpp

import (
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/hub/driver"
)

func TestWhatEndsAStayAndWhatOnlyInterruptsIt(t *testing.T) {
	type told struct {
		car                   driver.Car
		interrupted, departed bool
	}
	// A story has statuses, the reasons of stops after a dash, and waits of a minute.
	for story, want := range map[string]told{
		"boot -PowerLoss Available":                {driver.Untold, true, false},
		"boot -PowerLoss Available Preparing":      {driver.Parked, true, false},
		"boot Available Preparing -PowerLoss":      {driver.Parked, true, false},
		"boot Preparing":                           {driver.Parked, true, false},
		"boot -PowerLoss Available wait":           {driver.NoCar, false, true},
		"boot -PowerLoss Available wait Preparing": {driver.Parked, false, true},
		"-Local boot Available Preparing":          {driver.Stopped, false, false},
		"Faulted - Preparing":                      {driver.Parked, true, false},
		"-Other Preparing":                         {driver.Parked, true, false},
		"Faulted Charging - Finishing":             {driver.Finished, false, false},
		"Faulted -Local Finishing":                 {driver.Stopped, false, false},
		"-EVDisconnected Preparing":                {driver.Parked, false, true},
		"Preparing -EVDisconnected":                {driver.Parked, false, true},
		"Available Preparing":                      {driver.Parked, false, true},
	} {
		now := time.Unix(1e9, 0)
		clock := func() time.Time { return now }
		box := &charger{server: &Server{now: clock, wall: clock}}
		for word := range strings.FieldsSeq("start Charging " + story) {
			switch reason, stop := strings.CutPrefix(word, "-"); {
			case word == "wait":
				now = now.Add(time.Minute)
			case word == "boot":
				_, _ = box.answer("BootNotification", []byte("{}"))
			case word == "start":
				_, _ = box.answer("StartTransaction", []byte("{}"))
			case stop:
				_, _ = box.answer("StopTransaction", []byte(`{"reason":"`+reason+`"}`))
			default:
				_, _ = box.answer("StatusNotification", []byte(`{"connectorId":1,"status":"`+word+`"}`))
			}
		}
		r := box.present()
		if got := (told{r.Car, r.Interrupted, r.Departure == driver.Departed}); got != want {
			t.Errorf("after %s it reads %+v, not %+v", story, got, want)
		}
	}
}

func TestADepartureIsReadOnce(t *testing.T) {
	for reason, want := range map[string]driver.Departure{"EVDisconnected": driver.Departed, "Local": driver.PerhapsDeparted} {
		box := played(t, func(frame) object { return object{"status": "Rejected"} }).(*charger)
		_, _ = box.answer("StopTransaction", []byte(`{"reason":"`+reason+`"}`))
		for _, want := range []driver.Departure{want, driver.NoDeparture} {
			if r, err := box.Read(t.Context()); err != nil || r.Departure != want {
				t.Errorf("after a queued stop for %s it reads %d, not %d: %v", reason, r.Departure, want, err)
			}
		}
	}
}
