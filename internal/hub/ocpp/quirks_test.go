package ocpp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/verify/short"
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
	short.Skip(t)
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

func TestACardOnlyImpliesAStopIfTheSessionsStartWasNotSeen(t *testing.T) {
	box := &charger{server: &Server{now: time.Now, wall: time.Now}}
	_, _ = box.answer("StopTransaction", []byte(`{"idTag":"home"}`))
	_, _ = box.answer("StatusNotification", []byte(`{"connectorId":1,"status":"Finishing"}`))
	if got := box.present().Car; got != driver.PerhapsStopped {
		t.Errorf("it reads as %d", got)
	}
}

func TestWhatAChargersCallsTellOfItsCar(t *testing.T) {
	for _, c := range []struct {
		stop, statuses string
		want           driver.Car
	}{
		{"", "Faulted", driver.Untold},
		{"", "Unavailable", driver.Untold},
		{`"reason":"Other"`, "Faulted", driver.Untold},
		{`"reason":"Other","idTag":"home"`, "Finishing", driver.Finished},
		{`"meterStop":5`, "Finishing", driver.Finished},
		{`"idTag":"home"`, "Finishing", driver.PerhapsStopped},
		{`"idTag":"spare"`, "Finishing", driver.Stopped},
		{`"reason":"Local"`, "Finishing Preparing", driver.Stopped},
		{`"reason":"Local"`, "Finishing Available Preparing", driver.Parked},
		{`"reason":"EVDisconnected"`, "Finishing", driver.NoCar},
		{`"reason":"EVDisconnected"`, "Finishing Preparing", driver.Parked},
	} {
		box := &charger{server: &Server{now: time.Now, wall: time.Now}}
		if c.stop != "" {
			_, _ = box.answer("StartTransaction", []byte(`{"idTag":"home"}`))
			_, _ = box.answer("StopTransaction", []byte("{"+c.stop+"}"))
		}
		for status := range strings.FieldsSeq(c.statuses) {
			_, _ = box.answer("StatusNotification", fmt.Appendf(nil, `{"connectorId":1,"status":%q}`, status))
		}
		if got := box.present().Car; got != c.want {
			t.Errorf("%+v reads as %d", c, got)
		}
	}
}

func TestAnOldCountIsNotGivenForAChargingCar(t *testing.T) {
	now, wh := time.Unix(1e9, 0), 1000
	clock := func() time.Time { return now }
	box := &charger{server: &Server{now: clock, wall: clock}}
	_, _ = box.answer("StatusNotification", []byte(`{"connectorId":1,"status":"Charging"}`))
	for i := range 100 {
		now, wh = now.Add(10*time.Second), wh+20
		at := stamp(now.Add(-time.Duration(min(i, 1)) * 5 * time.Minute))
		_, _ = box.answer("MeterValues", fmt.Appendf(nil, `{"connectorId":1,"meterValue":[{"timestamp":%q,"sampledValue":[{"value":%d}]}]}`, at, wh))
		if got := box.present().Energy; (got.Known || i == 99) && int(got.Value) != wh {
			t.Fatalf("sample %d of a clock that has gone back has %d Wh, and reads as %+v", i, wh, got)
		}
	}
	if now = now.Add(2 * time.Minute); box.present().Energy.Known {
		t.Error("a count stands though no more come")
	}
}

func TestAChargerHasTimeToSendAQueuedStop(t *testing.T) {
	for _, c := range []struct {
		before, after string
		samples, want int
	}{{"Heartbeat", "Heartbeat", 0, 10}, {"StartTransaction", "Heartbeat", 0, 90}, {"StartTransaction", "StopTransaction", 0, 10}, {"Heartbeat", "Heartbeat", 200, 90}} {
		now := time.Unix(1e9, 0)
		clock := func() time.Time { return now }
		box := &charger{server: &Server{now: clock, wall: clock}}
		_, _ = box.answer(c.before, []byte("{}"))
		box.attach(nil)
		for range c.samples {
			now = now.Add(time.Second)
			_, _ = box.answer("MeterValues", []byte(`{"connectorId":1,"transactionId":7,"meterValue":[{"timestamp":"2001-01-01T00:00:00Z"}]}`))
		}
		_, _ = box.answer(c.after, []byte("{}"))
		waited := 0
		for ; box.present().CatchingUp && waited < 1000; waited++ {
			now = now.Add(time.Second)
		}
		if waited != c.want {
			t.Errorf("%+v: it has %d s", c, waited)
		}
	}
}

func TestAMissingStopIsAwaitedOnlyOnce(t *testing.T) {
	for status, want := range map[string]bool{"Preparing": false, "Finishing": false, "SuspendedEVSE": true, "Charging": true} {
		now := time.Unix(1e9, 0)
		clock := func() time.Time { return now }
		box := &charger{server: &Server{now: clock, wall: clock}}
		_, _ = box.answer("StartTransaction", []byte("{}"))
		for range 3 {
			box.attach(nil)
			_, _ = box.answer("StatusNotification", []byte(`{"connectorId":1,"status":"`+status+`"}`))
			now = now.Add(time.Minute)
		}
		if got := box.present().CatchingUp; got != want {
			t.Errorf("%s: after three connections, CatchingUp is %v", status, got)
		}
	}
}
