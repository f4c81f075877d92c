package ocpp

import (
	"fmt"
	"testing"
	"time"

	"northmere.example/rebound/internal/hub/driver"
)

func TestOnlyPresentSamplesCountHoweverTheyAreWritten(t *testing.T) {
	now := time.Unix(1e9, 0)
	clock := func() time.Time { return now }
	box := &charger{server: &Server{now: clock, wall: clock}, target: driver.Target{Supply: driver.Supply{Volts: 240, Amps: 32, Phases: 1}}}
	if r := box.present(); r.Car != driver.Untold {
		t.Errorf("before it has spoken, it reads %+v", r)
	}
	for i, value := range []string{`7200`, `"0"`} {
		sample := fmt.Sprintf(`{"connectorId":1,"meterValue":[{"timestamp":%q,"sampledValue":[{"value":%s,"measurand":"Power.Active.Import"}]}]}`,
			stamp(now.Add(-time.Duration(i)*time.Hour)), value)
		if _, err := box.answer("MeterValues", []byte(sample)); err != nil || box.present().Power.Value != 7200 {
			t.Errorf("after %s it reads %+v, %v", sample, box.present().Power, err)
		}
	}
}

func TestAStepOfTheComputersClockDoesNotReachTheCharger(t *testing.T) {
	box := played(t, func(frame) object { return object{"status": "Accepted"} }).(*charger)
	order := driver.Order{Serial: 1, Now: 1e12, Dated: true}
	if err := box.Write(t.Context(), order); err != nil {
		t.Fatal(err)
	}
	box.server.wall = func() time.Time { return time.Now().Add(3 * time.Hour) }
	if off := box.time().Sub(order.Now.Time()); off.Abs() > time.Hour {
		t.Errorf("it would be told a time that is %v off", off)
	}
}

func TestAChargerThatIgnoresTriggersIsReadAndStarted(t *testing.T) {
	t.Parallel()
	started := make(chan bool, 1)
	port := played(t, func(call frame) object {
		switch call.name {
		case "TriggerMessage":
			return nil
		case "RemoteStartTransaction":
			started <- true
		}
		return object{"status": "Accepted"}
	})
	if _, err := port.Read(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := port.Write(t.Context(), driver.Order{Serial: 1, Start: true}); err != nil || len(started) == 0 {
		t.Errorf("no session was begun: %v", err)
	}
}
